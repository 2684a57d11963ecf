package io.bullpen.cluster.membership;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.DataflowEntry;
import io.bullpen.catalog.Generation;
import io.bullpen.catalog.Namespace;
import io.bullpen.catalog.PositionLog;
import io.bullpen.catalog.QueryEntry;
import io.bullpen.catalog.ShardMap;
import io.bullpen.environment.log.FencingResult;
import io.bullpen.environment.log.LogPartition;
import io.bullpen.environment.log.LogService;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.stream.Stream;

/** Operations on the transactional writers of a dataflow's last active generation. */
public record GenerationWriters(LogService log, Namespace namespace) {
    /** Afterwards the position topic describes exactly the output that {@code writerIds} have committed for {@code dataflow}. */
    CompletableFuture<FencingResult> fenceWriters(Catalog catalog, DataflowEntry dataflow, List<String> writerIds) {
        return log.fenceWriters(
                writerIds,
                listTopics(catalog, dataflow),
                (key, value) -> PositionLog.parseWriterId(namespace, dataflow.id(), key, value));
    }

    /** Completes when {@link #fenceWriters} no longer needs any position record that was written before this call. */
    public CompletableFuture<Void> awaitCommits(DataflowEntry dataflow) {
        return log.awaitCommits(listWriterIds(dataflow));
    }

    /** Returns all topics of the dataflow's transactions, beginning with that of its positions. */
    public List<String> listTopics(Catalog catalog, DataflowEntry dataflow) {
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
        return Stream.of(systemTopics, resultTopics, Stream.of(namespace.getCheckpointTopic(dataflow.id())))
                .flatMap(Function.identity())
                .distinct()
                .toList();
    }

    /** Returns the IDs of all writers that may not be fenced yet. */
    List<String> listWriterIds(DataflowEntry dataflow) {
        return listWriterIds(dataflow, _ -> true);
    }

    /** Returns the IDs of the writers of the selected {@code tasks} that may not be fenced yet. */
    List<String> listWriterIds(DataflowEntry dataflow, IntPredicate tasks) {
        Generation next = dataflow.proposeGeneration();
        List<String> ids = listOutputWriterIds(dataflow, next.writers().current() + 1, tasks);
        ShardMap shards = next.createShardMap();
        for (int shard = 0; shard < shards.getShardCount(); shard++) {
            if (tasks.test(shards.getTask(shard))) {
                ids.add(namespace.getStateWriterId(dataflow.id(), next.getWriterNumber(shards.getTask(shard)), shard));
            }
        }
        return ids;
    }

    /** Returns the IDs of the unfenced output writers that the running tasks no longer use. */
    List<String> listRetiredWriterIds(DataflowEntry dataflow) {
        return listOutputWriterIds(
                dataflow, dataflow.proposeGeneration().writers().current(), _ -> true);
    }

    private List<String> listOutputWriterIds(DataflowEntry dataflow, int endEpoch, IntPredicate tasks) {
        Generation next = dataflow.proposeGeneration();
        List<String> ids = new ArrayList<>();
        for (int epoch = next.writers().first(); epoch < endEpoch; epoch++) {
            for (int task = 0; task < next.tasks().size(); task++) {
                if (tasks.test(task)) {
                    ids.addAll(namespace.listOutputWriterIds(dataflow.id(), next.getWriterNumber(task), task, epoch));
                }
            }
        }
        return ids;
    }
}
