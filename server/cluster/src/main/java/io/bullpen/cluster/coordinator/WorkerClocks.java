package io.bullpen.cluster.coordinator;

import io.bullpen.cluster.protocol.NodeMessage;
import io.bullpen.environment.Scope;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/** Follows the wall clocks of the workers, independently of the leader's own. Any thread may read it. */
final class WorkerClocks {
    private static final int MAX_AGE_MILLIS = 10_000;

    private final Scope term;
    private final Map<String, Reading> readingsByWorker = new ConcurrentHashMap<>();
    private final Map<String, Reading> readingsByStandby = new ConcurrentHashMap<>();

    private record Reading(long epochMillis, long elapsedMillis) {}

    WorkerClocks(Scope term) {
        this.term = term;
    }

    void onReply(NodeMessage.ProbeReply reply) {
        readingsByWorker.put(reply.worker().id(), new Reading(reply.epochMillis(), term.getElapsedMillis()));
    }

    void onInquiry(NodeMessage.LeaseInquiry inquiry) {
        readingsByStandby.put(inquiry.replyAddress(), new Reading(inquiry.epochMillis(), term.getElapsedMillis()));
    }

    /** Uses the clocks of the standby coordinators until a worker has answered, because a term can begin while all workers are down. */
    OptionalLong findMedianNanos() {
        return findMedianNanos(readingsByWorker.isEmpty() ? readingsByStandby : readingsByWorker);
    }

    /** Returns the median of the clocks that were reported last, or the later of the two in the middle. */
    private OptionalLong findMedianNanos(Map<String, Reading> readings) {
        long nowMillis = term.getElapsedMillis();
        long latestMillis = readings.values().stream()
                .mapToLong(Reading::elapsedMillis)
                .max()
                .orElse(nowMillis);
        readings.values().removeIf(reading -> latestMillis - reading.elapsedMillis() > MAX_AGE_MILLIS);
        long[] timesMillis = readings.values().stream()
                .mapToLong(reading -> reading.epochMillis() + nowMillis - reading.elapsedMillis())
                .sorted()
                .toArray();
        return timesMillis.length == 0
                ? OptionalLong.empty()
                : OptionalLong.of(TimeUnit.MILLISECONDS.toNanos(timesMillis[timesMillis.length / 2]));
    }
}
