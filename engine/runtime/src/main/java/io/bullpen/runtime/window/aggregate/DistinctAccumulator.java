package io.bullpen.runtime.window.aggregate;

import io.bullpen.data.ByteReader;
import io.bullpen.data.ByteWriter;
import io.bullpen.data.StringDictionary;
import io.bullpen.data.TypeKind;
import io.bullpen.data.Vector;
import io.bullpen.plan.expression.Expression;
import io.bullpen.runtime.state.KeyTable;
import io.bullpen.runtime.state.VectorCodec;
import io.bullpen.runtime.tile.TileColumn;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The set of an argument's values, as IDs. The lowest IDs are in {@link GroupBitmaps}, and only a group with others has an
 * object. A partial is the size of the set and then its values.
 *
 * <p>The group of a sliding window has <em>multiplicities</em> instead: for each ID, the number of its partials that contain it.
 */
final class DistinctAccumulator extends ObjectAccumulator<IdSet> implements ValueSetAccumulator.Incremental {
    private static final int MIN_COMPACTION_SIZE = 1 << 14;
    private static final int MAX_DECODED_BYTES = 1 << 20;
    private static final long MAP_OVERHEAD_BYTES = 112;
    private static final long MAP_ENTRY_BYTES = 16;

    private final GroupObjects<Int2IntOpenHashMap> multiplicities = new GroupObjects<>(
            () -> new Int2IntOpenHashMap(2), counts -> MAP_OVERHEAD_BYTES + counts.size() * MAP_ENTRY_BYTES);
    private final GroupStore store;
    private GroupBitmaps bitmaps = new GroupBitmaps();
    private final IntArrayList listedIds = new IntArrayList();
    private final KeyTable values;
    private final ValueIdCache cachedIds = new ValueIdCache();

    /** Is null until a batch has long runs. */
    private @Nullable NumberedIds numberedIds;

    private final Vector[] selectedValues;
    private final Vector[] decodedValues;
    private IntArrayList valueGroups = new IntArrayList();
    private Vector decodedSet;
    private int[] missedRows = {};
    private int[] missedGroups = {};
    private int[] valueIds = {};
    private int largestSetSize;
    private long compactionSize = MIN_COMPACTION_SIZE;

    DistinctAccumulator(Expression argument, GroupStore store) {
        super(List.of(argument), new GroupObjects<>(IdSet::new, IdSet::getRetainedBytes));
        this.store = store;
        values = new KeyTable(List.of(argument.type()));
        selectedValues = new Vector[] {new Vector(argument.type())};
        decodedValues = new Vector[] {new Vector(argument.type())};
        decodedSet = new Vector(argument.type());
    }

    @Override
    public void addValues(Vector[] inputs, GroupedRows batch) {
        GroupedRows missed = inputs[0].isWide() ? batch : addCachedValues(inputs[0], batch);
        if (missed.size() == 0) {
            return;
        }
        Vector selected = selectedValues[0];
        selected.gather(inputs[0], missed.rows(), missed.size());
        internValues(selectedValues, missed.size());
        for (int i = 0; i < missed.size(); i++) {
            if (selected.getMark(i) == Vector.PRESENT) {
                addId(missed.groups()[i], valueIds[i]);
                if (valueIds[i] < GroupBitmaps.ID_LIMIT && !inputs[0].isWide()) {
                    cachedIds.putId(selected.getWords()[i], valueIds[i]);
                }
            }
        }
    }

    @Override
    public GroupedRows reduceRuns(TileColumn[] inputs, MaskedRuns runs) {
        Vector input = inputs[0].read();
        if (input.isWide()) {
            return runs.listRows();
        }
        cachedIds.beginBatch(input);
        reserveBitmaps();
        NumberedIds numbered = Objects.requireNonNullElseGet(numberedIds, NumberedIds::new);
        numberedIds = numbered;
        numbered.beginBatch(inputs[0].readValueNumbers());
        return runs.listKeptRows((group, rows, start, end) ->
                numbered.addRows(input.getWords(), rows, start, end, cachedIds, bitmaps, group));
    }

