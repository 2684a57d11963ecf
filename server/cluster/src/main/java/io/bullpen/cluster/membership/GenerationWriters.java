package io.bullpen.cluster.membership;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.DataflowEntry;
import io.bullpen.catalog.Generation;
import io.bullpen.catalog.Namespace;
import io.bullpen.catalog.PositionLog;
import io.bullpen.catalog.QueryEntry;
import io.bullpen.environment.log.FencingResult;
import io.bullpen.environment.log.LogPartition;
import io.bullpen.environment.log.LogService;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;

/** Operations on the transactional writers of a dataflow's last active generation. */
public record GenerationWriters(LogService log, Namespace namespace) {
    /** Afterwards the position topic describes exactly the output that {@code dataflow} has committed. */
    CompletableFuture<FencingResult> fenceWriters(Catalog catalog, DataflowEntry dataflow) {
        LogPartition positions = namespace.getPositionPartition(
                dataflow.id(), dataflow.proposeGeneration().recovery());
        Stream<String> systemTopics = Stream.concat(
                        Stream.of(positions, namespace.getSharedPositionPartition(), namespace.getErrorPartition()),
                        dataflow.listTables().stream()
                                .flatMap(table -> Stream.of(
                                        namespace.getLatePartition(table), namespace.getRejectedPartition(table))))
                .map(LogPartition::topic);
        Stream<String> resultTopics =
                catalog.listQueries(dataflow.id()).stream().map(QueryEntry::topic);
        List<String> topics = Stream.of(
                        systemTopics, resultTopics, Stream.of(namespace.getCheckpointTopic(dataflow.id())))
                .flatMap(Function.identity())
                .distinct()
                .toList();
        return log.fenceWriters(
                listWriterIds(dataflow),
                topics,
                (key, value) -> PositionLog.parseWriterId(namespace, dataflow.id(), key, value));
    }

    /** Completes when {@link #fenceWriters} no longer needs any position record that was written before this call. */
    public CompletableFuture<Void> awaitCommits(DataflowEntry dataflow) {
        return log.awaitCommits(listWriterIds(dataflow));
    }

    List<String> listWriterIds(DataflowEntry dataflow) {
        Generation next = dataflow.proposeGeneration();
        int lastActive = next.recovery().generationNumber();
        List<String> ids = new ArrayList<>();
        for (int task = 0; task < next.tasks().size(); task++) {
            ids.addAll(namespace.listOutputWriterIds(dataflow.id(), lastActive, task));
        }
        for (int shard = 0; shard < next.countShards(); shard++) {
            ids.add(namespace.getStateWriterId(dataflow.id(), lastActive, shard));
        }
        return ids;
    }
}
