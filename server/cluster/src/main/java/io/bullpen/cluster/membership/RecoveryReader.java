package io.bullpen.cluster.membership;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.CatalogChange;
import io.bullpen.catalog.Checkpoint;
import io.bullpen.catalog.DataflowEntry;
import io.bullpen.catalog.Generation;
import io.bullpen.catalog.Namespace;
import io.bullpen.catalog.PositionLog;
import io.bullpen.catalog.QueryFailure;
import io.bullpen.catalog.WriteFailure;
import io.bullpen.cluster.control.SystemTopics;
import io.bullpen.cluster.protocol.NodeMessage;
import io.bullpen.data.QueryException;
import io.bullpen.environment.Scope;
import io.bullpen.environment.log.FencingResult;
import io.bullpen.environment.log.LogService;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Prepares generations from the position topics. */
public record RecoveryReader(LogService log, Namespace namespace, QueryIsolator isolator, Scope term)
        implements GenerationPreparer {
    private static final Logger LOGGER = LoggerFactory.getLogger(RecoveryReader.class);
    private static final int BLOCKED_FENCE_MILLIS = 1500;

    @Override
    public CompletableFuture<Preparation> prepareGeneration(
            Catalog catalog, DataflowEntry dataflow, List<NodeMessage.GenerationFailure> failures) {
        Generation next = Objects.requireNonNull(dataflow.generation());
        List<String> writerIds = createWriters().listWriterIds(dataflow);
        CompletableFuture<FencingResult> fenced = next.tasks().isEmpty()
                ? SystemTopics.createCheckpointTopic(log, namespace, dataflow.id())
                        .thenApply(_ -> FencingResult.COMPLETE)
                : startFence(catalog, dataflow, writerIds).thenApply(fencing -> {
                    LOGGER.info("Fenced the writers of dataflow {}", dataflow.id());
                    return fencing;
                });
        return readPreparation(catalog, dataflow, next, writerIds, fenced, failures);
    }

    /**
     * The tasks know the outcome of each retired transaction, so the positions do not depend on the fence. If a topic lacks
     * replicas, the fence therefore only starts the aborts, and the {@code StalledWriterFencer} completes it.
     */
    @Override
    public CompletableFuture<Preparation> prepareIsolation(Catalog catalog, DataflowEntry dataflow) {
        Generation next = dataflow.proposeGeneration();
        Set<String> blockedTopics = next.writers().failures().stream()
                .filter(failure -> failure.refusal() == null)
                .map(WriteFailure::topic)
                .collect(Collectors.toSet());
        List<String> writerIds = createWriters().listRetiredWriterIds(dataflow);
        CompletableFuture<FencingResult> fence = startFence(catalog, dataflow, writerIds);
        if (!blockedTopics.isEmpty()) {
            term.schedule(BLOCKED_FENCE_MILLIS, () -> fence.cancel(false));
        }
        CompletableFuture<FencingResult> fenced = fence.exceptionallyCompose(failure -> fence.isCancelled()
                        ? CompletableFuture.completedFuture(FencingResult.COMPLETE)
                        : CompletableFuture.failedFuture(failure))
                .thenApply(fencing ->
                        FencingResult.mergeResults(List.of(fencing, new FencingResult(blockedTopics, Set.of()))));
        return readPreparation(
                catalog,
                dataflow,
                next,
                writerIds,
                fenced,
                TopicIsolation.describeRefusals(dataflow, next.writers().failures()));
    }

    @Override
    public CompletableFuture<Preparation> prepareStops(
            Catalog catalog, DataflowEntry dataflow, List<NodeMessage.GenerationFailure> failures) {
        return readPreparation(
                catalog,
                dataflow,
                dataflow.proposeGeneration(),
                List.of(),
                CompletableFuture.completedFuture(FencingResult.COMPLETE),
                failures);
    }

    @Override
    public CompletableFuture<Preparation> preparePromotion(Catalog catalog, DataflowEntry dataflow) {
        Generation active = Objects.requireNonNull(dataflow.generation());
        List<String> writerIds = createWriters()
                .listWriterIds(
                        dataflow,
                        task -> active.replication().listPromoted().stream()
                                .anyMatch(replica -> replica.task() == task));
        return readPreparation(
                catalog, dataflow, active, writerIds, startFence(catalog, dataflow, writerIds), List.of());
    }

    @Override
    public CompletableFuture<List<String>> listUnwritableTopics(Catalog catalog, DataflowEntry dataflow) {
        return log.isQuotaExceeded()
                ? CompletableFuture.completedFuture(List.of())
                : log.selectUnwritableTopics(createWriters().listTopics(catalog, dataflow));
    }

    @Override
    public CompletableFuture<Checkpoint> readCheckpoint(DataflowEntry dataflow) {
        return PositionLog.readRecovery(log, namespace, dataflow.id(), dataflow.proposeGeneration(), List.of())
                .thenApply(Generation.Recovery::checkpoint);
    }

    @Override
    public CompletableFuture<Void> deleteStorage(int dataflowId) {
        return log.deleteTopic(namespace.getCheckpointTopic(dataflowId));
    }

    private GenerationWriters createWriters() {
        return new GenerationWriters(log, namespace);
    }

    private CompletableFuture<FencingResult> startFence(
            Catalog catalog, DataflowEntry dataflow, List<String> writerIds) {
        return term.cancelOnClose(createWriters().fenceWriters(catalog, dataflow, writerIds));
    }

    /** Reads what was committed once {@code writerIds} are {@code fenced}. */
    private CompletableFuture<Preparation> readPreparation(
            Catalog catalog,
            DataflowEntry dataflow,
            Generation next,
            List<String> writerIds,
            CompletableFuture<FencingResult> fenced,
            List<NodeMessage.GenerationFailure> failures) {
        String knownTopicId = next.recovery().positionTopicId();
        CompletableFuture<String> topicId = knownTopicId == null
                ? SystemTopics.createPositionTopic(log, namespace, dataflow.id())
                : CompletableFuture.completedFuture(knownTopicId);
        return fenced.thenCompose(fencing -> PositionLog.readRecovery(
                        log, namespace, dataflow.id(), next, catalog.listQueries(dataflow.id()))
                .thenCombine(topicId, Generation.Recovery::withPositionTopicId)
                .thenCompose(recovery -> isolator.prepareIsolation(
                                catalog, dataflow.id(), recovery, addTopicFailures(failures, dataflow, fencing))
                        .thenApply(queryChanges -> new Preparation(
                                recovery,
                                null,
                                queryChanges.andThen(changes -> addStalledWriters(changes, writerIds, fencing)))))
                .exceptionallyCompose(failure -> stopIfUnreadable(dataflow.id(), next, Scope.unwrapFailure(failure))));
    }

    private static List<CatalogChange> addStalledWriters(
            List<CatalogChange> changes, List<String> writerIds, FencingResult fencing) {
        return changes.stream()
                .map(change -> change instanceof QueryFailure failure
                                && fencing.unavailableTopics().contains(failure.topic())
                                && !fencing.unverifiedTopics().contains(failure.topic())
                        ? failure.withStalledWriters(writerIds)
                        : change)
                .toList();
    }

    /** A position record that is lost or cannot be read stops its dataflow, because every leader would fail on it again. */
    private static CompletableFuture<Preparation> stopIfUnreadable(int dataflowId, Generation next, Throwable failure) {
        if (!(failure instanceof QueryException)) {
            return CompletableFuture.failedFuture(failure);
        }
        LOGGER.error("Stopping dataflow {}: {}", dataflowId, failure.getMessage());
        return CompletableFuture.completedFuture(
                new Preparation(next.recovery(), String.valueOf(failure.getMessage()), _ -> List.of()));
    }

    /** A writer cannot tell an unavailable topic from an outage of the log, so its own report names none. */
    private static List<NodeMessage.GenerationFailure> addTopicFailures(
            List<NodeMessage.GenerationFailure> failures, DataflowEntry dataflow, FencingResult fencing) {
        Map<String, String> reasonsByTopic = new TreeMap<>();
        for (String topic : fencing.unavailableTopics()) {
            reasonsByTopic.put(
                    topic,
                    "its topic %s had fewer running replicas than its min.insync.replicas (it resumes by itself when they return)"
                            .formatted(topic));
        }
        for (String topic : fencing.unverifiedTopics()) {
            String reason =
                    ("a broker failure may have split the last commit to topic %s, and retention has removed the records that a repair needs, or Kafka refuses the repair; "
                                    + "rows of that commit can be missing or repeat")
                            .formatted(topic);
            LOGGER.error("Dataflow {}: {}", dataflow.id(), reason);
            reasonsByTopic.put(topic, reason);
        }
        int generation = dataflow.proposeGeneration().recovery().generationNumber();
        return Stream.concat(
                        failures.stream(),
                        reasonsByTopic.entrySet().stream()
                                .map(reason -> new NodeMessage.GenerationFailure(
                                        dataflow.id(),
                                        generation,
                                        reason.getValue(),
                                        /* permanent= */ false,
                                        List.of(),
                                        reason.getKey(),
                                        List.of(),
                                        /* memoryExhausted= */ false)))
                .toList();
    }
}
