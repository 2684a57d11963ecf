package io.bullpen.runtime.window.aggregate;
import it.unimi.dsi.fastutil.ints.IntArrayList;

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
import java.util.function.IntUnaryOperator;

/**
 * The set of an argument's values, as IDs. A partial is the size of the set and then its values. The group of a sliding
 * window has <em>multiplicities</em> instead of a set: for each ID, the number of its panes that contain it.
 */
final class DistinctAccumulator extends ObjectAccumulator<IdSet> {
    private static final int MIN_COMPACTION_SIZE = 1 << 14;
    private static final long MAP_OVERHEAD_BYTES = 112;
    private static final long MAP_ENTRY_BYTES = 16;

    private final GroupObjects<Int2IntOpenHashMap> multiplicities = new GroupObjects<>(
            () -> new Int2IntOpenHashMap(2), counts -> MAP_OVERHEAD_BYTES + counts.size() * MAP_ENTRY_BYTES);
    private final KeyTable values;
private final ValueIdCache cachedIds = new ValueIdCache();
private final IntArrayList missedRows = new IntArrayList();
private final IntArrayList missedGroups = new IntArrayList();
    private final Vector[] selectedValues;
    private final Vector[] decodedValues;
    private int[] valueIds = {};
    private long compactionSize = MIN_COMPACTION_SIZE;

    DistinctAccumulator(Expression argument) {
        super(argument, new GroupObjects<>(IdSet::new, IdSet::getRetainedBytes));
        values = new KeyTable(List.of(argument.type()));
        selectedValues = new Vector[] {new Vector(argument.type())};
        decodedValues = new Vector[] {new Vector(argument.type())};
    }

@Override
public void addValues(Vector[] inputs, GroupedRows batch) {
GroupedRows missed = inputs[0].isWide() ? batch : addCachedValues(inputs[0], batch);
if (missed.size() == 0) { return; }
Vector selected = selectedValues[0];
selected.gather(inputs[0], missed.rows(), missed.size());
internValues(selectedValues, missed.size());
for (int i = 0; i < missed.size(); i++) {
if (selected.getMark(i) == Vector.PRESENT) {
objects.getOrCreateObject(missed.groups()[i]).add(valueIds[i]);
if (!inputs[0].isWide()) { cachedIds.putId(selected.getWords()[i], valueIds[i]); }
}}}

    @Override
    void addObject(IdSet target, IdSet source) {
        target.addAll(source);
    }

    @Override
    void serializeObject(IdSet set, ByteWriter target) {
        int[] ids = set.listIds();
        target.writeVarint(ids.length);
        values.writeKeys(target, ids, ids.length);
    }

    @Override
    void addSerialized(IdSet set, ByteReader source) {
        int valueCount = source.readVarintAsInt();
        VectorCodec.readRows(source, decodedValues[0], valueCount);
        internValues(decodedValues, valueCount);
        if (decodedValues[0].getDictionary().size() > compactionSize) {
            decodedValues[0].setDictionary(new StringDictionary());
        }
        for (int i = 0; i < valueCount; i++) {
            set.add(valueIds[i]);
        }
    }

    /** Adds {@code change} to the multiplicity of each value of the source groups. */
    void addMultiplicities(GroupedRows batch, int change) {
        for (int i = 0; i < batch.size(); i++) {
            IdSet source = objects.findObject(batch.rows()[i]);
            if (source == null) {
                continue;
            }
            Int2IntOpenHashMap counts = multiplicities.getOrCreateObject(batch.groups()[i]);
            for (int id : source.listIds()) {
                if (counts.addTo(id, change) == -change) {
                    counts.remove(id);
                }
            }
        }
    }

    void writeCounts(int[] groups, int rowCount, Vector target) {
        for (int row = 0; row < rowCount; row++) {
            IdSet set = objects.findObject(groups[row]);
            Int2IntOpenHashMap counts = multiplicities.findObject(groups[row]);
            target.getWords()[row] = (set == null ? 0L : set.size()) + (counts == null ? 0 : counts.size());
        }
    }

    @Override
    public void removeObjects(int[] groups, int groupCount) {
        super.removeObjects(groups, groupCount);
        multiplicities.removeObjects(groups, groupCount);
    }

    @Override
    public long getRetainedBytes() {
        return super.getRetainedBytes() + multiplicities.getRetainedBytes() + values.getRetainedBytes();
    }

    /** Adds the values whose IDs are cached, and returns the other present rows. */
private GroupedRows addCachedValues(Vector input, GroupedRows batch) {
cachedIds.beginBatch(input);
missedRows.clear();
missedGroups.clear();
long[] words = input.getWords();
IdSet set = null;
int group = 0;
for (int i = 0; i < batch.size(); i++) {
int row = batch.rows()[i];
if (input.getMark(row) != Vector.PRESENT) { continue; }
if (set == null || group != batch.groups()[i]) { group = batch.groups()[i]; set = objects.getOrCreateObject(group); }
int id = cachedIds.findId(words[row]);
if (id >= 0) { set.add(id); } else { missedRows.add(row); missedGroups.add(group); }
}
return new GroupedRows(missedRows.elements(), missedGroups.elements(), missedRows.size());
}

private void internValues(Vector[] input, int valueCount) {
        if (values.size() > compactionSize) {
            removeUnusedValues();
        }
        valueIds = IntArrays.grow(valueIds, valueCount);
        values.internKeys(input, valueCount, valueIds);
    }

    /** A value that has a multiplicity is also in the set of a pane. */
    private void removeUnusedValues() {
        BitSet used = new BitSet(values.size());
        objects.streamObjects()
                .flatMapToInt(set -> Arrays.stream(set.listIds()))
                .forEach(used::set);
        int[] usedIds = used.stream().toArray();
        values.retainKeys(usedIds, usedIds.length);
cachedIds.clear();
        IntUnaryOperator newIds = id -> Arrays.binarySearch(usedIds, id);
        objects.updateObjects(set -> set.replaceIds(newIds));
        multiplicities.updateObjects(counts -> {
            Int2IntOpenHashMap previous = counts.clone();
            counts.clear();
            previous.int2IntEntrySet()
                    .fastForEach(entry -> counts.put(newIds.applyAsInt(entry.getIntKey()), entry.getIntValue()));
        });
        compactionSize = MIN_COMPACTION_SIZE
                + 2 * objects.streamObjects().mapToLong(IdSet::size).sum();
    }
}
