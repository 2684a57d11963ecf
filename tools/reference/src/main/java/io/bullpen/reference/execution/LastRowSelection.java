package io.bullpen.reference.execution;

import io.bullpen.plan.expression.Expressions;
import io.bullpen.plan.logical.ChangesNode;
import io.bullpen.plan.logical.LatestNode;
import io.bullpen.plan.logical.ScanNode;
import io.bullpen.reference.expression.TextHash;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Discards the source rows that no snapshot of LATEST selects, because a later row with their key precedes that snapshot.
 * A collision of the 64-bit hashes could only hide rows from the reference, which fails the comparison.
 */
final class LastRowSelection implements TwoPassSelection {
    /** An entry takes about 100 bytes. The rows of further keys and snapshots are all kept. */
    private static final long MAX_ENTRY_COUNT = Runtime.getRuntime().maxMemory() / 8 / 100;

    private final List<SnapshotKey> snapshotKeys;
    /** By the hash of a key and a snapshot, the highest time of its accepted rows. */
    private final ConcurrentHashMap<Long, AtomicLong> lastTimes = new ConcurrentHashMap<>();

    private record SnapshotKey(List<Integer> columnIndexes, long intervalNanos) {}

    private LastRowSelection(List<SnapshotKey> snapshotKeys) {
        this.snapshotKeys = snapshotKeys;
    }

    /** Returns null unless each of {@code queries} applies LATEST, without a horizon, directly to the columns of a stream. */
    static @Nullable LastRowSelection tryCreate(List<ReferenceQuery> queries) {
        Set<SnapshotKey> snapshotKeys = new LinkedHashSet<>();
        for (ReferenceQuery query : queries) {
            ChangesNode changes = ChangesNode.findIn(query.plan()).orElse(null);
            LatestNode latest = changes == null ? null : changes.findLatest().orElse(null);
            if (changes == null
                    || latest == null
                    || latest.time() != null
                    || !(latest.input() instanceof ScanNode scan)) {
                return null;
            }
            List<String> names = RowOperators.streamColumnNames(scan).toList();
            List<Integer> indexes = Expressions.collectColumns(latest.keys()).stream()
                    .map(column -> names.indexOf(column.name()))
                    .toList();
            snapshotKeys.add(new SnapshotKey(indexes, changes.intervalNanos()));
        }
        return snapshotKeys.isEmpty() ? null : new LastRowSelection(List.copyOf(snapshotKeys));
    }

    @Override
    public SourceSelector getRecorder() {
        return new SourceSelector() {
            @Override
            public List<EventRow> selectRows(List<EventRow> rows) {
                return List.of();
            }

            @Override
            public boolean mayNeedRow(long timeNanos, long[] columnHashes, Supplier<EventRow> decoder) {
                return false;
            }

            @Override
            public void onSkippedRow(long timeNanos, long[] columnHashes) {
                recordRow(timeNanos, columnHashes);
            }
        };
    }

    @Override
    public List<EventRow> selectRows(List<EventRow> rows) {
        return rows;
    }

    @Override
    public boolean mayNeedRow(long timeNanos, long[] columnHashes, Supplier<EventRow> decoder) {
        for (int index = 0; index < snapshotKeys.size(); index++) {
            AtomicLong lastNanos = lastTimes.get(hashRow(index, timeNanos, columnHashes));
            if (lastNanos == null || timeNanos >= lastNanos.get()) {
                return true;
            }
        }
        return false;
    }

    private void recordRow(long timeNanos, long[] columnHashes) {
        for (int index = 0; index < snapshotKeys.size(); index++) {
            long hash = hashRow(index, timeNanos, columnHashes);
            AtomicLong lastNanos = lastTimes.get(hash);
            if (lastNanos == null && lastTimes.mappingCount() < MAX_ENTRY_COUNT) {
                lastTimes.putIfAbsent(hash, new AtomicLong(timeNanos));
            } else if (lastNanos != null && lastNanos.get() < timeNanos) {
                lastNanos.accumulateAndGet(timeNanos, Math::max);
            }
        }
    }

    private long hashRow(int keyIndex, long timeNanos, long[] columnHashes) {
        SnapshotKey key = snapshotKeys.get(keyIndex);
        long hash = TextHash.appendWord(
                TextHash.appendWord(TextHash.EMPTY, keyIndex), Math.floorDiv(timeNanos, key.intervalNanos()));
        for (int index : key.columnIndexes()) {
            hash = TextHash.appendWord(hash, columnHashes[index]);
        }
        return hash;
    }
}
