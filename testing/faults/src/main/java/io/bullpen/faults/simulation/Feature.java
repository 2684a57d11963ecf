package io.bullpen.faults.simulation;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.DataflowEntry;
import io.bullpen.catalog.Generation;
import io.bullpen.catalog.Merge;
import io.bullpen.catalog.Namespace;
import io.bullpen.catalog.QueryEntry;
import io.bullpen.catalog.Resumption;
import io.bullpen.catalog.StreamEntry;
import io.bullpen.cluster.control.ClusterStatus;
import io.bullpen.dataflow.protocol.TaskMetric;
import io.bullpen.lifecycle.lookup.CatalogLookup;
import io.bullpen.plan.logical.ChangesNode;
import io.bullpen.simulation.SimulatedLog;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Behavior that a scenario reaches only in some seeds, recognized at a version of its catalog. */
public enum Feature {
    SPLIT_KEYS,
    CHANGING_RESULT,
    RESUMED_CHANGING_RESULT,
    DIVIDED_SHARD,
    STRATEGY_SWITCH,
    IDLE_PARTITION,
    ARRIVAL_BOUND,
    CLOCK_LEAD,
    MERGE,
    LAST_QUERY_DROP,
    REBUILD,
    STATE_TAKEOVER,
    SAVED_STATE,
    SUSPENSION,
    WORKER_STATE_LIMIT,
    INDEXED_RECOVERY,
    EXPIRED_SOURCE,
    RESUMPTION_AFTER_FAILURE,
    TAKEOVER,
    RESCALING_TAKEOVER,
    TRUNCATED_CATALOG,
    MERGE_OF_SEVERAL_STREAMS,
    SEVERAL_QUERY_GROUPS,
    SIDE_OUTPUT_PASS,
    SPLIT_TRANSACTION,
    TOPIC_ISOLATION,
    ISOLATED_QUERY,
    SLOW_WORKER,
    RESUMED_SHARDS,
    RESTORED_BESIDE_RESUMED_SHARDS,
    PROMOTION,
    SEQUENCER_PROMOTION,
    MOVED_SHARDS;

