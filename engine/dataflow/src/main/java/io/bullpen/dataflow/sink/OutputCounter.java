package io.bullpen.dataflow.sink;

import io.bullpen.catalog.RowCounts;
import io.bullpen.dataflow.graph.output.ErrorOutput;
import io.bullpen.dataflow.graph.output.PagedChunk;
import io.bullpen.dataflow.protocol.TaskMetric;
import io.bullpen.environment.Scheduler;
import io.bullpen.plan.physical.StandingQuery;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.time.Duration;
import java.util.Collections;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** Counts the records that one task commits, and remembers why queries have lost rows. */
final class OutputCounter {
    private static final long ERROR_MEMORY_MILLIS = Duration.ofMinutes(5).toMillis();
    /** A query that fails in every step has one of its error records decoded this often. */
    private static final int ERROR_SAMPLE_MILLIS = 1000;

    private final Scheduler clock;
    private final Map<TaskMetric, Long> metrics = new EnumMap<>(TaskMetric.class);
    private final Map<Integer, ErrorSample> errorSamples = new HashMap<>();
    private Set<Integer> queryIds = Set.of();
    private RowCounts committedCounts = RowCounts.ZERO;

    private record ErrorSample(String reason, long sampledMillis) {}

    OutputCounter(Scheduler clock) {
        this.clock = clock;
    }

    /** Returns the counts that a commit of {@code chunks} reaches. */
    RowCounts countRows(List<PagedChunk> chunks) {
        Int2LongMap results = new Int2LongOpenHashMap(committedCounts.results());
        Int2LongMap errors = new Int2LongOpenHashMap(committedCounts.errors());
        for (PagedChunk chunk : chunks) {
            (chunk.output() == StandingQuery.ERROR_OUTPUT ? errors : results)
                    .mergeLong(chunk.queryId(), chunk.rowCount(), Long::sum);
        }
        results.keySet().retainAll(queryIds);
        errors.keySet().retainAll(queryIds);
        return new RowCounts(new HashMap<>(results), new HashMap<>(errors));
    }

    /** Takes a committed {@code transaction}, whose pages are not released yet, and its result of {@link #countRows}. */
    void recordCommit(Transaction transaction, RowCounts counts, long durationMillis, long intervalMillis) {
        committedCounts = counts;
        long resultCount = 0;
        for (PagedChunk chunk : transaction.listChunks()) {
            if (chunk.output() == StandingQuery.ERROR_OUTPUT) {
                metrics.merge(TaskMetric.ERROR_ROWS, (long) chunk.rowCount(), Long::sum);
                sampleError(chunk);
            } else {
                resultCount += chunk.rowCount();
            }
        }
        metrics.merge(TaskMetric.OUTPUT_ROWS, resultCount, Long::sum);
        metrics.merge(TaskMetric.OUTPUT_BYTES, transaction.byteCount, Long::sum);
        metrics.merge(TaskMetric.COMMITS, 1L, Long::sum);
        metrics.put(TaskMetric.LAST_COMMIT_MILLIS, durationMillis);
        metrics.put(TaskMetric.COMMIT_INTERVAL_MILLIS, intervalMillis);
    }

    void retainQueries(Set<Integer> ids) {
        queryIds = ids;
        errorSamples.keySet().retainAll(ids);
    }

    RowCounts getCommittedCounts() {
        return committedCounts;
    }

    Map<TaskMetric, Long> getMetrics() {
        return Collections.unmodifiableMap(metrics);
    }

    /** Returns {@link TaskStatus#recentErrors}. */
    Map<Integer, String> listRecentErrors() {
        return errorSamples.entrySet().stream()
                .filter(entry -> clock.getElapsedMillis() - entry.getValue().sampledMillis() < ERROR_MEMORY_MILLIS)
                .collect(Collectors.toMap(
                        Map.Entry::getKey, entry -> entry.getValue().reason()));
    }

    private void sampleError(PagedChunk chunk) {
        ErrorSample last = errorSamples.get(chunk.queryId());
        if (last == null || clock.getElapsedMillis() - last.sampledMillis() >= ERROR_SAMPLE_MILLIS) {
            errorSamples.put(
                    chunk.queryId(),
                    new ErrorSample(
                            ErrorOutput.readFirstReason(chunk.records().readBytes()), clock.getElapsedMillis()));
        }
    }
}
