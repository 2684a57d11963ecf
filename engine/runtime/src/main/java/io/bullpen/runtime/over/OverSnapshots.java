package io.bullpen.runtime.over;

import io.bullpen.data.ByteReader;
import io.bullpen.data.ByteSlice;
import io.bullpen.data.ByteWriter;
import io.bullpen.data.Vector;
import io.bullpen.plan.physical.PhysicalOperator;
import io.bullpen.runtime.StatefulOperator;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Writes and restores the state of an {@link OverOperator}. A snapshot is a delta from the empty state.
 *
 * <pre>
 * | complete: byte | new key count: varint | new keys, in order of ID | changed key count: varint |
 * | for each changed key: ID gap: varint | appended row count: varint | a section per argument, and one for times |
 * </pre>
 *
 * <p>An argument's section has the names of all its calls. If none of them survives, its rows are not needed.
 */
final class OverSnapshots {
    private static final List<String> TIME_SECTION = List.of(PhysicalOperator.TIME.name());

    private final KeyRuns runs;
    private final TimeRanges times;
    private final List<ArgumentSeries> allSeries;
    private long[] writtenRowCounts = {};
    private int writtenKeyCount;

    OverSnapshots(KeyRuns runs, TimeRanges times, List<ArgumentSeries> allSeries) {
        this.runs = runs;
        this.times = times;
        this.allSeries = allSeries;
    }

    void writeSnapshot(ByteWriter target) {
        writtenKeyCount = 0;
        writeDelta(target);
    }

    void writeDelta(ByteWriter target) {
        KeyChanges changes = listChanges(writtenKeyCount == 0);
        int[] newKeyIds = IntStream.range(writtenKeyCount, runs.keys.size()).toArray();
        writtenKeyCount = runs.keys.size();
        writeKeys(target, newKeyIds, changes.keyIds(), changes);
        writeSections(target, changes);
    }

    StatefulOperator.KeyList listKeys() {
        int[] allKeyIds = listChanges(true).keyIds();
        return new StatefulOperator.KeyList() {
            @Override
            public int size() {
                return allKeyIds.length;
            }

            @Override
            public Vector[] gatherKeys(int[] indexes) {
                return runs.keys.gatherKeys(findKeyIds(indexes), indexes.length);
            }

            @Override
            public void writeSnapshot(ByteWriter target, int[] indexes) {
                int[] keyIds = findKeyIds(indexes);
                long[] rowCounts =
                        Arrays.stream(keyIds).mapToLong(runs::getKeyRowCount).toArray();
                KeyChanges changes = new KeyChanges(keyIds, rowCounts, true);
                writeKeys(target, keyIds, IntStream.range(0, keyIds.length).toArray(), changes);
                writeSections(target, changes);
            }

            private int[] findKeyIds(int[] indexes) {
                return Arrays.stream(indexes).map(index -> allKeyIds[index]).toArray();
            }
        };
    }

    private void writeSections(ByteWriter target, KeyChanges changes) {
        for (ArgumentSeries series : allSeries) {
            NamedSections.writeSection(target, series.listCallNames(), () -> series.writeState(target, changes));
        }
        if (times.hasRanges()) {
            NamedSections.writeSection(target, TIME_SECTION, () -> times.codec.writeRows(target, changes));
        }
        runs.borrower.returnBuffers();
    }

    void restoreState(List<ByteSlice> parts, StatefulOperator.KeyFilter filter) {
        int lastComplete = IntStream.range(0, parts.size())
                .filter(i -> new ByteReader(parts.get(i)).readByte() != 0)
                .max()
                .orElse(0);
        IntArrayList keyIds = new IntArrayList();
        for (ByteSlice part : parts.subList(lastComplete, parts.size())) {
            ByteReader source = new ByteReader(part);
            boolean complete = source.readByte() != 0;
            readNewKeys(source, filter, keyIds);
            KeyChanges changes = readChanges(source, keyIds, complete);
            NamedSections sections = new NamedSections(source);
            for (ArgumentSeries series : allSeries) {
                sections.findSection(series.listCallNames()).ifPresent(section -> series.readState(section, changes));
            }
            if (times.hasRanges()) {
                sections.findSection(TIME_SECTION).ifPresent(section -> times.codec.readRows(section, changes));
            }
        }
        runs.borrower.returnBuffers();
    }

    /** Returns all keys if {@code complete}, and otherwise those with rows that have not been written. */
    KeyChanges listChanges(boolean complete) {
        int keyCount = runs.keys.size();
        writtenRowCounts = LongArrays.grow(writtenRowCounts, keyCount);
        int[] keyIds = new int[keyCount];
        long[] appendedCounts = new long[keyCount];
        int changedCount = 0;
        for (int keyId = 0; keyId < keyCount; keyId++) {
            long appendedCount = runs.getKeyRowCount(keyId) - (complete ? 0 : writtenRowCounts[keyId]);
            keyIds[changedCount] = keyId;
            appendedCounts[changedCount] = appendedCount;
            changedCount += (int) (-appendedCount >>> 63);
        }
        return new KeyChanges(
                Arrays.copyOf(keyIds, changedCount), Arrays.copyOf(appendedCounts, changedCount), complete);
    }

    long getRetainedBytes() {
        return (long) writtenRowCounts.length * Long.BYTES;
    }

    /** {@code storedIds} has the index of each changed key among all keys that the snapshot and its deltas list. */
    private void writeKeys(ByteWriter target, int[] newKeyIds, int[] storedIds, KeyChanges changes) {
        target.writeByte(changes.complete() ? 1 : 0);
        target.writeVarint(newKeyIds.length);
        runs.keys.writeKeys(target, newKeyIds, newKeyIds.length);
        target.writeVarint(changes.size());
        for (int i = 0; i < changes.size(); i++) {
            int keyId = changes.keyIds()[i];
            target.writeVarint(storedIds[i] - (i == 0 ? 0 : storedIds[i - 1]));
            target.writeVarint(changes.appendedCounts()[i]);
            writtenRowCounts[keyId] = runs.getKeyRowCount(keyId);
        }
    }

    /** Extends {@code keyIds}, which maps the writer's IDs to those of this operator. */
    private void readNewKeys(ByteReader source, StatefulOperator.KeyFilter filter, IntArrayList keyIds) {
        int keyCount = source.readVarintAsInt();
        Vector[] keys = runs.keys.readKeys(source, keyCount);
        int[] selected = filter.selectKeys(keys, keyCount);
        for (int i = 0; i < keys.length; i++) {
            Vector all = keys[i];
            keys[i] = new Vector(all.getType());
            keys[i].gather(all, selected, selected.length);
        }
        int[] selectedIds = new int[selected.length];
        runs.internKeys(keys, selected.length, selectedIds);
        int firstWriterId = keyIds.size();
        keyIds.addAll(Collections.nCopies(keyCount, KeyChanges.UNSELECTED));
        for (int i = 0; i < selected.length; i++) {
            keyIds.set(firstWriterId + selected[i], selectedIds[i]);
        }
    }

    private KeyChanges readChanges(ByteReader source, IntArrayList keyIds, boolean complete) {
        int count = source.readVarintAsInt();
        KeyChanges changes = new KeyChanges(new int[count], new long[count], complete);
        int writerId = 0;
        for (int i = 0; i < count; i++) {
            writerId += source.readVarintAsInt();
            changes.keyIds()[i] = keyIds.getInt(writerId);
            changes.appendedCounts()[i] = source.readVarint();
            if (changes.isSelected(i)) {
                runs.addRows(changes.keyIds()[i], changes.appendedCounts()[i]);
            }
        }
        return changes;
    }
}
