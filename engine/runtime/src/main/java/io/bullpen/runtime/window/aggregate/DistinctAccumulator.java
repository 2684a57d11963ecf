package io.bullpen.runtime.window.aggregate;

import io.bullpen.data.ByteReader;
import io.bullpen.data.ByteWriter;
import io.bullpen.data.StringDictionary;
import io.bullpen.data.Vector;
import io.bullpen.plan.expression.Expression;
import io.bullpen.runtime.state.KeyTable;
import io.bullpen.runtime.state.VectorCodec;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;

/**
 * The set of an argument's values. A group maps the ID of each value to the number of partials that contained it, so a
 * partial can be subtracted again. A partial is the size of the set and then its values.
 */
final class DistinctAccumulator extends ObjectAccumulator<Int2IntOpenHashMap> {
    private static final int MIN_COMPACTION_SIZE = 1 << 14;
    private static final long SET_OVERHEAD_BYTES = 112;
    private static final long ENTRY_BYTES = 16;

    private final KeyTable values;
    private final Vector[] decodedValues;
    private int[] valueIds = {};
    private long compactionSize = MIN_COMPACTION_SIZE;

    DistinctAccumulator(Expression argument) {
        super(
                argument,
                new GroupObjects<>(
                        () -> new Int2IntOpenHashMap(2), set -> SET_OVERHEAD_BYTES + set.size() * ENTRY_BYTES));
        values = new KeyTable(List.of(argument.type()));
        decodedValues = new Vector[] {new Vector(argument.type())};
    }

    @Override
    public void addValues(Vector[] inputs, int[] groups, int rowCount) {
        internValues(inputs, rowCount);
        for (int row = 0; row < rowCount; row++) {
            if (inputs[0].getMark(row) == Vector.PRESENT) {
                objects.getOrCreateObject(groups[row]).put(valueIds[row], 1);
            }
        }
    }

    @Override
    void serializeObject(Int2IntOpenHashMap set, ByteWriter target) {
        // In hash order, the values would form long probe sequences in a receiving set while it is still small.
        int[] sortedIds = set.keySet().toIntArray();
        Arrays.sort(sortedIds);
        target.writeVarint(sortedIds.length);
        values.writeKeys(target, sortedIds, sortedIds.length);
    }

    @Override
    void addSerialized(Int2IntOpenHashMap set, ByteReader source) {
        int valueCount = readValues(source);
        for (int i = 0; i < valueCount; i++) {
            set.addTo(valueIds[i], 1);
        }
    }

    /** Reverses an earlier {@link #addPartials} of equal partials. */
    void subtractPartials(Vector[] partials, int[] groups, int rowCount) {
        applyPartials(partials[0], groups, rowCount, (set, source) -> {
            int valueCount = readValues(source);
            for (int i = 0; i < valueCount; i++) {
                if (set.addTo(valueIds[i], -1) == 1) {
                    set.remove(valueIds[i]);
                }
            }
        });
    }

    void writeCounts(int[] groups, int rowCount, Vector target) {
        for (int row = 0; row < rowCount; row++) {
            Int2IntOpenHashMap set = objects.findObject(groups[row]);
            target.getWords()[row] = set == null ? 0 : set.size();
        }
    }

    @Override
    public long getRetainedBytes() {
        return super.getRetainedBytes() + values.getRetainedBytes();
    }

    /** Reads a partial into {@code valueIds} and returns its size. */
    private int readValues(ByteReader source) {
        int valueCount = source.readVarintAsInt();
        VectorCodec.readRows(source, decodedValues[0], valueCount);
        internValues(decodedValues, valueCount);
        if (decodedValues[0].getDictionary().size() > compactionSize) {
            decodedValues[0].setDictionary(new StringDictionary());
        }
        return valueCount;
    }

    private void internValues(Vector[] input, int valueCount) {
        if (values.size() > compactionSize) {
            removeUnusedValues();
        }
        valueIds = IntArrays.grow(valueIds, valueCount);
        values.internKeys(input, valueCount, valueIds);
    }

    private void removeUnusedValues() {
        BitSet used = new BitSet(values.size());
        objects.streamObjects().forEach(set -> set.keySet().intStream().forEach(used::set));
        int[] usedIds = used.stream().toArray();
        values.retainKeys(usedIds, usedIds.length);
        objects.streamObjects().forEach(set -> {
            Int2IntOpenHashMap previous = set.clone();
            set.clear();
            previous.int2IntEntrySet()
                    .fastForEach(
                            entry -> set.put(Arrays.binarySearch(usedIds, entry.getIntKey()), entry.getIntValue()));
        });
        compactionSize = MIN_COMPACTION_SIZE
                + 2 * objects.streamObjects().mapToLong(Map::size).sum();
    }
}
