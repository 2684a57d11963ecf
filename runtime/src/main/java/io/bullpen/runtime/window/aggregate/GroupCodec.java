package io.bullpen.runtime.window.aggregate;

import io.bullpen.data.ByteReader;
import io.bullpen.data.ByteSlice;
import io.bullpen.data.ByteWriter;
import io.bullpen.data.Vector;
import io.bullpen.runtime.state.VectorCodec;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The snapshot encoding of groups. The header names the states, so a reader with other calls finds those it shares.
 *
 * <pre>
 * header: | state count: varint | for each state: name count: varint | names |
 * groups: | for each state: byte count: varint | its partial columns, as by VectorCodec |
 * </pre>
 */
public final class GroupCodec {
    private static final int[] ALL_ROWS =
            IntStream.range(0, Vector.BATCH_CAPACITY).toArray();

    private final List<SharedAccumulator> accumulators;
    private final ByteWriter buffer = new ByteWriter();

    GroupCodec(List<SharedAccumulator> accumulators) {
        this.accumulators = accumulators;
    }

    public void writeHeader(ByteWriter target) {
        target.writeVarint(accumulators.size());
        for (SharedAccumulator shared : accumulators) {
            target.writeVarint(shared.callNames().size());
            shared.getStateNames().forEach(target::writeString);
        }
    }

    /** Writes at most {@link Vector#BATCH_CAPACITY} groups. */
    public void writeGroups(ByteWriter target, int[] groups, int groupCount) {
        for (SharedAccumulator shared : accumulators) {
            buffer.setLength(0);
            for (Vector partial : shared.computePartials(groups, groupCount)) {
                VectorCodec.writeRows(buffer, partial, ALL_ROWS, groupCount);
            }
            target.writeSlice(buffer.toSlice());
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
        int[] stateIndexes = accumulators.stream()
                .mapToInt(shared -> shared.getStateNames().stream()
                        .mapToInt(name -> stateIndexByName.getOrDefault(name, -1))
                        .max()
                        .orElseThrow())
                .toArray();
        return (writtenCount, rows, groups) -> {
            List<ByteSlice> states =
                    Stream.generate(source::readSlice).limit(stateCount).toList();
            for (int i = 0; i < stateIndexes.length; i++) {
                if (stateIndexes[i] >= 0 && rows.length > 0) {
                    SharedAccumulator shared = accumulators.get(i);
                    readPartials(new ByteReader(states.get(stateIndexes[i])), writtenCount, rows, shared.partials());
                    shared.accumulator().addPartials(shared.partials(), groups, rows.length);
                }
            }
        };
    }

    private static void readPartials(ByteReader source, int writtenCount, int[] rows, Vector[] partials) {
        for (Vector partial : partials) {
            Vector written = new Vector(partial.getType());
            VectorCodec.readRows(source, written, writtenCount);
            partial.gather(written, rows, rows.length);
        }
    }

    /** Reads the groups of one snapshot or delta. */
    @FunctionalInterface
    public interface Decoder {
        /** Reads the next {@code writtenCount} groups, and adds the one at {@code rows[i]} to {@code groups[i]}. */
        void readGroups(int writtenCount, int[] rows, int[] groups);
    }
}
