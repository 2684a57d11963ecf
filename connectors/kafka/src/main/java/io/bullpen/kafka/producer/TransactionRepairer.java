package io.bullpen.kafka.producer;

import io.bullpen.environment.log.LogPartition;
import io.bullpen.environment.log.OffsetRange;
import io.bullpen.kafka.batch.OutgoingBatch;
import io.bullpen.kafka.batch.ProducerIdentity;
import io.bullpen.kafka.client.BrokerSession;
import io.bullpen.kafka.client.FetchClient;
import io.bullpen.kafka.topic.OffsetLister;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.kafka.common.message.DescribeProducersResponseData.ProducerState;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Completes a <em>split</em> transaction: one that Kafka has committed in some partitions and aborted in others.
 *
 * <pre>
 * coordinator A   stores the commit, crashes before it is replicated, restarts, and marks partition 1 as committed
 * coordinator B   takes over without the commit, and later marks partitions 1 and 2 as aborted
 * </pre>
 *
 * A writer requests a commit only after all records are acknowledged, so partition 2 holds the missing ones, and a new
 * transaction appends copies of them. Only the last transaction of a writer can be split, because a writer continues only
 * after a replicated commit. Each method is one attempt on the session's thread.
 */
final class TransactionRepairer {
    private static final Logger LOG = LoggerFactory.getLogger(TransactionRepairer.class);
    private static final int MAX_BROKER_CLOCK_SKEW_MILLIS = 5000;

    private final BrokerSession session;
    private final TransactionInspector inspector;
    private final List<String> topics;
    private final Map<Long, Marker> previousMarkersByProducer = new HashMap<>();
    private final Set<Long> singlePartitionProducerIds = new HashSet<>();

    /** The epoch of the coordinator that wrote a producer's last marker in {@code partition}, or -1 without one. */
    private record Marker(LogPartition partition, int coordinatorEpoch) {}

    TransactionRepairer(BrokerSession session, List<String> topics) {
        this.session = session;
        this.topics = new ArrayList<>(topics);
        inspector = new TransactionInspector(session);
    }

    /** Returns false if {@code topic} was not among the repaired topics. */
    boolean excludeTopic(String topic) {
        previousMarkersByProducer.clear();
        return topics.removeIf(topic::equals);
    }

    /** Records what {@link #repairTransactions} needs to skip those of the {@code open} ones that one coordinator handles. */
    void prepareAborts(List<TransactionStatus> open) {
        Map<TransactionStatus, LogPartition> samples = new HashMap<>();
        for (TransactionStatus status : open) {
            List<LogPartition> partitions = status.partitions().stream()
                    .filter(partition -> topics.contains(partition.topic()))
                    .toList();
            if (partitions.size() > 1) {
                samples.put(
                        status,
                        Collections.min(
                                partitions, Comparator.comparingInt(partition -> topics.indexOf(partition.topic()))));
            } else {
                singlePartitionProducerIds.add(status.producerId());
            }
        }
        var producers = inspector.describeProducers(Set.copyOf(samples.values()));
        samples.forEach((status, partition) -> {
            ProducerState state =
                    producers.getOrDefault(status.producerId(), Map.of()).get(partition);
            // With a later epoch, the last marker is already the one that aborts this transaction.
            if (state != null && state.producerEpoch() <= status.epoch()) {
                previousMarkersByProducer.put(status.producerId(), new Marker(partition, state.coordinatorEpoch()));
            }
        });
    }

    /** Completes those of the {@code aborted} transactions that are split. */
    void repairTransactions(List<TransactionStatus> aborted) {
        List<TransactionStatus> candidates = aborted.isEmpty() ? aborted : selectCandidates(aborted);
        if (candidates.isEmpty() || topics.isEmpty()) {
            return;
        }
        var producers = inspector.describeProducers(session.getMetadata().loadPartitions(topics));
        for (TransactionStatus status : candidates) {
            List<LogPartition> partitions = List.copyOf(
                    producers.getOrDefault(status.producerId(), Map.of()).keySet());
            if (partitions.size() > 1) {
                completeTransaction(status, readTails(status, partitions));
            }
        }
    }

    /** A transaction cannot be split if the coordinator that aborted it also wrote the marker before it. */
    private List<TransactionStatus> selectCandidates(List<TransactionStatus> aborted) {
        var producers = inspector.describeProducers(previousMarkersByProducer.values().stream()
                .map(Marker::partition)
                .collect(Collectors.toSet()));
        return aborted.stream()
                .filter(status -> status.isRepair() || !singlePartitionProducerIds.contains(status.producerId()))
                .filter(status -> status.isRepair()
                        || producers.getOrDefault(status.producerId(), Map.of()).entrySet().stream()
                                .map(entry -> new Marker(
                                        entry.getKey(), entry.getValue().coordinatorEpoch()))
                                .noneMatch(marker -> marker.equals(previousMarkersByProducer.get(status.producerId()))))
                .toList();
    }

    private Map<LogPartition, ProducerTail> readTails(TransactionStatus status, List<LogPartition> partitions) {
        // The start of an interrupted repair says nothing about the transaction that it should complete.
        long minMillis = status.isRepair() ? Long.MIN_VALUE : status.startMillis() - MAX_BROKER_CLOCK_SKEW_MILLIS;
        Iterator<OffsetRange> ranges =
                OffsetLister.listConfirmedRanges(session, partitions).iterator();
        Map<LogPartition, ProducerTail> tails = new LinkedHashMap<>();
        for (LogPartition partition : partitions) {
            ProducerTail tail = new ProducerTail(new FetchClient(session), partition, status.producerId());
            tail.readBackwards(ranges.next(), minMillis);
            tails.put(partition, tail);
        }
        return tails;
    }

    private void completeTransaction(TransactionStatus status, Map<LogPartition, ProducerTail> tails) {
        short committedEpoch = Collections.max(
                tails.values().stream().map(ProducerTail::getCommittedEpoch).toList());
        Map<LogPartition, Deque<OutgoingBatch>> missing = new LinkedHashMap<>();
        tails.forEach(
                (partition, tail) -> missing.compute(partition, (_, _) -> tail.findAbortedBatches(committedEpoch)));
        if (missing.isEmpty()) {
            return;
        }
        LOG.warn(
                "Kafka committed only a part of the last transaction of {}; completing it in {}",
                status.transactionalId(),
                missing.keySet());
        var coordinator = new TransactionCoordinatorClient(session, status.transactionalId());
        // This fails if another fencer has finished meanwhile. One that has not sends the same sequence numbers.
        ProducerIdentity producer = coordinator.incrementEpoch(
                new ProducerIdentity(
                        status.transactionalId(), status.producerId(), status.epoch(), /* legacyProtocol= */ true),
                TransactionStatus.REPAIR_TIMEOUT_MILLIS);
        coordinator.addPartitions(producer, missing.keySet());
        missing.values().removeIf(Deque::isEmpty);
        var _ = new BatchSender(session, producer).sendBatches(missing);
        var _ = coordinator.commitTransaction(producer);
    }
}
