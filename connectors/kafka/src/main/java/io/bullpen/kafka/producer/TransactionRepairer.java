package io.bullpen.kafka.producer;

import io.bullpen.environment.log.LogPartition;
import io.bullpen.environment.log.WriterIdParser;
import io.bullpen.kafka.batch.OutgoingBatch;
import io.bullpen.kafka.batch.ProducerIdentity;
import io.bullpen.kafka.client.BrokerSession;
import io.bullpen.kafka.topic.OffsetLister;
import io.bullpen.kafka.topic.TopicClient;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.apache.kafka.common.errors.OffsetNotAvailableException;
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

    /** Partition leaders remember a producer for at least this long after its last marker. */
    private static final int MIN_PRODUCER_EXPIRATION_MILLIS = 30_000;

    private final BrokerSession session;
    private final TransactionInspector inspector;
    private final List<String> topics;
    private final WriterIdParser parser;
    private final Set<String> excludedTopics = new HashSet<>();
    private final Set<String> unverifiedTopics = new HashSet<>();
    private final Map<Long, Marker> previousMarkersByProducer = new HashMap<>();
    private final Map<Long, Observation> observationsByProducer = new HashMap<>();

    /** The time since a producer was last seen without an abort, which bounds the age of its abort markers. */
    private final Map<Long, Stopwatch> maxAbortAgesByProducer = new HashMap<>();

    /** The epoch of the coordinator that wrote a producer's last marker in {@code partition}, or -1 without one. */
    private record Marker(LogPartition partition, int coordinatorEpoch) {}

    /** A transaction that was open in an earlier attempt. */
    private record Observation(long startMillis, boolean hasSinglePartition) {}

    TransactionRepairer(BrokerSession session, List<String> topics, WriterIdParser parser) {
        this.session = session;
        this.parser = parser;
        this.topics = new ArrayList<>(topics);
        inspector = new TransactionInspector(session);
    }

    /** Returns false if {@code topic} was not among the repaired topics. */
    boolean excludeTopic(String topic) {
        previousMarkersByProducer.clear();
        return topics.removeIf(topic::equals) && excludedTopics.add(topic);
    }

    /** Returns true if a later fencer must repeat the check, because a topic was excluded or is unverified. */
    boolean hasIncompleteCheck() {
        return !excludedTopics.isEmpty() || !unverifiedTopics.isEmpty();
    }

    /** Records {@code statuses}, which were requested after the start of {@code statusAge}. */
    void recordStatuses(List<TransactionStatus> statuses, Stopwatch statusAge) {
        statuses.stream()
                .filter(status -> !status.isAborting() && !status.isAborted() && !status.isFromFencer())
                .forEach(status -> maxAbortAgesByProducer.put(status.producerId(), statusAge));
    }

    /** Records what {@link #repairTransactions} needs to skip those of the {@code open} ones that one coordinator handles. */
    void prepareAborts(List<TransactionStatus> open) {
        Map<TransactionStatus, LogPartition> samples = new HashMap<>();
        for (TransactionStatus status : open) {
            List<LogPartition> partitions = status.partitions().stream()
                    .filter(partition -> topics.contains(partition.topic()))
                    .toList();
            boolean hasSinglePartition = partitions.size() <= 1 && excludedTopics.isEmpty();
            observationsByProducer.put(status.producerId(), new Observation(status.startMillis(), hasSinglePartition));
            previousMarkersByProducer.remove(status.producerId());
            if (partitions.size() > 1) {
                samples.put(
                        status,
                        Collections.min(
                                partitions, Comparator.comparingInt(partition -> topics.indexOf(partition.topic()))));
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

    /** Returns the earlier producer ID of each of {@code transactionalIds} that has expired and is not checked yet. */
    Map<String, Long> findExpiredProducers(Set<String> transactionalIds, List<TransactionStatus> statuses) {
        Set<String> uncheckedIds = new HashSet<>(transactionalIds);
        statuses.stream()
                .filter(status -> !status.isUnchecked())
                .forEach(status -> uncheckedIds.remove(status.transactionalId()));
        if (uncheckedIds.isEmpty() || topics.isEmpty() || parser.equals(WriterIdParser.NONE)) {
            return Map.of();
        }
        Map<String, Long> producerIds =
                new ProducerIdFinder(session, parser).findProducerIds(topics.getFirst(), statuses);
        producerIds.keySet().retainAll(uncheckedIds);
        return producerIds;
    }

    /** Returns the topics that are excluded, or from which retention may have removed a part of a transaction that may be split. */
    Set<String> getUnverifiedTopics() {
        return unverifiedTopics;
    }

    /** Completes what the writers of the {@code ended} transactions have left hanging or split. */
    void repairTransactions(List<TransactionStatus> ended, Map<String, Long> expiredProducerIds) {
        if (ended.isEmpty() || topics.isEmpty()) {
            return;
        }
        List<LogPartition> partitions = session.getMetadata().loadPartitions(topics);
        List<TransactionStatus> candidates = selectCandidates(ended.stream()
                .filter(status -> status.isAborted() || status.isUnchecked())
                .toList());
        var producers =
                inspector.describeProducers(candidates.isEmpty() ? selectUnstablePartitions(partitions) : partitions);
        TailFinder finder = new TailFinder(session, partitions, topics.getFirst());
        for (TransactionStatus status : ended) {
            Map<LogPartition, ProducerState> states = producers.getOrDefault(status.producerId(), Map.of());
            Map<LogPartition, ProducerTail> tails =
                    candidates.contains(status) ? readTails(finder, status, states) : Map.of();
            // An abort increments the epoch, and every transaction before the aborted one was committed.
            Predicate<ProducerState> isAborted = state -> status.isAborted()
                    ? state.producerEpoch() >= status.epoch() - 1
                    : tails.values().stream().anyMatch(tail -> tail.getAbortMarkerEpoch() == state.producerEpoch() + 1);
            if (!selectHanging(states, _ -> true).isEmpty()) {
                checkUnchanged(status);
            }
            writeAbortMarkers(status, selectHanging(states, isAborted));
            recordUnverifiedTopics(finder, tails, tail -> tail.mayBeSplit() || hasCommittedCopies(status, tail));
            Map<LogPartition, Deque<OutgoingBatch>> missing = selectMissingBatches(tails);
            Long expiredProducerId = expiredProducerIds.get(status.transactionalId());
            if (expiredProducerId != null) {
                missing.putAll(findUncopiedBatches(finder, status, expiredProducerId));
            }
            completeCommit(
                    status,
                    selectHanging(states, isAborted.negate().and(state -> state.producerEpoch() <= status.epoch())),
                    missing,
                    expiredProducerId == null && !hasIncompleteCheck()
                            ? TransactionTimeouts.REPAIR_MILLIS
                            : TransactionTimeouts.UNCHECKED_MILLIS);
        }
    }

    /** Returns the missing batches of an expired producer. Its successor in {@code status} has committed only copies of them. */
    private Map<LogPartition, Deque<OutgoingBatch>> findUncopiedBatches(
            TailFinder finder, TransactionStatus status, long expiredProducerId) {
        Map<LogPartition, ProducerTail> tails =
                finder.searchTails(status.forExpiredProducer(expiredProducerId), Set.of(), /* mayHaveExpired= */ true);
        Map<LogPartition, Deque<OutgoingBatch>> missing = selectMissingBatches(tails);
        long earliestMillis = tails.values().stream()
                .mapToLong(ProducerTail::getEarliestOwnMarkerMillis)
                .min()
                .orElse(0);
        finder.readTailsFrom(status, missing.keySet(), earliestMillis).forEach((partition, copies) -> {
            if (copies.getCommittedEpoch() >= 0) {
                missing.remove(partition);
            }
        });
        if (!finder.getUnreadablePartitions().isEmpty()) {
            throw createUnreadableError(status, finder.getUnreadablePartitions());
        }
        recordUnverifiedTopics(finder, tails, ProducerTail::mayBeSplit);
        return missing;
    }

    private void recordUnverifiedTopics(
            TailFinder finder, Map<LogPartition, ProducerTail> tails, Predicate<ProducerTail> mayBeSplit) {
        tails.forEach((partition, tail) -> {
            if (partition.topic().equals(topics.getFirst()) && mayBeSplit.test(tail)) {
                unverifiedTopics.addAll(excludedTopics);
                unverifiedTopics.addAll(finder.selectExpiredTopics(tail.getLastBatchMillis()));
            }
        });
    }

    /** Marking an ID increments its epoch, so only a repair can have committed in the last epoch of an unchecked one. */
    private boolean hasCommittedCopies(TransactionStatus status, ProducerTail tail) {
        boolean isLegacy = new TransactionCoordinatorClient(session, status.transactionalId()).needsLegacyProtocol();
        return status.isUnchecked()
                && tail.getCommittedEpoch() >= Math.max(0, isLegacy ? status.epoch() : status.epoch() - 1);
    }

    private static RuntimeException createUnreadableError(TransactionStatus status, Set<LogPartition> unreadable) {
        return Errors.OFFSET_NOT_AVAILABLE.exception("the last transaction of %s may be split, and %s lack replicas"
                .formatted(status.transactionalId(), unreadable));
    }

    /**
     * Returns the topics that lack the replicas to store the markers of the {@code stalled} transactions. Ends the attempt
     * if another topic awaits a marker, or if a transaction is split, because its repair must wait for its end.
     */
    Set<String> findUnavailableTopics(List<TransactionStatus> stalled) {
        List<LogPartition> partitions = session.getMetadata().loadPartitions(topics);
        if (topics.isEmpty() || new TopicClient(session, topics.getFirst()).lacksLiveReplicas()) {
            throw Errors.NOT_ENOUGH_REPLICAS.exception("too few brokers are running to end a transaction");
        }
        Set<String> unavailable = stalled.stream()
                .flatMap(status -> status.partitions().stream())
                .map(LogPartition::topic)
                .distinct()
                .filter(topic -> topics.contains(topic) && new TopicClient(session, topic).lacksLiveReplicas())
                .collect(Collectors.toSet());
        var producers = inspector.describeProducers(partitions);
        TailFinder finder = new TailFinder(session, partitions, topics.getFirst());
        for (TransactionStatus status : stalled) {
            Map<LogPartition, ProducerState> states = producers.getOrDefault(status.producerId(), Map.of());
            if (selectHanging(states, _ -> true).stream()
                            .anyMatch(partition -> !unavailable.contains(partition.topic()))
                    || (status.isAborting()
                            && !selectMissingBatches(readTails(finder, status, states))
                                    .isEmpty())) {
                throw Errors.NOT_COORDINATOR.exception("the transaction of %s lacks its markers in %s"
                        .formatted(status.transactionalId(), status.partitions()));
            }
        }
        return unavailable;
    }

    private static List<LogPartition> selectHanging(
            Map<LogPartition, ProducerState> states, Predicate<ProducerState> filter) {
        return states.entrySet().stream()
                .filter(entry -> entry.getValue().currentTxnStartOffset() >= 0 && filter.test(entry.getValue()))
                .map(Map.Entry::getKey)
                .toList();
    }

    /** A writer that is not fenced yet may have begun a transaction since {@code status}, and that one is not hanging. */
    void checkUnchanged(TransactionStatus status) {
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
                .filter(status -> findObservation(status)
                        .filter(Observation::hasSinglePartition)
                        .isEmpty())
                .filter(status -> findObservation(status).isEmpty()
                        || producers.getOrDefault(status.producerId(), Map.of()).entrySet().stream()
                                .map(entry -> new Marker(
                                        entry.getKey(), entry.getValue().coordinatorEpoch()))
                                .noneMatch(marker -> marker.equals(previousMarkersByProducer.get(status.producerId()))))
                .toList();
    }

    /** The writer may have committed the observed transaction, and {@code status} may describe a later one. */
    private Optional<Observation> findObservation(TransactionStatus status) {
        return Optional.ofNullable(observationsByProducer.get(status.producerId()))
                .filter(observation -> observation.startMillis() == status.startMillis() && !status.isFromFencer());
    }

    private Map<LogPartition, ProducerTail> readTails(
            TailFinder finder, TransactionStatus status, Map<LogPartition, ProducerState> states) {
        Stopwatch maxAbortAge = maxAbortAgesByProducer.get(status.producerId());
        boolean mayHaveExpired =
                maxAbortAge == null || maxAbortAge.getElapsedMillis() >= MIN_PRODUCER_EXPIRATION_MILLIS;
        if (!mayHaveExpired && selectHanging(states, _ -> true).isEmpty()) {
            // The abort markers of a split transaction have a later coordinator epoch than every commit marker.
            int lastCoordinatorEpoch = states.values().stream()
                    .mapToInt(ProducerState::coordinatorEpoch)
                    .max()
                    .orElse(-1);
            Map<LogPartition, ProducerTail> firstTails = finder.readFirstTopicTails(status, states.keySet());
            if (firstTails.values().stream().anyMatch(tail -> tail.isCommittedBy(lastCoordinatorEpoch))) {
                return firstTails;
            }
        }
        Map<LogPartition, ProducerTail> tails =
                !mayHaveExpired && findObservation(status).isPresent()
                        ? finder.readTails(status, states.keySet())
                        : finder.searchTails(status, states.keySet(), mayHaveExpired);
        Set<LogPartition> unreadable = finder.getUnreadablePartitions();
        if (unreadable.isEmpty()) {
            return tails;
        }
        // The unreadable partitions are irrelevant only if no partition can have committed the aborted transaction.
        int batchEpoch = status.epoch() - 1;
        int markerEpoch = new TransactionCoordinatorClient(session, status.transactionalId()).needsLegacyProtocol()
                ? batchEpoch
                : status.epoch();
        if (status.isFromFencer()
                || tails.values().stream().anyMatch(tail -> tail.getCommittedEpoch() >= batchEpoch)
                || unreadable.stream()
                        .map(states::get)
                        .anyMatch(state -> state != null
                                && state.currentTxnStartOffset() < 0
                                && state.producerEpoch() >= markerEpoch)) {
            throw createUnreadableError(status, unreadable);
        }
        return tails;
    }

    /** Returns at least those {@code partitions} that have an open transaction. */
    private List<LogPartition> selectUnstablePartitions(List<LogPartition> partitions) {
        try {
            return OffsetLister.selectUnstablePartitions(session, partitions);
        } catch (OffsetNotAvailableException _) {
            return partitions;
        }
    }

    /**
     * Returns for each partition the aborted batches of the last transaction that is committed in any of {@code tails}. That need not be
     * the last of all, because an earlier repair has committed its copies with a later epoch, and may have omitted a topic.
     */
    private static Map<LogPartition, Deque<OutgoingBatch>> selectMissingBatches(Map<LogPartition, ProducerTail> tails) {
        List<Short> committedEpochs = tails.values().stream()
                .map(ProducerTail::getCommittedEpoch)
                .distinct()
                .sorted(Comparator.reverseOrder())
                .toList();
        Map<LogPartition, Deque<OutgoingBatch>> missing = new LinkedHashMap<>();
        tails.forEach((partition, tail) -> committedEpochs.stream()
                .map(tail::getAbortedBatches)
                .filter(batches -> !batches.isEmpty())
                .findFirst()
                .ifPresent(batches -> missing.put(partition, batches)));
        return missing;
    }

    private void completeCommit(
            TransactionStatus status,
            List<LogPartition> hanging,
            Map<LogPartition, Deque<OutgoingBatch>> missing,
            int timeoutMillis) {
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
        ProducerIdentity producer = coordinator.incrementEpoch(status.getIdentity(), timeoutMillis);
        coordinator.addPartitions(producer, partitions);
        var _ = new BatchSender(session, producer).sendBatches(missing);
        var _ = coordinator.commitTransaction(producer);
    }
}
