package io.bullpen.cluster.source;

import io.bullpen.catalog.SourcePoint;
import io.bullpen.dataflow.protocol.TaskStatus;
import io.bullpen.environment.Scheduler;
import io.bullpen.environment.log.OffsetRange;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;

/** Measures for how long each partition of one stream has had no new record. */
final class IdlePartitions {
    private final Scheduler clock;
    private final Map<Integer, Observation> endsByPartition = new HashMap<>();

    /** The highest offsets that readers have reported. A replay after a recovery does not lower them. */
    private final Map<Integer, Observation> readsByPartition = new HashMap<>();

    private boolean adoptsReportedSilence;
    private long restartMillis = Long.MIN_VALUE;
    private OptionalLong arrivalMillis = OptionalLong.empty();

    private record Observation(long offset, long sinceMillis) {}

    IdlePartitions(Scheduler clock) {
        this.clock = clock;
    }

    /** After an outage, producers get a whole timeout to send what they have buffered. */
    void restartTimeouts() {
        restartMillis = clock.getElapsedMillis();
    }

    /** Counts the timeout of each partition from the last rise of its watermark before the first report, as a new leader does. */
    void adoptReportedSilence() {
        adoptsReportedSilence = true;
    }

    void observeReader(TaskStatus.PartitionStatus reader) {
        Observation old = readsByPartition.get(reader.partition());
        if (old == null || reader.nextOffset() > old.offset()) {
            long silentMillis = old == null && adoptsReportedSilence ? reader.stalledMillis() : 0;
            readsByPartition.put(
                    reader.partition(), new Observation(reader.nextOffset(), clock.getElapsedMillis() - silentMillis));
        }
    }

    void observeEnds(List<OffsetRange> offsets) {
        for (int partition = 0; partition < offsets.size(); partition++) {
            long endOffset = offsets.get(partition).end();
            Observation old = endsByPartition.get(partition);
            if (old != null && old.offset() == endOffset) {
                continue;
            }
            endsByPartition.put(partition, new Observation(endOffset, clock.getElapsedMillis()));
            if (old != null) {
                Observation read = readsByPartition.get(partition);
                long millis =
                        read != null && read.offset() == endOffset ? read.sinceMillis() : clock.getElapsedMillis();
                arrivalMillis = OptionalLong.of(Math.max(millis, arrivalMillis.orElse(millis)));
            }
            // A truncation has removed records that a reader had passed.
            if (old != null && old.offset() > endOffset) {
                readsByPartition.remove(partition);
            }
        }
    }

    /** Returns when the last record arrived, unless that was before the first listing. */
    OptionalLong getArrivalMillis() {
        return arrivalMillis;
    }

    boolean isReadToEnd(SourcePoint reached) {
        Observation end = endsByPartition.get(reached.partition());
        return end != null && end.offset() == reached.offset();
    }

    /** Returns true if a reader has been at the end of the partition for {@code timeoutMillis}. */
    boolean isIdle(SourcePoint reached, long timeoutMillis) {
        return hasTimedOut(readsByPartition, reached, timeoutMillis);
    }

    /** Is {@link #isIdle}, but also counts the time before the reader arrived at the end. */
    boolean isSilent(SourcePoint reached, long timeoutMillis) {
        return hasTimedOut(endsByPartition, reached, timeoutMillis);
    }

    /** Returns true if the timeout of a reader's offset has ended after {@code earlierMillis}. */
    boolean hasTimeoutSince(long earlierMillis, long timeoutMillis) {
        return readsByPartition.values().stream()
                .mapToLong(read -> computeTimeoutEndMillis(read, timeoutMillis))
                .anyMatch(endMillis -> earlierMillis < endMillis && endMillis <= clock.getElapsedMillis());
    }

    private boolean hasTimedOut(Map<Integer, Observation> observations, SourcePoint reached, long timeoutMillis) {
        Observation observed = observations.get(reached.partition());
        return isReadToEnd(reached)
                && observed != null
                && observed.offset() == reached.offset()
                && computeTimeoutEndMillis(observed, timeoutMillis) <= clock.getElapsedMillis();
    }

    private long computeTimeoutEndMillis(Observation observed, long timeoutMillis) {
        return Math.max(observed.sinceMillis(), restartMillis) + timeoutMillis;
    }
}
