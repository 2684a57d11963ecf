package io.bullpen.dataflow.sink;

import io.bullpen.catalog.RowCounts;
import io.bullpen.dataflow.graph.output.ErrorOutput;
import io.bullpen.dataflow.graph.output.PagedChunk;
import io.bullpen.environment.Scheduler;
import io.bullpen.plan.physical.StandingQuery;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** Counts the records that one writer adds to its transactions, and remembers why queries have lost rows. */
final class OutputCounter {
    private static final long ERROR_MEMORY_MILLIS = Duration.ofMinutes(5).toMillis();

    /** A query that fails in every step has one of its error records decoded this often. */
    private static final int ERROR_SAMPLE_MILLIS = 1000;

    private final Scheduler clock;
    private final Int2LongMap results = new Int2LongOpenHashMap();
    private final Int2LongMap errors = new Int2LongOpenHashMap();
    private final Map<Integer, ErrorSample> errorSamples = new HashMap<>();

    private record ErrorSample(String reason, long sampledMillis) {}

    OutputCounter(Scheduler clock) {
        this.clock = clock;
    }

    void countChunk(PagedChunk chunk) {
        if (chunk.output() != StandingQuery.ERROR_OUTPUT) {
            results.mergeLong(chunk.queryId(), chunk.rowCount(), Long::sum);
            return;
        }
        errors.mergeLong(chunk.queryId(), chunk.rowCount(), Long::sum);
        ErrorSample last = errorSamples.get(chunk.queryId());
        if (last == null || clock.getElapsedMillis() - last.sampledMillis() >= ERROR_SAMPLE_MILLIS) {
            errorSamples.put(
                    chunk.queryId(),
                    new ErrorSample(
                            ErrorOutput.readFirstReason(chunk.records().readBytes()), clock.getElapsedMillis()));
        }
    }

    void retainQueries(Set<Integer> queryIds) {
        results.keySet().retainAll(queryIds);
        errors.keySet().retainAll(queryIds);
        errorSamples.keySet().retainAll(queryIds);
    }

    RowCounts copyCounts() {
        return new RowCounts(new HashMap<>(results), new HashMap<>(errors));
    }

    /** Returns {@link TaskStatus#recentErrors}. */
    Map<Integer, String> listRecentErrors() {
        return errorSamples.entrySet().stream()
                .filter(entry -> clock.getElapsedMillis() - entry.getValue().sampledMillis() < ERROR_MEMORY_MILLIS)
                .collect(Collectors.toMap(
                        Map.Entry::getKey, entry -> entry.getValue().reason()));
    }
}