    @Override
    boolean hasState(int group) {
        return super.hasState(group) || bitmaps.countIds(group) > 0;
    }

    @Override
    void serializeState(int group, ByteWriter target) {
        IntArrayList ids = listIds(group);
        target.writeVarint(ids.size());
        values.writeKeys(target, ids.elements(), ids.size());
    }

    @Override
    public void addPartials(Vector[] partials, GroupedRows batch) {
        internPartials(partials[0], batch);
        for (int i = 0; i < valueGroups.size(); i++) {
            addId(valueGroups.getInt(i), valueIds[i]);
        }
    }

    @Override
    public void addMultiplicities(Vector partials, GroupedRows batch, int change) {
        internPartials(partials, batch);
        for (int i = 0; i < valueGroups.size(); i++) {
            Int2IntOpenHashMap counts = multiplicities.getOrCreateObject(valueGroups.getInt(i));
            if (counts.addTo(valueIds[i], change) == -change) {
                counts.remove(valueIds[i]);
            }
        }
    }

    /** Lists the ID and the group of each value of {@code partials}. Most sets are small, so all values are looked up together. */
    private void internPartials(Vector partials, GroupedRows batch) {
        Vector all = decodedValues[0];
        all.reset(0);
        valueGroups.clear();
        if (decodedSet.getDictionary().exceeds(MAX_DECODED_BYTES)) {
            decodedSet.setDictionary(StringDictionary.createUnindexed(0));
        }
        forEachPartial(partials, batch, (group, partial) -> {
            var source = new ByteReader(partial);
            int valueCount = source.readVarintAsInt();
            VectorCodec.readRows(source, decodedSet, valueCount);
            all.appendRange(valueGroups.size(), decodedSet, 0, valueCount);
            for (int i = 0; i < valueCount; i++) {
                valueGroups.add(group);
            }
        });
        if (!valueGroups.isEmpty()) {
            internValues(decodedValues, valueGroups.size());
        }
    }

    void writeCounts(int[] groups, int rowCount, Vector target) {
        for (int row = 0; row < rowCount; row++) {
            IdSet set = objects.findObject(groups[row]);
            Int2IntOpenHashMap counts = multiplicities.findObject(groups[row]);
            target.getWords()[row] = bitmaps.countIds(groups[row])
                    + (set == null ? 0L : set.size())
                    + (counts == null ? 0 : counts.size());
        }
    }

    @Override
    public void removeObjects(int[] groups, int groupCount) {
        super.removeObjects(groups, groupCount);
        multiplicities.removeObjects(groups, groupCount);
        for (int i = 0; i < groupCount; i++) {
            bitmaps.clearGroup(groups[i]);
        }
    }

    private long estimateValueBytes() {
        Vector column = values.getColumn(0);
        return column.getType().kind() == TypeKind.VARCHAR
                ? column.getDictionary().getOffset(column.getDictionary().size())
                : (long) values.size() * Long.BYTES;
    }

    @Override
    public long estimateLargestSetBytes() {
        return estimateValueBytes()
                * Math.min(values.size(), GroupBitmaps.ID_LIMIT + largestSetSize)
                / Math.max(1, values.size());
    }

    @Override
    public void releaseMemory() {
        super.releaseMemory();
        multiplicities.clear();
        bitmaps = new GroupBitmaps();
        listedIds.clear();
        listedIds.trim();
        values.clear();
        cachedIds.clear();
        numberedIds = null;
        decodedValues[0] = new Vector(decodedValues[0].getType());
        decodedSet = new Vector(decodedSet.getType());
        valueGroups = new IntArrayList();
        valueIds = IntArrays.EMPTY_ARRAY;
        largestSetSize = 0;
        compactionSize = MIN_COMPACTION_SIZE;
    }

    @Override
    public long getRetainedBytes() {
        return super.getRetainedBytes()
                + bitmaps.getRetainedBytes()
                + multiplicities.getRetainedBytes()
                + values.getRetainedBytes();
    }

