package io.bullpen.benchmark;

import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Predicate;

/** Polls the operating system and the coordinator, and keeps the history. */
final class Sampler {
    private final ClusterClient cluster;
    private final ClusterProcesses processes;
    private final List<String> tableNames;
    private final Predicate<String> queryFilter;
    private final List<Sample> samples = new ArrayList<>();
    private final Map<String, CheckpointCost> checkpointsByTime = new LinkedHashMap<>();
    // These keep the last report of each process, task and partition, because a failure resets or hides them.
    private final Map<ProcessHandle, Duration> cpuTimes = new HashMap<>();
    private final Map<Sample.TaskId, Sample.Counters> taskCounters = new HashMap<>();
    private final Map<Sample.TaskId, Long> computedRowsByTask = new HashMap<>();
    private final Map<String, Long> readOffsets = new HashMap<>();
    private long maxSnapshotMillis;
    private long maxBufferedBytes;
    private int planVersion;

    record CheckpointCost(Instant firstSeen, long durationMillis, long byteCount) {}

    /** Follows the progress of {@code tableNames}, and of the queries whose name {@code queryFilter} accepts. */
    Sampler(ClusterClient cluster, ClusterProcesses processes, List<String> tableNames, Predicate<String> queryFilter) {
        this.tableNames = tableNames;
        this.queryFilter = queryFilter;
        this.cluster = cluster;
        this.processes = processes;
    }

    Sample takeSample(long sentRecordCount, double consumerCpuSeconds) throws SQLException {
        Instant time = Instant.now();
        Sample.Cpu cpu = new Sample.Cpu(
                readCpuSeconds(processes.workers().values()),
                Arrays.stream(readCpuSeconds(processes.coordinators())).sum(),
                Arrays.stream(readCpuSeconds(processes.brokers())).sum(),
                readCpuSeconds(ProcessHandle.current()),
                consumerCpuSeconds);
        // Read first, so that the counters are complete in the sample that shows the end of the output.
        Instant committedTime = readCommittedTime();
        samples.add(new Sample(
                time,
                cpu,
                sentRecordCount,
                readRecordCount(),
                committedTime,
                readCounters(),
                Map.copyOf(computedRowsByTask)));
        return samples.getLast();
    }

    List<Sample> getSamples() {
        return Collections.unmodifiableList(samples);
    }

    List<CheckpointCost> listCheckpointsAfter(Instant start) {
        return checkpointsByTime.values().stream()
                .filter(checkpoint -> checkpoint.firstSeen().isAfter(start))
                .toList();
    }

    long getMaxSnapshotMillis() {
        return maxSnapshotMillis;
    }

    /** Returns the most bytes that waited in memory at one time, in the readers and sinks of all tasks together. */
    long getMaxBufferedBytes() {
        return maxBufferedBytes;
    }

    int getPlanVersion() {
        return planVersion;
    }

    Map<String, Integer> countWorkersByRole() throws SQLException {
        Map<String, Integer> counts = new TreeMap<>();
        cluster.visitRows("SHOW WORKERS", row -> {
            if (!row.getString("state").equals("failed")) {
                counts.merge(row.getString("role"), 1, Integer::sum);
            }
        });
        return counts;
    }

    /** Returns 1 if all queries shared one dataflow and it never recovered. */
    long countGenerations() {
        return taskCounters.keySet().stream().filter(task -> task.index() == 0).count();
    }

    private double[] readCpuSeconds(Collection<ProcessHandle> nodes) {
        return nodes.stream().mapToDouble(this::readCpuSeconds).toArray();
    }

    private double readCpuSeconds(ProcessHandle process) {
        process.info().totalCpuDuration().ifPresent(time -> cpuTimes.put(process, time));
        return cpuTimes.getOrDefault(process, Duration.ZERO).toNanos() / 1e9;
    }

    Instant readCommittedTime() throws SQLException {
        List<Instant> times = new ArrayList<>();
        cluster.visitQueries(queryFilter, row -> {
            String state = row.getString("state");
            if (state.equals("failed") || state.equals("suspended")) {
                throw new BenchmarkException("query %s has the state %s: %s"
                        .formatted(row.getString("name"), state, row.getString("detail")));
            }
            LocalDateTime time = row.getObject("committed_time", LocalDateTime.class);
            times.add(time == null ? Instant.MIN : time.toInstant(ZoneOffset.UTC));
        });
        return Collections.min(times);
    }

    private long readRecordCount() throws SQLException {
        Map<String, Long> offsets = new HashMap<>();
        cluster.visitRows("SHOW WATERMARKS", row -> {
            if (tableNames.contains(row.getString("table"))) {
                offsets.merge(row.getString("table") + "/" + row.getInt("partition"), row.getLong("offset"), Math::min);
            }
        });
        readOffsets.putAll(offsets);
        return readOffsets.values().stream().mapToLong(Long::longValue).sum();
    }

    private Sample.Counters readCounters() throws SQLException {
        var bufferedBytes = new LongAdder();
        cluster.visitRows("SHOW TASKS", row -> {
            bufferedBytes.add(row.getLong("buffered_bytes") + row.getLong("uncommitted_bytes"));
            var task = new Sample.TaskId(row.getInt("dataflow"), row.getInt("generation"), row.getInt("task"));
            computedRowsByTask.put(task, row.getLong("computed_rows"));
            planVersion = Math.max(planVersion, row.getInt("plan_version"));
            taskCounters.put(
                    task,
                    new Sample.Counters(
                            row.getLong("output_rows"), row.getLong("output_bytes"), row.getLong("exchange_bytes")));
            maxSnapshotMillis = Math.max(maxSnapshotMillis, row.getLong("max_snapshot_millis"));
            String checkpointTime = row.getString("checkpoint_time");
            if (checkpointTime != null) {
                checkpointsByTime.putIfAbsent(
                        checkpointTime,
                        new CheckpointCost(
                                Instant.now(),
                                row.getLong("checkpoint_duration_millis"),
                                row.getLong("checkpoint_bytes")));
            }
        });
        maxBufferedBytes = Math.max(maxBufferedBytes, bufferedBytes.sum());
        return taskCounters.values().stream().reduce(Sample.Counters.ZERO, Sample.Counters::add);
    }
}
