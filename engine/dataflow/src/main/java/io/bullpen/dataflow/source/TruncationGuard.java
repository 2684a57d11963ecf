package io.bullpen.dataflow.source;

import io.bullpen.catalog.DataflowInput;
import io.bullpen.catalog.Generation;
import io.bullpen.catalog.SourcePoint;
import io.bullpen.data.Position;
import io.bullpen.dataflow.protocol.MissingData;
import io.bullpen.environment.log.FetchedRecords;
import io.bullpen.environment.log.LogPartition;
import io.bullpen.environment.log.ReadPosition;
import io.bullpen.plan.table.SchemaHistory;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;

/**
 * Detects the truncation of source records that a failed task had read beyond its stored position, if output depends on
 * them.
 *
 * <p>No step uses the records of a leader epoch until their reader has stored that epoch. So the records up to a
 * partition's stored epoch have raised its watermark to every committed position. If a replay meets a later epoch at a
 * lower watermark, some of them are gone.
 */
final class TruncationGuard {
    private final String topic;
    /** The furthest position that earlier generations committed beyond the checkpoint. */
    private final Position committed;

    private final Map<Integer, Integer> lastEpochsByPartition = new HashMap<>();
    private final Map<Integer, Long> heldWatermarksByPartition = new HashMap<>();

    /** In a replica, the watermark of each held partition after the first fetch of its last epoch. */
    private final Map<Integer, Long> awaitedWatermarksByPartition = new HashMap<>();

    TruncationGuard(String topic, DataflowInput input, Generation.Recovery recovery) {
        this(topic, input, recovery, /* replica= */ false);
    }

    /** A {@code replica} does not know which epochs are stored, and leaves the detection to its owner. */
    TruncationGuard(String topic, DataflowInput input, Generation.Recovery recovery, boolean replica) {
        this.topic = topic;
        input.selectValues(recovery.readPositions())
                .forEach((partition, read) -> lastEpochsByPartition.put(partition, read.leaderEpoch()));
        committed = replica ? Position.BEGINNING : recovery.findReplayEnd();
    }

    /**
     * Checks a fetch from {@code start}. Returns true if it has a new leader epoch, which the caller must store and then
     * pass to {@link #onEpochStored}.
     */
    boolean admitFetch(SourcePoint start, FetchedRecords fetched, SchemaHistory history) {
        int partition = start.partition();
        int lastEpoch = lastEpochsByPartition.getOrDefault(partition, ReadPosition.UNKNOWN_EPOCH);
        if (fetched.nextOffset() <= start.offset() || fetched.lastLeaderEpoch() <= lastEpoch) {
            return false;
        }
        // Release 0.1.0 used the records of an epoch before it had stored that epoch.
        if (lastEpoch != ReadPosition.UNKNOWN_EPOCH
                && !history.isLegacyRecord(partition, start.offset())
                && committed.isAbove(Position.atTime(start.watermarkNanos()))) {
            throw MissingData.createTruncationFailure(new LogPartition(topic, partition), start.offset());
        }
        return admitEpoch(partition, fetched.lastLeaderEpoch(), start.watermarkNanos());
    }

    /** Returns true if {@code leaderEpoch} is new. Steps then stay below {@code watermarkNanos} until it is stored. */
    boolean admitEpoch(int partition, int leaderEpoch, long watermarkNanos) {
        if (leaderEpoch <= lastEpochsByPartition.getOrDefault(partition, ReadPosition.UNKNOWN_EPOCH)) {
            return false;
        }
        lastEpochsByPartition.put(partition, leaderEpoch);
        heldWatermarksByPartition.putIfAbsent(partition, watermarkNanos);
        return true;
    }

    void onEpochStored(int partition, int leaderEpoch) {
        if (Objects.equals(lastEpochsByPartition.get(partition), leaderEpoch)) {
            heldWatermarksByPartition.remove(partition);
        }
    }

    /**
     * Replaces {@link #onEpochStored} in a replica, which stores nothing. A step that ends above {@code watermarkNanos} shows that the owner
     * has read as far as this fetch, and so has stored its epoch.
     */
    void awaitOwner(int partition, long watermarkNanos) {
        awaitedWatermarksByPartition.put(partition, watermarkNanos);
    }

    void onStepAnnounced(Position end) {
        awaitedWatermarksByPartition
                .entrySet()
                .removeIf(awaited -> end.timeNanos() > awaited.getValue()
                        && heldWatermarksByPartition.remove(awaited.getKey()) != null);
    }

    /** Returns how far steps may go in {@code partition}, whose records have reached {@code watermarkNanos}. */
    long limitWatermark(int partition, long watermarkNanos) {
        Long heldNanos = heldWatermarksByPartition.get(partition);
        return heldNanos == null ? watermarkNanos : heldNanos;
    }
}