    /** Adds the values whose IDs are cached, and returns the other present rows. The loop has no call. */
    private GroupedRows addCachedValues(Vector input, GroupedRows batch) {
        cachedIds.beginBatch(input);
        reserveBitmaps();
        missedRows = IntArrays.grow(missedRows, batch.size(), 0);
        missedGroups = IntArrays.grow(missedGroups, batch.size(), 0);
        int missedCount = 0;
        long[] words = input.getWords();
        for (int i = 0; i < batch.size(); i++) {
            int row = batch.rows()[i];
            if (input.getMark(row) != Vector.PRESENT) {
                continue;
            }
            int id = cachedIds.findId(words[row]);
            if (id >= 0) {
                bitmaps.addId(batch.groups()[i], id);
            } else {
                missedRows[missedCount] = row;
                missedGroups[missedCount++] = batch.groups()[i];
            }
        }
        return new GroupedRows(missedRows, missedGroups, missedCount);
    }

    private void addId(int group, int id) {
        if (id < GroupBitmaps.ID_LIMIT) {
            bitmaps.addId(group, id);
        } else {
            IdSet set = objects.getOrCreateObject(group);
            set.add(id);
            largestSetSize = Math.max(largestSetSize, set.size());
        }
    }

    /** Returns the IDs in ascending order, in a list that the next call reuses. */
    private IntArrayList listIds(int group) {
        listedIds.clear();
        bitmaps.listIds(group, listedIds);
        IdSet set = objects.findObject(group);
        if (set != null) {
            listedIds.addElements(listedIds.size(), set.listIds());
        }
        return listedIds;
    }

    private void reserveBitmaps() {
        bitmaps.reserveCapacity(store.getPeakGroupCount(), values.size());
    }

    private void internValues(Vector[] input, int valueCount) {
        if (values.size() > compactionSize) {
            removeUnusedValues();
        }
        valueIds = IntArrays.grow(valueIds, valueCount);
        values.internKeys(input, valueCount, valueIds);
        reserveBitmaps();
    }

    /** Does nothing while most values are in use. The next call waits until new values have paid for it. */
    private void removeUnusedValues() {
        int[][] idsByGroup = IntStream.range(0, store.getPeakGroupCount())
                .mapToObj(group -> listIds(group).toIntArray())
                .toArray(int[][]::new);
        BitSet used = new BitSet(values.size());
        Arrays.stream(idsByGroup).flatMapToInt(Arrays::stream).forEach(used::set);
        for (int group = 0; group < idsByGroup.length; group++) {
            Int2IntOpenHashMap counts = multiplicities.findObject(group);
            if (counts != null) {
                counts.keySet().forEach((IntConsumer) used::set);
            }
        }
        if (used.cardinality() > values.size() / 4 * 3) {
            compactionSize = Math.max(
                    2L * values.size(),
                    MIN_COMPACTION_SIZE
                            + (long) idsByGroup.length
                            + Arrays.stream(idsByGroup)
                                    .mapToLong(ids -> ids.length)
                                    .sum());
            return;
        }
        int[] usedIds = used.stream().toArray();
        values.retainKeys(usedIds, usedIds.length);
        cachedIds.clear();
        numberedIds = null;
        objects.removeObjects(IntStream.range(0, idsByGroup.length).toArray(), idsByGroup.length);
        compactionSize = MIN_COMPACTION_SIZE + (long) idsByGroup.length;
        for (int group = 0; group < idsByGroup.length; group++) {
            bitmaps.clearGroup(group);
            for (int id : idsByGroup[group]) {
                addId(group, Arrays.binarySearch(usedIds, id));
            }
            compactionSize += 2L * idsByGroup[group].length;
            if (multiplicities.findObject(group) != null) {
                compactionSize += 2L * multiplicities.getOrCreateObject(group).size();
                renumberIds(multiplicities.getOrCreateObject(group), usedIds);
            }
        }
    }

    private static void renumberIds(Int2IntOpenHashMap counts, int[] usedIds) {
        Int2IntOpenHashMap previous = counts.clone();
        counts.clear();
        previous.int2IntEntrySet()
                .fastForEach(entry -> counts.put(Arrays.binarySearch(usedIds, entry.getIntKey()), entry.getIntValue()));
    }
}
