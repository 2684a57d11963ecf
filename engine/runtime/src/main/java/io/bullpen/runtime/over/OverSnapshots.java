package io.bullpen.runtime.over;

import io.bullpen.data.ByteReader;
import io.bullpen.data.ByteSlice;
import io.bullpen.data.ByteWriter;
import io.bullpen.data.Vector;
import io.bullpen.plan.physical.PhysicalOperator;
import io.bullpen.runtime.StatefulOperator;
import io.bullpen.runtime.over.frame.TimeRanges;
import io.bullpen.runtime.over.key.KeyChanges;
import io.bullpen.runtime.over.key.KeyTimeouts;
import io.bullpen.runtime.over.key.OperatorKeys;
import io.bullpen.runtime.state.NamedSections;
import io.bullpen.state.StateLog;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Writes and restores the state of an {@link OverOperator}. A snapshot is a delta from the empty state.
 *
 * <pre>
 * | complete: byte | new key count: varint | new keys, in order of ID | changed key count: varint |
 * | for each changed key: ID gap: varint | appended row count: varint | a section per argument, and one for times |
 * | LogSections |
 * </pre>
 *
 * <p>An argument's section has the names of all its calls. If none of them survives, its rows are not needed.
 */
final class OverSnapshots {
    private static final List<String> TIME_SECTION = List.of(PhysicalOperator.TIME.name());

    private static final List<String> TIMEOUT_SECTION = List.of("$timeout");

    private final OperatorKeys keys;
    private final @Nullable TimeRanges times;
    private final @Nullable KeyTimeouts timeouts;
    private final List<ArgumentSeries> allSeries;
    private final LogSections logSections;
    private long[] writtenRowCounts = {};
    private int writtenKeyCount;

    OverSnapshots(
            OperatorKeys keys,
            @Nullable TimeRanges times,
            @Nullable KeyTimeouts timeouts,
            List<ArgumentSeries> allSeries) {
        this.keys = keys;
        this.times = times;
        this.timeouts = timeouts;
        this.allSeries = allSeries;
        logSections = new LogSections(allSeries, times);
    }

    List<StateLog> listLogs() {
        return logSections.listLogs();
    }

    void writeSnapshot(ByteWriter target) {
        writtenKeyCount = 0;
        writeDelta(target);
    }

    /** Makes the next delta complete, because no other can remove a key. */
    void discardWrittenCounts() {
        writtenKeyCount = 0;
        writtenRowCounts = LongArrays.EMPTY_ARRAY;
    }

    void writeDelta(ByteWriter target) {
        KeyChanges changes = listChanges(writtenKeyCount == 0);
        int[] newKeyIds = IntStream.range(writtenKeyCount, keys.size()).toArray();
        writtenKeyCount = keys.size();
        writeKeys(target, newKeyIds, changes.keyIds(), changes);
        writeSections(target, changes, /* refersToLogs= */ true);
        logSections.writeSections(target, changes);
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
                return keys.gatherKeys(findKeyIds(indexes));
            }

            @Override
            public void writeSnapshot(ByteWriter target, int[] indexes) {
                int[] keyIds = findKeyIds(indexes);
                long[] rowCounts =
                        Arrays.stream(keyIds).mapToLong(keys::getRowCount).toArray();
                KeyChanges changes = new KeyChanges(keyIds, rowCounts, true);
                writeKeys(target, keyIds, IntStream.range(0, keyIds.length).toArray(), changes);
                writeSections(target, changes, /* refersToLogs= */ false);
            }

            private int[] findKeyIds(int[] indexes) {
                return Arrays.stream(indexes).map(index -> allKeyIds[index]).toArray();
            }
        };
    }

    private void writeSections(ByteWriter target, KeyChanges changes, boolean refersToLogs) {
        for (ArgumentSeries series : allSeries) {
            NamedSections.writeSection(
                    target, series.listCallNames(), () -> series.writeState(target, changes, refersToLogs));
        }
        if (times != null && times.hasRanges()) {
            NamedSections.writeSection(
                    target, TIME_SECTION, () -> times.getCodec().writeRows(target, changes, refersToLogs));
        }
        if (timeouts != null) {
            NamedSections.writeSection(target, TIMEOUT_SECTION, () -> timeouts.writeState(target, changes));
        }
        keys.getBorrower().returnBuffers();
    }

    /** Takes the ownership of {@code logs}. */
    void restoreState(List<ByteSlice> parts, List<StateLog> logs, StatefulOperator.KeyFilter filter) {
        int lastComplete = IntStream.range(0, parts.size())
                .filter(i -> new ByteReader(parts.get(i)).readByte() != 0)
                .max()
                .orElse(0);
        IntArrayList keyIds = new IntArrayList();
        for (ByteSlice part : parts.subList(lastComplete, parts.size())) {
            ByteReader source = new ByteReader(part);
            boolean complete = source.readByte() != 0;
            keyIds.addElements(keyIds.size(), keys.readKeys(source, filter));
            KeyChanges changes = readChanges(source, keyIds, complete);
            NamedSections sections = new NamedSections(source);
            for (ArgumentSeries series : allSeries) {
                sections.findSection(series.listCallNames())
                        .ifPresent(section ->
                                series.readState(section, changes, () -> sections.findSection(TIME_SECTION)));
            }
            if (times != null && times.hasRanges()) {
                sections.findSection(TIME_SECTION)
                        .ifPresent(section -> times.getCodec().readRows(section, changes));
            }
            if (timeouts != null) {
                sections.findSection(TIMEOUT_SECTION).ifPresent(section -> timeouts.readState(section, changes));
            }
            logSections.readSections(sections, changes);
        }
        logSections.finishRestore(logs, keyIds);
        logs.forEach(StateLog::close);
        keys.getBorrower().returnBuffers();
    }

    /** Returns all keys if {@code complete}, and otherwise those with rows that have not been written. */
    KeyChanges listChanges(boolean complete) {
        int keyCount = keys.size();
        writtenRowCounts = LongArrays.grow(writtenRowCounts, keyCount);
        int[] keyIds = new int[keyCount];
        long[] appendedCounts = new long[keyCount];
        int changedCount = 0;
        for (int keyId = 0; keyId < keyCount; keyId++) {
            long appendedCount = keys.getRowCount(keyId) - (complete ? 0 : writtenRowCounts[keyId]);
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
        keys.writeKeys(target, newKeyIds);
        target.writeVarint(changes.size());
        for (int i = 0; i < changes.size(); i++) {
            int keyId = changes.keyIds()[i];
            target.writeVarint(storedIds[i] - (i == 0 ? 0 : storedIds[i - 1]));
            target.writeVarint(changes.appendedCounts()[i]);
            writtenRowCounts[keyId] = keys.getRowCount(keyId);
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
                keys.addRows(changes.keyIds()[i], changes.appendedCounts()[i]);
            }
        }
        return changes;
    }
}
