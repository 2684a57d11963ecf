package io.bullpen.kafka.producer;

import io.bullpen.environment.log.LogPartition;
import io.bullpen.environment.log.OffsetRange;
import io.bullpen.kafka.client.BrokerSession;
import io.bullpen.kafka.client.FetchClient;
import io.bullpen.kafka.topic.OffsetLister;
import io.bullpen.kafka.topic.TopicClient;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.common.errors.OffsetNotAvailableException;

/** Reads the {@link ProducerTail}s that contain a writer's last transaction. It serves one attempt on the session's thread. */
final class TailFinder {
    private static final int MAX_BROKER_CLOCK_SKEW_MILLIS = 5000;

    private final BrokerSession session;
    private final List<LogPartition> partitions;
    private final String firstTopic;
    private final Set<LogPartition> unreadablePartitions = new HashSet<>();
    private final Map<LogPartition, Set<Long>> producerIdsByPartition = new HashMap<>();

    /** The time from which {@link #producerIdsByPartition} covers all markers. */
    private long scanStartMillis = Long.MAX_VALUE;

    /** Every transaction that must be atomic in the loaded {@code partitions} writes to {@code firstTopic}. */
    TailFinder(BrokerSession session, List<LogPartition> partitions, String firstTopic) {
        this.session = session;
        this.partitions = partitions;
        this.firstTopic = firstTopic;
    }

    /** Reads the transaction of {@code status}, which is known to lie within {@code written}. */
    Map<LogPartition, ProducerTail> readTails(TransactionStatus status, Set<LogPartition> written) {
        return readTailsFrom(status, written, status.startMillis() - MAX_BROKER_CLOCK_SKEW_MILLIS);
    }

    /** Reads those of {@code written} that belong to the first topic, back to the writer's last committed batch. */
    Map<LogPartition, ProducerTail> readFirstTopicTails(TransactionStatus status, Collection<LogPartition> written) {
        List<LogPartition> firstPartitions = written.stream()
                .filter(partition -> partition.topic().equals(firstTopic))
                .toList();
        return readTailsFrom(status, firstPartitions, Long.MIN_VALUE);
    }

    /**
     * Reads a transaction whose start is unknown. A leader forgets a producer after {@code producer.id.expiration.ms}, so
     * if it {@code mayHaveExpired}, the markers in the log complete the {@code described} partitions.
     */
    Map<LogPartition, ProducerTail> searchTails(
            TransactionStatus status, Set<LogPartition> described, boolean mayHaveExpired) {
        long earliestMillis = readFirstTopicTails(status, mayHaveExpired ? partitions : described).values().stream()
                .mapToLong(ProducerTail::getEarliestOwnMarkerMillis)
                .reduce(status.startMillis() < 0 ? Long.MAX_VALUE : status.startMillis(), Math::min);
        if (earliestMillis == Long.MAX_VALUE) {
            return readTailsFrom(status, described, Long.MIN_VALUE);
        }
        long minMillis = earliestMillis - MAX_BROKER_CLOCK_SKEW_MILLIS;
        if (mayHaveExpired && minMillis < scanStartMillis) {
            // The margin lets the writers that failed together share one scan.
            scanMarkers(minMillis - MAX_BROKER_CLOCK_SKEW_MILLIS);
        }
        Set<LogPartition> written = new HashSet<>(described);
        producerIdsByPartition.forEach((partition, ids) -> {
            if (ids.contains(status.producerId())) {
                written.add(partition);
            }
        });
        return readTailsFrom(
                status, written, status.isFromFencer() ? minMillis - TransactionTimeouts.RAISED_MILLIS : minMillis);
    }

    /** Returns the partitions that were omitted. A new leader reports no end offset while it has too few replicas. */
    Set<LogPartition> getUnreadablePartitions() {
        return unreadablePartitions;
    }

    /** Returns the topics from which retention may have removed records of the time {@code writtenMillis}. */
    List<String> selectExpiredTopics(long writtenMillis) {
        long ageMillis = System.currentTimeMillis() - writtenMillis;
        Map<LogPartition, OffsetRange> ranges = listReadableRanges(partitions);
        ranges.values().removeIf(range -> range.start() == 0);
        Map<LogPartition, Long> writtenOffsets = OffsetLister.listOffsets(
                session, List.copyOf(ranges.keySet()), writtenMillis - MAX_BROKER_CLOCK_SKEW_MILLIS);
        return ranges.entrySet().stream()
                .filter(entry -> {
                    // Retention removes a prefix, so one earlier record shows that it has removed none of that time.
                    long offset = writtenOffsets.getOrDefault(entry.getKey(), -1L);
                    return (offset < 0 ? entry.getValue().end() : offset)
                            <= entry.getValue().start();
                })
                .map(entry -> entry.getKey().topic())
                .distinct()
                .filter(topic -> new TopicClient(session, topic)
                        .describeTopic()
                        .filter(description -> description.retentionBytes() >= 0
                                || (description.retentionMillis() >= 0 && description.retentionMillis() < ageMillis))
                        .isPresent())
                .toList();
    }

    private void scanMarkers(long minMillis) {
        producerIdsByPartition.putAll(
                ProducerTail.readProducerIds(new FetchClient(session), listReadableRanges(partitions), minMillis));
        scanStartMillis = minMillis;
    }

    Map<LogPartition, ProducerTail> readTailsFrom(
            TransactionStatus status, Collection<LogPartition> written, long minMillis) {
        List<LogPartition> existing =
                partitions.stream().filter(written::contains).toList();
        Map<LogPartition, ProducerTail> tails = new LinkedHashMap<>();
        listReadableRanges(existing).forEach((partition, range) -> {
            ProducerTail tail = new ProducerTail(range, status.producerId());
            if (status.isAborting()) {
                tail.expectAbortMarker();
            }
            tails.put(partition, tail);
        });
        ProducerTail.readBackwards(new FetchClient(session), tails, minMillis);
        return tails;
    }

    private Map<LogPartition, OffsetRange> listReadableRanges(List<LogPartition> selected) {
        Map<LogPartition, OffsetRange> rangesByPartition = new LinkedHashMap<>();
        try {
            Iterator<OffsetRange> ranges =
                    OffsetLister.listConfirmedRanges(session, selected).iterator();
            selected.forEach(partition -> rangesByPartition.put(partition, ranges.next()));
        } catch (OffsetNotAvailableException e) {
            if (selected.size() > 1) {
                selected.forEach(partition -> rangesByPartition.putAll(listReadableRanges(List.of(partition))));
            } else if (new TopicClient(session, selected.getFirst().topic()).lacksLiveReplicas()) {
                unreadablePartitions.addAll(selected);
            } else {
                throw e;
            }
        }
        return rangesByPartition;
    }
}
