package io.bullpen.dataflow.step;

import io.bullpen.data.Position;
import io.bullpen.dataflow.graph.output.PagedChunk;
import io.bullpen.dataflow.sink.TaskSink;
import io.bullpen.plan.physical.StandingQuery;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * The encoded rows that one task writes for one step. A query's results all arise in its last stage, so they are complete when the
 * output of that stage has arrived from all shards. Its errors arise in any stage.
 */
final class StepOutput {
    /** For each stage that has not been passed on, the results by sending shard. Time slices of a key are in the order of their shards. */
    private final NavigableMap<Integer, SortedMap<Integer, List<PagedChunk>>> resultsByStage = new TreeMap<>();

    private final SortedMap<Integer, List<PagedChunk>> errors = new TreeMap<>();

    void addChunk(int stage, int sender, PagedChunk chunk) {
        (chunk.output() == StandingQuery.ERROR_OUTPUT
                        ? errors
                        : resultsByStage.computeIfAbsent(stage, _ -> new TreeMap<>()))
                .computeIfAbsent(sender, _ -> new ArrayList<>())
                .add(chunk);
    }

    /** Offers {@code sink} the results of the first {@code stageCount} stages, and returns true if none of them remains. */
    boolean tryPassResults(int stageCount, Position end, TaskSink sink) {
        var complete = resultsByStage.headMap(stageCount);
        if (!complete.isEmpty() && sink.tryAddResults(end, concatenateChunks(complete.values().stream()))) {
            complete.clear();
        }
        return complete.isEmpty();
    }

    List<PagedChunk> listRemainingChunks() {
        return concatenateChunks(Stream.concat(resultsByStage.values().stream(), Stream.of(errors)));
    }

    private static List<PagedChunk> concatenateChunks(Stream<SortedMap<Integer, List<PagedChunk>>> groups) {
        return groups.flatMap(bySender -> bySender.values().stream())
                .flatMap(List::stream)
                .toList();
    }
}
