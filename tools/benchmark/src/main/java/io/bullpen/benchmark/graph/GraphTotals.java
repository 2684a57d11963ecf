package io.bullpen.benchmark.graph;

import io.bullpen.data.ByteReader;
import io.bullpen.data.ByteSlice;
import io.bullpen.data.Hashing;
import io.bullpen.dataflow.graph.TaskGraph;
import io.bullpen.dataflow.graph.edge.StageMessage;
import io.bullpen.dataflow.graph.output.OutputChunk;
import java.io.PrintWriter;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/** What the graphs of all tasks cost and produced in some steps. */
final class GraphTotals {
    private final SortedMap<String, LongSummaryStatistics> cpuNanosByPart = new TreeMap<>();
    private final LongSummaryStatistics checkpointBytes = new LongSummaryStatistics();
    private final Map<Integer, Long> rowCountsByTask = new HashMap<>();
    private final Map<Integer, Long> cpuNanosByTask = new TreeMap<>();
    private final Map<Integer, Long> rowCountsByQuery = new HashMap<>();
    private long elapsedNanos;
    private long exchangeBytes;
    private long resultCount;
    private long checksum;

    void addCpuTime(String part, long nanos) {
        cpuNanosByPart.computeIfAbsent(part, _ -> new LongSummaryStatistics()).accept(nanos);
    }

    void addElapsedTime(long nanos) {
        elapsedNanos += nanos;
    }

    /** Adds what each shard has produced in one step of {@code stage}. */
    void addStage(int stage, List<TaskGraph.StageOutput> outputs) {
        addCpuTime(
                "stage " + stage,
                outputs.stream().mapToLong(TaskGraph.StageOutput::busyNanos).sum());
        for (int task = 0; task < outputs.size(); task++) {
            rowCountsByTask.merge(task, outputs.get(task).computedRowCount(), Long::sum);
            cpuNanosByTask.merge(task, outputs.get(task).busyNanos(), Long::sum);
            addOutput(outputs.get(task));
        }
    }

    void addCheckpoint(long byteCount) {
        checkpointBytes.accept(byteCount);
    }

    /** The checksum is a sum over the records, so it does not depend on their order. */
    private void addOutput(TaskGraph.StageOutput output) {
        exchangeBytes +=
                output.messages().stream().mapToLong(StageMessage::getByteCount).sum();
        for (OutputChunk chunk : output.takeChunks()) {
            resultCount += chunk.rowCount();
            rowCountsByQuery.merge(chunk.queryId(), (long) chunk.rowCount(), Long::sum);
            ByteReader records = new ByteReader(chunk.records());
            while (records.getRemaining() > 0) {
                ByteSlice body = records.readBytes(records.readInt());
                checksum += Hashing.mixWord(
                        chunk.queryId() + Hashing.hashBytes(body.array(), body.offset(), body.length()));
            }
        }
    }

    long countRows(int queryId) {
        return rowCountsByQuery.getOrDefault(queryId, 0L);
    }

    void printReport(PrintWriter out, double eventCount) {
        cpuNanosByPart.forEach((part, nanos) -> out.printf(
                Locale.ROOT,
                "%-11s %6.1f ns per event, longest step %.0f ms%n",
                part,
                nanos.getSum() / eventCount,
                nanos.getMax() / 1e6));
        long totalNanos = cpuNanosByPart.values().stream()
                .mapToLong(LongSummaryStatistics::getSum)
                .sum();
        out.printf(Locale.ROOT, "%-11s %6.1f ns per event%n", "total", totalNanos / eventCount);
        out.printf(
                Locale.ROOT, "%-11s %6.1f ns per event, without checkpoints%n", "elapsed", elapsedNanos / eventCount);
        out.printf(
                Locale.ROOT,
                "busiest task: %.2f times the mean in rows, %.2f in CPU time (%.1f ns per event)%n",
                computeImbalance(rowCountsByTask),
                computeImbalance(cpuNanosByTask),
                Collections.max(cpuNanosByTask.values()) / eventCount);
        out.println("ns per event by task: "
                + cpuNanosByTask.values().stream()
                        .map(nanos -> Math.round(nanos / eventCount))
                        .toList());
        out.printf(
                Locale.ROOT,
                "%.1f MB per checkpoint, %.1f exchanged bytes per event%n",
                checkpointBytes.getAverage() / 1e6,
                exchangeBytes / eventCount);
        out.printf(Locale.ROOT, "%.3f results per event, checksum %016x%n", resultCount / eventCount, checksum);
    }

    private static double computeImbalance(Map<Integer, Long> loadsByTask) {
        LongSummaryStatistics loads =
                loadsByTask.values().stream().mapToLong(Long::longValue).summaryStatistics();
        return loads.getMax() / loads.getAverage();
    }
}
