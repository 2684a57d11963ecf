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
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.apache.kafka.common.message.DescribeProducersResponseData.ProducerState;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.TransactionResult;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Completes the transactions that a crash of all brokers has left unfinished. A <em>hanging</em> transaction lacks its
 * marker in a partition that had no leader, and any later marker of its producer ends it. A <em>split</em> transaction is
 * committed in some partitions and aborted in others:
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

    /** Completes what the writers of the {@code ended} transactions have left hanging or split. */
    void repairTransactions(List<TransactionStatus> ended) {
        if (ended.isEmpty() || topics.isEmpty()) {
            return;
        }
        List<LogPartition> partitions = session.getMetadata().loadPartitions(topics);
        List<TransactionStatus> candidates = selectCandidates(
                ended.stream().filter(TransactionStatus::isAborted).toList());
        var producers = inspector.describeProducers(
                candidates.isEmpty() ? OffsetLister.selectUnstablePartitions(session, partitions) : partitions);
        for (TransactionStatus status : ended) {
            Map<LogPartition, ProducerState> states = producers.getOrDefault(status.producerId(), Map.of());
            // An abort increments the epoch, and every transaction before the aborted one was committed.
            Predicate<ProducerState> isAborted =
                    state -> status.isAborted() && state.producerEpoch() >= status.epoch() - 1;
            if (!selectHanging(states, _ -> true).isEmpty()) {
                checkUnchanged(status);
            }
            writeAbortMarkers(status, selectHanging(states, isAborted));
            completeCommit(
                    status,
                    selectHanging(states, isAborted.negate().and(state -> state.producerEpoch() <= status.epoch())),
                    candidates.contains(status) && states.size() > 1
                            ? readMissingBatches(status, List.copyOf(states.keySet()))
                            : Map.of());
        }
    }

    private static List<LogPartition> selectHanging(
            Map<LogPartition, ProducerState> states, Predicate<ProducerState> filter) {
        return states.entrySet().stream()
                .filter(entry -> entry.getValue().currentTxnStartOffset() >= 0 && filter.test(entry.getValue()))
                .map(Map.Entry::getKey)
                .toList();
    }

    /** A writer that is not fenced yet may have begun a transaction since {@code status}, and that one is not hanging. */
    private void checkUnchanged(TransactionStatus status) {
        var coordinators = TransactionCoordinatorClient.findCoordinators(session, List.of(status.transactionalId()));
        if (!inspector.describeTransactions(coordinators).contains(status)) {
            throw Errors.CONCURRENT_TRANSACTIONS.exception(status.transactionalId() + " is still writing");
        }
    }

    /** Ends the attempt if it writes any, because the next step must read them. */
    private void writeAbortMarkers(TransactionStatus status, List<LogPartition> partitions) {
        if (!partitions.isEmpty()) {
            LOG.warn("Kafka omitted the abort markers of {} in {}; writing them", status.transactionalId(), partitions);
            var coordinator = new TransactionCoordinatorClient(session, status.transactionalId());
            coordinator.addPartitions(status.getIdentity(), partitions);
            var _ = coordinator.endTransaction(status.getIdentity(), TransactionResult.ABORT);
            throw Errors.CONCURRENT_TRANSACTIONS.exception("a transaction is hanging in " + partitions);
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

    /** Returns the aborted batches of the last transaction that is committed in any of {@code partitions}. */
    private Map<LogPartition, Deque<OutgoingBatch>> readMissingBatches(
            TransactionStatus status, List<LogPartition> partitions) {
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
        short committedEpoch = Collections.max(
                tails.values().stream().map(ProducerTail::getCommittedEpoch).toList());
        Map<LogPartition, Deque<OutgoingBatch>> missing = new LinkedHashMap<>();
        tails.forEach((partition, tail) -> missing.put(partition, tail.getAbortedBatches(committedEpoch)));
        missing.values().removeIf(Deque::isEmpty);
        return missing;
    }

    private void completeCommit(
            TransactionStatus status, List<LogPartition> hanging, Map<LogPartition, Deque<OutgoingBatch>> missing) {
        Set<LogPartition> partitions = new LinkedHashSet<>(hanging);
        partitions.addAll(missing.keySet());
        if (partitions.isEmpty()) {
            return;
        }
        LOG.warn(
                "Kafka committed only a part of a transaction of {}; completing it in {}",
                status.transactionalId(),
                partitions);
        var coordinator = new TransactionCoordinatorClient(session, status.transactionalId());
        // This fails if another fencer has finished meanwhile. One that has not sends the same sequence numbers.
        ProducerIdentity producer =
                coordinator.incrementEpoch(status.getIdentity(), TransactionStatus.REPAIR_TIMEOUT_MILLIS);
        coordinator.addPartitions(producer, partitions);
        var _ = new BatchSender(session, producer).sendBatches(missing);
        var _ = coordinator.commitTransaction(producer);
    }
}
