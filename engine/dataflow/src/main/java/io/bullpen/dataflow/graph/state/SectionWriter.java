package io.bullpen.dataflow.graph.state;

import io.bullpen.data.ByteSlice;
import io.bullpen.data.ByteWriter;
import io.bullpen.dataflow.memory.PageList;
import io.bullpen.runtime.state.OperatorState;
import io.bullpen.state.StateFreezer;
import io.bullpen.state.StateStore;
import java.util.List;
import java.util.Optional;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Writes one section of a {@linkplain StateFileFormat state file}, in parts of about a millisecond. Its nodes must not run meanwhile. */
public final class SectionWriter {
    private final List<StatefulNode> nodes;
    private final IntFunction<String> names;
    private final StateFreezer freezer;
    private final ByteWriter target = new ByteWriter();
    private int nodeIndex;

    /** The state of the node at {@link #nodeIndex}, once that has been flushed. */
    private @Nullable OperatorState flushedState;

    private SectionWriter(List<StatefulNode> nodes, IntFunction<String> names, StateFreezer freezer) {
        this.nodes = nodes;
        this.names = names;
        this.freezer = freezer;
        StateFileFormat.writeSectionHeader(target, nodes.size());
    }

    /** Returns a writer of the section of {@code nodes} in the next checkpoint. */
    public static SectionWriter forCheckpoint(List<StatefulNode> nodes, StateStore store) {
        return new SectionWriter(nodes, index -> nodes.get(index).getId(), StateFreezer.forCheckpoint(store));
    }

    /** Returns the state of a suspended query. It resumes under other node IDs, so its nodes are named by their indexes. */
    public static PageList writeQueryState(List<StatefulNode> nodes, StateStore store) {
        SectionWriter writer = new SectionWriter(nodes, Integer::toString, StateFreezer.forCopy(store));
        Optional<PageList> section = Optional.empty();
        while (section.isEmpty()) {
            section = writer.writeNextPart();
        }
        return section.get();
    }

    /** Returns the section after its last part. */
    public Optional<PageList> writeNextPart() {
        freezer.beginPart();
        for (; nodeIndex < nodes.size(); nodeIndex++) {
            if (freezer.isPartFinished()) {
                return Optional.empty();
            }
            if (flushedState == null) {
                flushedState = nodes.get(nodeIndex).flushState();
                freezer.addHeaderWork(flushedState.getHeader().length());
            }
            if (!flushedState.tryFreezeSpaces(freezer)) {
                return Optional.empty();
            }
            writeEntry(flushedState);
            flushedState = null;
        }
        PageList section = PageList.of(target.toSlice());
        section.addPageFiles(freezer.listFiles());
        return Optional.of(section);
    }

    private void writeEntry(OperatorState state) {
        ByteWriter content = new ByteWriter();
        content.writeSlice(state.freezeSpaces(freezer));
        ByteSlice header = state.getHeader();
        content.writeBytes(header.array(), header.offset(), header.length());
        StateFileFormat.writeEntryHeader(target, names.apply(nodeIndex), StateFileFormat.PAGES, content.getLength());
        target.writeBytes(content.getArray(), 0, content.getLength());
    }
}
