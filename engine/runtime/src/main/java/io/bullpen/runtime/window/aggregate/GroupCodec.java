package io.bullpen.runtime.window.aggregate;

import io.bullpen.data.ByteReader;
import io.bullpen.data.ByteSlice;
import io.bullpen.data.ByteWriter;
import io.bullpen.data.Position;
import io.bullpen.data.Vector;
import io.bullpen.runtime.state.VectorCodec;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The snapshot encoding of groups. The header names the states, so a reader with other calls finds those it shares.
 *
 * <pre>
 * header: | state count: varint | for each state: name count: varint | names |
 * groups: | for each state: byte count: varint | its partial columns, as by VectorCodec |
 * </pre>
 *
 * <p>FIRST_VALUE and LAST_VALUE omit their position in a snapshot that is taken at a cut. Every row that a restored group
 * still receives is later than the value, and the start of the pane compares with it as the position would.
 */
public final class GroupCodec {

    private static final int MAX_KEPT_BUFFER_BYTES = 1 << 16;

    private final GroupStore store;
    private final List<SharedAccumulator> accumulators;
    private final ByteWriter header = new ByteWriter();
    private ByteWriter buffer = new ByteWriter();
    private AggregateTable.@Nullable Input completeInput;

    GroupCodec(GroupStore store, List<SharedAccumulator> accumulators) {
        this.store = store;
        this.accumulators = accumulators;
        header.writeVarint(accumulators.size());
        for (SharedAccumulator shared : accumulators) {
            header.writeVarint(shared.callNames().size());
            shared.getStateNames().forEach(header::writeString);
        }
    }

    public void writeHeader(ByteWriter target) {
        target.writeBytes(header.getArray(), 0, header.getLength());
    }

    /** Writes at most {@link Vector#BATCH_CAPACITY} groups, with positions unless the snapshot is taken {@code atCut}. */
    public void writeGroups(ByteWriter target, int[] groups, int groupCount, boolean atCut) {
        for (SharedAccumulator shared : accumulators) {
            buffer.setLength(0);
            shared.computePartials(groups, groupCount);
            for (Vector partial : atCut ? listStoredPartials(shared) : List.of(shared.partials())) {
                VectorCodec.writeRows(buffer, partial, groupCount);
            }
            target.writeSlice(buffer.toSlice());
            if (buffer.getLength() > MAX_KEPT_BUFFER_BYTES) {
                buffer = new ByteWriter();
                Stream.of(shared.partials()).forEach(partial -> SharedAccumulator.resetVector(partial, 0));
            }
        }
    }

    /** Reads a header, and returns a decoder for the groups that follow it in {@code source}. */
    public Decoder readHeader(ByteReader source) {
        int stateCount = source.readVarintAsInt();
        Map<String, Integer> stateIndexByName = new HashMap<>();
        for (int state = 0; state < stateCount; state++) {
            for (int remaining = source.readVarintAsInt(); remaining > 0; remaining--) {
                stateIndexByName.put(source.readString(), state);
            }
        }
        List<SharedAccumulator> restored = new ArrayList<>();
        List<Integer> stateIndexes = new ArrayList<>();
        for (SharedAccumulator shared : accumulators) {
            shared.getStateNames().stream()
                    .filter(stateIndexByName::containsKey)
                    .findFirst()
                    .ifPresent(name -> {
                        restored.add(shared);
                        stateIndexes.add(stateIndexByName.get(name));
                    });
        }
        AggregateTable.Input input = restored.size() == accumulators.size()
                ? getCompleteInput()
                : BatchAdder.bindOwnPartials(store, restored);
        return (writtenCount, rows, groups, paneStart) -> {
            List<ByteSlice> states =
                    Stream.generate(source::readSlice).limit(stateCount).toList();
            if (rows.length > 0) {
                for (int i = 0; i < restored.size(); i++) {
                    readPartials(states.get(stateIndexes.get(i)), writtenCount, rows, paneStart, restored.get(i));
                }
                input.addRows(GroupedRows.ofAllRows(groups, rows.length));
            }
        };
    }

    /** Is kept, because each page of evicted keys has a header. */
    private AggregateTable.Input getCompleteInput() {
        if (completeInput == null) {
            completeInput = BatchAdder.bindOwnPartials(store, accumulators);
        }
        return completeInput;
    }

    private static List<Vector> listStoredPartials(SharedAccumulator shared) {
        return shared.accumulator() instanceof FirstLastAccumulator
                ? List.of(shared.partials()[0])
                : List.of(shared.partials());
    }

    private static Vector[] readPartials(
            ByteSlice state, int writtenCount, int[] rows, Position paneStart, SharedAccumulator shared) {
        ByteReader source = new ByteReader(state);
        if (shared.accumulator() instanceof FirstLastAccumulator) {
            FirstLastAccumulator.fillPositions(shared.partials(), rows.length, paneStart);
        }
        for (int i = 0; source.getRemaining() > 0 && i < shared.partials().length; i++) {
            Vector partial = shared.partials()[i];
            Vector written = new Vector(partial.getType());
            VectorCodec.readRows(source, written, writtenCount);
            partial.gather(written, rows, rows.length);
        }
        return shared.partials();
    }

    /** Reads the groups of one snapshot or delta. */
    @FunctionalInterface
    public interface Decoder {
        /** Reads the next {@code writtenCount} groups, and adds the one at {@code rows[i]} to {@code groups[i]}. */
        void readGroups(int writtenCount, int[] rows, int[] groups, Position paneStart);
    }
}