    boolean occursIn(Catalog catalog, SimulatedCluster cluster) {
        SimulatedLog log = cluster.getLog();
        return switch (this) {
            case PROMOTION -> hasPromotedOwner(catalog, task -> task > 0);
            case SEQUENCER_PROMOTION -> hasPromotedOwner(catalog, task -> task == 0);
            case SPLIT_KEYS ->
                catalog.plans().values().stream()
                        .anyMatch(
                                plan -> !plan.getLatest().choices().keySplits().isEmpty());
            case CHANGING_RESULT -> streamChangingQueries(catalog).findAny().isPresent();
            case RESUMED_CHANGING_RESULT ->
                streamChangingQueries(catalog)
                        .anyMatch(
                                entry -> entry.firstVersionId() != entry.query().id());
            case DIVIDED_SHARD ->
                cluster.findLeader().stream()
                        .flatMap(leader -> leader.getStatus().workers().stream())
                        .flatMap(worker -> worker.tasks().stream())
                        .anyMatch(task -> task.metrics().getOrDefault(TaskMetric.DIVISIONS, 0L) > 0);
            case STRATEGY_SWITCH ->
                catalog.queries().values().stream()
                        .anyMatch(entry -> CatalogLookup.getStrategy(catalog, entry)
                                != entry.query().strategy());
            case IDLE_PARTITION -> catalog.streams().values().stream().anyMatch(Feature::hasIdleAdvance);
            case ARRIVAL_BOUND ->
                catalog.streams().values().stream()
                        .flatMap(stream -> stream.arrivalBounds().stream())
                        .anyMatch(bound -> bound.offsets().start() > 0);
            case CLOCK_LEAD ->
                catalog.streams().values().stream()
                        .anyMatch(stream -> !stream.listClockLeads().isEmpty());
            case MERGE ->
                catalog.dataflows().values().stream()
                        .flatMap(dataflow -> dataflow.merges().stream())
                        .anyMatch(merge -> !merge.isPending());
            case LAST_QUERY_DROP ->
                catalog.queries().values().stream()
                        .anyMatch(entry -> catalog.listQueries(entry.dataflowId()).stream()
                                .allMatch(other -> CatalogLookup.findQuery(
                                                catalog, other.query().name())
                                        .isEmpty()));
            case REBUILD -> catalog.queries().values().stream().anyMatch(QueryEntry::isRebuilding);
            case STATE_TAKEOVER ->
                catalog.queries().values().stream()
                        .anyMatch(entry -> entry.getEntryNanos() > entry.query().startNanos()
                                && entry.transfer().source() == null);
            case SAVED_STATE ->
                catalog.queries().values().stream()
                        .anyMatch(entry -> entry.transfer().source() != null);
            case SUSPENSION -> catalog.queries().values().stream().anyMatch(entry -> entry.isSuspended());
            case WORKER_STATE_LIMIT ->
                catalog.queries().values().stream()
                        .anyMatch(entry -> String.valueOf(entry.suspension()).startsWith("worker "));
            case INDEXED_RECOVERY ->
                catalog.dataflows().values().stream()
                        .anyMatch(dataflow -> !dataflow.proposeGeneration()
                                .recovery()
                                .checkpoint()
                                .indexFiles()
                                .isEmpty());
            case RESUMPTION_AFTER_FAILURE ->
                catalog.queries().values().stream()
                        .anyMatch(entry -> catalog.findFailure(entry.topic())
                                .filter(failure ->
                                        failure.lastVersionId() < entry.query().id())
                                .isPresent());
            case TAKEOVER -> streamTakeovers(catalog).findAny().isPresent();
            case RESCALING_TAKEOVER ->
                streamTakeovers(catalog)
                        .anyMatch(proposed -> proposed.countShards()
                                != proposed.standbys().getFirst().countShards());
            case EXPIRED_SOURCE ->
                catalog.listDataflows(SimulatedFeed.TOPIC).stream()
                        .flatMap(dataflow -> dataflow
                                .getInput(SimulatedFeed.TOPIC)
                                .selectPoints(dataflow.proposeGeneration()
                                        .recovery()
                                        .checkpoint()
                                        .replayPoints())
                                .stream())
                        .anyMatch(point -> point.offset()
                                < log.listOffsets(SimulatedFeed.TOPIC)
                                        .get(point.partition())
                                        .start());
            case MERGE_OF_SEVERAL_STREAMS ->
                catalog.dataflows().values().stream()
                        .anyMatch(dataflow -> dataflow.listTables().size() > 1
                                && !dataflow.merges().stream().allMatch(Merge::isPending));
            case SEVERAL_QUERY_GROUPS ->
                catalog.dataflows().values().stream().anyMatch(dataflow -> dataflow.groupNumber() > 0);
            case SIDE_OUTPUT_PASS -> catalog.dataflows().values().stream().anyMatch(DataflowEntry::isSideOutputPass);
            case TOPIC_ISOLATION ->
                catalog.dataflows().values().stream()
                        .anyMatch(dataflow ->
                                dataflow.proposeGeneration().writers().first() > 0);
            case ISOLATED_QUERY ->
                catalog.queries().values().stream()
                        .anyMatch(entry -> !entry.isSuspended()
                                && catalog.findIsolation(entry).isPresent());
            case RESUMED_SHARDS -> streamResumptions(catalog).findAny().isPresent();
            case RESTORED_BESIDE_RESUMED_SHARDS ->
                streamResumptions(catalog)
                        .anyMatch(resumption -> resumption.consumedSteps().contains(Resumption.RESTORED));
            case MOVED_SHARDS ->
                cluster.findLeader().stream()
                        .flatMap(leader -> leader.getStatus().moves().values().stream())
                        .anyMatch(move -> move.start() != null && move.switchNanos() != null);
            case SPLIT_TRANSACTION -> log.getSplitCount() > 0;
            case SLOW_WORKER ->
                cluster.findLeader().stream()
                        .flatMap(leader -> leader.getStatus().workers().stream())
                        .anyMatch(worker -> worker.state() == ClusterStatus.State.SLOW);
            case TRUNCATED_CATALOG ->
                log.listOffsets(Namespace.DEFAULT.getCatalogPartition().topic())
                                .getFirst()
                                .start()
                        > 0;
        };
    }

    private static Stream<Resumption> streamResumptions(Catalog catalog) {
        return catalog.dataflows().values().stream()
                .flatMap(dataflow -> Stream.ofNullable(
                        dataflow.proposeGeneration().recovery().resumption()));
    }

    private static Stream<QueryEntry> streamChangingQueries(Catalog catalog) {
        return catalog.queries().values().stream()
                .filter(entry -> ChangesNode.findIn(entry.query().plan()).isPresent());
    }

    private static Stream<Generation> streamTakeovers(Catalog catalog) {
        return catalog.dataflows().values().stream()
                .flatMap(dataflow -> Stream.ofNullable(dataflow.generation()))
                .filter(generation ->
                        !generation.active() && !generation.standbys().isEmpty());
    }

    /** The scenario's statements advance all partitions, and an added partition joins at offset 0. */
    private static boolean hasPromotedOwner(Catalog catalog, Predicate<Integer> tasks) {
        return catalog.dataflows().values().stream()
                .anyMatch(dataflow -> dataflow.proposeGeneration().replication().ownerNumbers().keySet().stream()
                        .anyMatch(tasks));
    }

    private static boolean hasIdleAdvance(StreamEntry stream) {
        return stream.advances().size() < stream.partitionCount()
                && stream.advances().stream().anyMatch(advance -> advance.offset() > 0);
    }
}
