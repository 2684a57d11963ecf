package io.bullpen.dataflow.graph.state;

import io.bullpen.data.ByteSlice;
import io.bullpen.data.ByteWriter;
import io.bullpen.dataflow.memory.Page;
import io.bullpen.dataflow.memory.PageList;
import io.bullpen.dataflow.memory.PageStore;
import io.bullpen.runtime.StatefulOperator;
import io.bullpen.state.StateFreezer;
import io.bullpen.state.StateLog;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.PrimitiveIterator;
import java.util.function.Predicate;

/**
 * Writes a section of a task's state file, which has one section per stage. The result consists of pages, so that only
 * one operator's entry is in memory at a time, and the pages of evicted keys are not even read.
 *
 * <pre>
 * section:   | version: varint | entry count: varint | entries |
 * entry:     | node ID: string | kind: byte | length: int32 | snapshot, delta or directory | after a directory: its new pages |
 * directory: | for each page: number: varint | length: varint, or 0 if the previous file lists the page |
 *              removed key count: varint | their hashes: int32 |
 * </pre>
 *
 * <p>A node has a snapshot or delta of its resident keys, then the {@link StateFreezer directory of its logs} if it has any, and then
 * directories of all its pages of evicted keys. Version 1 had no pages, and version 2 no logs.
 */
public final class StateFileWriter {
    static final int VERSION = 3;
    static final int DELTA = 0;
    static final int SNAPSHOT = 1;
    static final int DIRECTORY = 2;
    static final int LOGS = 3;
    static final int HEADER = 4;

    private static final int MAX_DIRECTORY_PAGES = 4096;

    private final PageStore store;
    private final StateFreezer freezer;
    private final PageList entries = new PageList();
    private int entryCount;

    private StateFileWriter(PageStore store, StateFreezer freezer) {
        this.freezer = freezer;
        this.store = store;
    }

    /** Returns the section of a stage in the next checkpoint. */
    public static PageList writeCheckpoint(List<StatefulNode> allNodes, int chainLength, PageStore store) {
        StateFileWriter writer = new StateFileWriter(store, StateFreezer.forCheckpoint(store.getStateStore()));
        List<SnapshotNode> nodes = new ArrayList<>();
        for (StatefulNode node : allNodes) {
            switch (node) {
                case KeyedNode keyed -> writer.writeNode(keyed.getId(), keyed);
                case SnapshotNode snapshots -> nodes.add(snapshots);
            }
        }
        // A node's phase is its rank by size, which keeps the largest snapshots apart. Only its first snapshot uses it.
        List<SnapshotNode> ranked =
                nodes.stream().allMatch(node -> node.getSchedule().hasSnapshot()) ? nodes : sortBySize(nodes);
        for (int rank = 0; rank < ranked.size(); rank++) {
            SnapshotNode node = ranked.get(rank);
            writer.writeNode(
                    node.getId(),
                    node,
                    node.getSchedule().advanceToCheckpoint(chainLength, rank),
                    ColdPage::markCheckpointed);
            node.getSchedule().markWritten();
        }
        return writer.finishSection();
    }

    /** Returns the state of a suspended query. It resumes under other node IDs, so its nodes are named by their indexes. */
    public static PageList writeQueryState(List<StatefulNode> nodes, PageStore store) {
        StateFileWriter writer = new StateFileWriter(store, StateFreezer.forCopy(store.getStateStore()));
        for (int index = 0; index < nodes.size(); index++) {
            switch (nodes.get(index)) {
                case KeyedNode keyed -> writer.writeNode(Integer.toString(index), keyed);
                case SnapshotNode node -> {
                    writer.writeNode(Integer.toString(index), node, /* complete= */ true, _ -> false);
                    node.getSchedule().invalidateDeltas();
                }
            }
        }
        return writer.finishSection();
    }

    static void writeSectionHeader(ByteWriter target, int entryCount) {
        target.writeVarint(VERSION);
        target.writeVarint(entryCount);
    }

    static void writeEntryHeader(ByteWriter target, String name, int kind, int contentLength) {
        target.writeString(name);
        target.writeByte(kind);
        target.writeInt(contentLength);
    }

    private void writeNode(String name, KeyedNode node) {
        List<ByteSlice> parts = node.freezeState(freezer);
        addEntry(name, HEADER, parts.getFirst());
        addEntry(name, LOGS, parts.getLast());
    }

    private void writeNode(String name, SnapshotNode node, boolean complete, Predicate<ColdPage> isInPreviousFile) {
        boolean delta = !complete && node.getSchedule().isDeltaPossible();
        ByteSlice state = node.tryWriteState(delta ? StatefulOperator::writeDelta : StatefulOperator::writeSnapshot);
        if (state == null) {
            // A snapshot repeats the strings that an operator holds once, so it can be far larger.
            node.evictKeys();
            delta = false;
            state = Objects.requireNonNull(node.tryWriteState(StatefulOperator::writeSnapshot));
        }
        addEntry(name, delta ? DELTA : SNAPSHOT, state);
        List<StateLog> logs = node.getInstance().listLogs();
        if (!logs.isEmpty()) {
            addEntry(
                    name,
                    LOGS,
                    freezer.freezeSpaces(logs.stream().map(StateLog::getSpace).toList()));
        }
        ColdKeys coldKeys = node.getColdKeys();
        for (PrimitiveIterator.OfInt numbers = coldKeys.streamPageNumbers().iterator(); numbers.hasNext(); ) {
            ByteWriter directory = new ByteWriter();
            PageList newPages = new PageList();
            for (int count = 0; count < MAX_DIRECTORY_PAGES && numbers.hasNext(); count++) {
                int number = numbers.nextInt();
                ColdPage page = coldKeys.getPage(number);
                boolean omitted = isInPreviousFile.test(page) && !complete;
                directory.writeVarint(number);
                directory.writeVarint(omitted ? 0 : page.getBytes().getLength());
                directory.writeVarint(page.getRemovedHashes().length);
                for (int hash : page.getRemovedHashes()) {
                    directory.writeInt(hash);
                }
                if (!omitted) {
                    newPages.addPage(page.getBytes().retain());
                }
            }
            addEntry(name, DIRECTORY, directory.toSlice());
            entries.addPages(newPages);
        }
    }

    private void addEntry(String name, int kind, ByteSlice content) {
        ByteWriter header = new ByteWriter();
        writeEntryHeader(header, name, kind, content.length());
        entries.addPage(Page.of(header.toSlice()));
        entries.addPage(store.addPage(content));
        entryCount++;
    }

    private PageList finishSection() {
        ByteWriter header = new ByteWriter();
        writeSectionHeader(header, entryCount);
        PageList section = PageList.of(header.toSlice());
        section.addPages(entries);
        section.addPageFiles(freezer.listFiles());
        return section;
    }

    private static List<SnapshotNode> sortBySize(List<SnapshotNode> nodes) {
        return nodes.stream()
                .sorted(Comparator.comparingLong(SnapshotNode::getRetainedBytes).reversed())
                .toList();
    }
}
