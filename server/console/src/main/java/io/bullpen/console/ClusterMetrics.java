package io.bullpen.console;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.DataflowEntry;
import io.bullpen.catalog.DataflowInput;
import io.bullpen.catalog.Namespace;
import io.bullpen.catalog.QueryEntry;
import io.bullpen.catalog.RecordCounts;
import io.bullpen.catalog.ReplayMark;
import io.bullpen.catalog.SourcePoint;
import io.bullpen.cluster.control.ClusterStatus;
import io.bullpen.cluster.control.QueryFigures;
import io.bullpen.dataflow.protocol.LatencyParts;
import io.bullpen.dataflow.protocol.TaskMetric;
import io.bullpen.dataflow.protocol.TaskStatus;
import io.bullpen.environment.log.LogPartition;
import io.bullpen.environment.log.LogService;
import io.bullpen.environment.log.OffsetRange;
import io.bullpen.session.status.DataflowPerformance;
import io.bullpen.session.status.DataflowProgress;
import io.bullpen.session.status.QueryProgress;
import io.bullpen.session.status.StatusViews;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.CounterSnapshot.CounterDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot.GaugeDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** One scrape of the Prometheus metrics. */
final class ClusterMetrics {
    private static final String PREFIX = "bullpen_";
    private static final int OFFSETS_TIMEOUT_SECONDS = 5;

    /** The counters that are exported for each table of a task, because a larger table would dilute the shares of another. */
    private static final Map<TaskMetric, ToLongFunction<RecordCounts>> RECORD_COUNTS = Map.of(
            TaskMetric.ACCEPTED_RECORDS, RecordCounts::accepted,
            TaskMetric.LATE_RECORDS, RecordCounts::late,
            TaskMetric.REJECTED_RECORDS, RecordCounts::rejected);

    private static final Map<String, ToLongFunction<LatencyParts>> LATENCY_PHASES = Map.of(
            "source",
            LatencyParts::sourceMillis,
            "watermark",
            LatencyParts::watermarkMillis,
            "compute",
            LatencyParts::computeMillis,
            "exchange",
            LatencyParts::exchangeMillis,
            "commit",
            LatencyParts::commitMillis);

    private final Map<String, GaugeSnapshot.Builder> gauges = new TreeMap<>();
    private final Map<String, CounterSnapshot.Builder> counters = new TreeMap<>();
    private final Catalog catalog;
    private final ClusterStatus status;
    private final double nowSeconds;

    private ClusterMetrics(ConsoleBackend backend) {
        catalog = backend.control().getCatalog();
        status = backend.control().getStatus();
        nowSeconds = backend.clock().millis() / 1e3;
    }

    static MetricSnapshots collectMetrics(ConsoleBackend backend) {
        ClusterMetrics metrics = new ClusterMetrics(backend);
        boolean leader = backend.control().isLeader();
        metrics.addGauge("leader", "1 if this coordinator leads.", Labels.EMPTY, leader ? 1 : 0);
        metrics.addGauge(
                "kafka_silence_seconds",
                "The time since Kafka last answered this coordinator.",
                Labels.EMPTY,
                metrics.status.logSilenceMillis() / 1e3);
        if (leader) {
            metrics.addWorkers();
            Map<String, CompletableFuture<List<OffsetRange>>> sideOutputs = metrics.listSideOutputs(backend);
            metrics.addDataflows(backend.log());
            sideOutputs.forEach((topic, offsets) -> metrics.addSideOutput(topic, offsets.join()));
        }
        MetricSnapshots.Builder snapshots = MetricSnapshots.builder();
        metrics.gauges.values().forEach(gauge -> snapshots.metricSnapshot(gauge.build()));
        metrics.counters.values().forEach(counter -> snapshots.metricSnapshot(counter.build()));
        return snapshots.build();
    }

    private void addWorkers() {
        status.workers().stream()
                .filter(worker -> worker.state() != ClusterStatus.State.FAILED)
                .forEach(worker -> {
                    Labels labels = Labels.of("worker", worker.id());
                    addGauge(
                            "worker_busy_ratio",
                            "The part of the time in which the busiest thread had work.",
                            labels,
                            worker.performance().utilization());
                    addGauge(
                            "worker_speed_ratio",
                            "The speed relative to the median worker.",
                            labels,
                            worker.performance().relativeSpeed());
                });
        for (ClusterStatus.State state : ClusterStatus.State.values()) {
            long count = status.workers().stream()
                    .filter(worker -> worker.state() == state)
                    .count();
            addGauge("workers", "Workers by state.", Labels.of("state", StatusViews.formatConstant(state)), count);
        }
        for (ClusterStatus.Role role : ClusterStatus.Role.values()) {
            long count = status.workers().stream()
                    .filter(worker -> worker.state() != ClusterStatus.State.FAILED && worker.getRole() == role)
                    .count();
            addGauge(
                    "worker_roles",
                    "Running workers by role.",
                    Labels.of("role", StatusViews.formatConstant(role)),
                    count);
        }
    }

    /** The other metrics matter most when Kafka does not answer, so a failure only omits the stored offsets. */
    private static CompletableFuture<List<OffsetRange>> tryListOffsets(LogService log, String topic) {
        return log.listOffsets(topic)
                .exceptionally(_ -> List.of())
                .completeOnTimeout(List.of(), OFFSETS_TIMEOUT_SECONDS, TimeUnit.SECONDS);
    }

    private Map<String, CompletableFuture<List<OffsetRange>>> listSideOutputs(ConsoleBackend backend) {
        Namespace namespace = backend.namespace();
        Stream<LogPartition> tableOutputs = catalog.streams().keySet().stream()
                .flatMap(table -> Stream.of(namespace.getLatePartition(table), namespace.getRejectedPartition(table)));
        return Stream.concat(tableOutputs, Stream.of(namespace.getErrorPartition()))
                .collect(
                        Collectors.toMap(LogPartition::topic, output -> tryListOffsets(backend.log(), output.topic())));
    }

    private void addSideOutput(String topic, List<OffsetRange> stored) {
        if (!stored.isEmpty()) {
            addGauge(
                    "side_output_offsets",
                    "The offsets that a late, rejected or error topic retains.",
                    Labels.of("topic", topic),
                    stored.stream()
                            .mapToLong(range -> range.end() - range.start())
                            .sum());
        }
    }

    private void addDataflows(LogService log) {
        Map<String, CompletableFuture<List<OffsetRange>>> storedOffsets = new HashMap<>();
        for (DataflowEntry dataflow : catalog.dataflows().values()) {
            catalog.listStreams(dataflow)
                    .forEach(stream -> storedOffsets.computeIfAbsent(
                            stream.table().name(),
                            _ -> tryListOffsets(log, stream.table().topic())));
            Labels labels = createLabels(dataflow, String.join(",", dataflow.listTables()));
            DataflowProgress progress = DataflowProgress.of(dataflow, status);
            addProgress(labels, progress);
            addPerformance(labels, new DataflowPerformance(progress));
            addQueries(labels, progress);
            for (TaskStatus task : progress.tasks()) {
                addTask(labels, task);
                dataflow.listInputs().forEach(input -> addRecordCounts(dataflow, input, task));
            }
        }
        storedOffsets.forEach((table, offsets) -> catalog.listDataflows(table)
                .forEach(dataflow -> addOffsets(
                        createLabels(dataflow, table),
                        dataflow.getInput(table).selectMark(status.findLatestCheckpoint(dataflow)),
                        offsets.join())));
    }

    private static Labels createLabels(DataflowEntry dataflow, String table) {
        return Labels.of(
                "table",
                table,
                "dataflow",
                Integer.toString(dataflow.id()),
                "role",
                dataflow.primary() ? "primary" : "catch-up");
    }

    private void addProgress(Labels labels, DataflowProgress progress) {
        boolean running = progress.dataflow().error() == null && status.isRunning(progress.dataflow());
        addGauge("dataflow_running", "1 if all tasks of the dataflow run.", labels, running ? 1 : 0);
        addGauge("dataflow_active_workers", "The workers of the active copy.", labels, progress.getActiveWorkerCount());
        addGauge(
                "dataflow_copies",
                "The active copy and the standbys that keep up with it.",
                labels,
                progress.getCopyCount());
        addGauge(
                "output_age_seconds",
                "The age of the event time below which all output is committed.",
                labels,
                computeAge(progress.getCommittedNanos()));
        for (TaskStatus.PartitionStatus partition : progress.listPartitions()) {
            Labels partitionLabels = createLabels(progress.dataflow(), partition.table())
                    .add("partition", Integer.toString(partition.partition()));
            addGauge(
                    "watermark_age_seconds",
                    "The age of the partition's watermark.",
                    partitionLabels,
                    computeAge(partition.watermarkNanos()));
            addGauge(
                    "source_lag_records",
                    "Records that were unread at the last fetch.",
                    partitionLabels,
                    DataflowProgress.computeLag(partition));
        }
    }

    private void addPerformance(Labels labels, DataflowPerformance performance) {
        performance
                .computeLatency()
                .ifPresent(latency -> LATENCY_PHASES.forEach((phase, millis) -> addGauge(
                        "latency_seconds",
                        "One phase of the mean latency of the last 5 s.",
                        labels.add("phase", phase),
                        millis.applyAsLong(latency) / 1e3)));
        addGauge(
                "records_per_second",
                "The records that were read in the last 20 s.",
                labels,
                performance.computeRecordsPerSecond());
        addGauge(
                "max_records_per_second",
                "The estimated rate that the workers would hold, or NaN.",
                labels,
                Objects.requireNonNullElse(performance.estimateMaxRate(catalog), Double.NaN));
        performance
                .findSlowestBroker()
                .ifPresent(broker -> addGauge(
                        "slowest_broker_seconds",
                        "The longest recent fetch or write.",
                        labels.add("broker", broker.address()),
                        broker.delayMillis() / 1e3));
    }

    private void addQueries(Labels labels, DataflowProgress progress) {
        for (QueryEntry entry : catalog.listQueries(progress.dataflow().id())) {
            if (entry.isCurrent()) {
                Labels queryLabels = labels.add("query", entry.query().name());
                addCounter(
                        "query_rows",
                        "Committed result rows.",
                        queryLabels,
                        progress.countRows(entry.query().id()));
                addCounter(
                        "query_error_rows",
                        "Rows that evaluation errors removed.",
                        queryLabels,
                        progress.countErrors(entry.query().id()));
                addGauge(
                        "query_state",
                        "1 for the state that SHOW QUERIES lists.",
                        queryLabels.add("state", new QueryProgress(catalog, entry, progress).formatState()),
                        1);
                Optional.ofNullable(status.figuresByQuery()
                                .getOrDefault(entry.query().id(), QueryFigures.UNKNOWN)
                                .cpuPercent())
                        .ifPresent(percent -> addGauge(
                                "query_cpu_ratio",
                                "The query's part of the busy time of all tasks.",
                                queryLabels,
                                percent / 100));
                addGauge(
                        "query_suspended",
                        "1 if the query has exceeded a limit.",
                        queryLabels,
                        entry.isSuspended() && catalog.findIsolation(entry).isEmpty() ? 1 : 0);
            }
        }
    }

    /** A recovery returns a partition's totals to their checkpoint, but Prometheus takes any decrease for a reset to 0. */
    private void addRecordCounts(DataflowEntry dataflow, DataflowInput input, TaskStatus task) {
        List<SourcePoint> starts = input.selectPoints(
                dataflow.proposeGeneration().recovery().checkpoint().replayPoints());
        RecordCounts counts = task.partitions().stream()
                .filter(partition -> partition.table().equals(input.table()))
                .map(partition -> partition
                        .outcomes()
                        .total()
                        .minus(SourcePoint.selectPoint(starts, partition.partition())
                                .counts()))
                .reduce(RecordCounts.ZERO, RecordCounts::plus);
        Labels labels = createLabels(dataflow, input.table()).add("task", Integer.toString(task.taskIndex()));
        RECORD_COUNTS.forEach((metric, count) -> addCounter(
                "task_" + StatusViews.formatConstant(metric),
                "The table's part of the column %s of SHOW TASKS.".formatted(StatusViews.formatConstant(metric)),
                labels,
                Math.max(0, count.applyAsLong(counts))));
    }

    private void addTask(Labels labels, TaskStatus task) {
        Labels taskLabels = labels.add("task", Integer.toString(task.taskIndex()));
        for (TaskMetric metric : EnumSet.complementOf(EnumSet.copyOf(RECORD_COUNTS.keySet()))) {
            String column = StatusViews.formatConstant(metric);
            String name = "task_" + column.replace("_millis", "_seconds");
            String help = "The column %s of SHOW TASKS.".formatted(column);
            double value = task.metrics().getOrDefault(metric, 0L) / (column.endsWith("_millis") ? 1e3 : 1);
            if (metric.isGauge()) {
                addGauge(name, help, taskLabels, value);
            } else {
                addCounter(name, help, taskLabels, value);
            }
        }
        addGauge(
                "task_page_reads_per_second",
                "The pages that were read from disk in the last 5 s.",
                taskLabels,
                task.performance().pageReadsPerSecond());
        TaskStatus.CheckpointStatus checkpoint = task.lastCheckpoint();
        if (checkpoint != null) {
            addGauge(
                    "checkpoint_age_seconds",
                    "The time since the last checkpoint completed.",
                    labels,
                    nowSeconds - checkpoint.completedEpochMillis() / 1e3);
            addGauge(
                    "checkpoint_duration_seconds",
                    "The duration of the last checkpoint.",
                    labels,
                    checkpoint.durationMillis() / 1e3);
            addGauge("checkpoint_bytes", "The state that the last checkpoint wrote.", labels, checkpoint.byteCount());
        }
    }

    private void addOffsets(Labels labels, ReplayMark checkpoint, List<OffsetRange> stored) {
        for (int partition = 0; partition < stored.size(); partition++) {
            Labels partitionLabels = labels.add("partition", Integer.toString(partition));
            long neededOffset =
                    checkpoint.findPoint(partition).map(SourcePoint::offset).orElse(0L);
            addGauge(
                    "source_start_offset",
                    "The first retained offset.",
                    partitionLabels,
                    stored.get(partition).start());
            addGauge(
                    "source_needed_offset",
                    "The offset from which a recovery would read.",
                    partitionLabels,
                    neededOffset);
            addGauge(
                    "source_end_offset",
                    "The offset of the next record.",
                    partitionLabels,
                    stored.get(partition).end());
        }
    }

    private double computeAge(long timeNanos) {
        return timeNanos == Long.MIN_VALUE ? Double.POSITIVE_INFINITY : nowSeconds - timeNanos / 1e9;
    }

    private void addGauge(String name, String help, Labels labels, Number value) {
        gauges.computeIfAbsent(
                        name, _ -> GaugeSnapshot.builder().name(PREFIX + name).help(help))
                .dataPoint(GaugeDataPointSnapshot.builder()
                        .labels(labels)
                        .value(value.doubleValue())
                        .build());
    }

    private void addCounter(String name, String help, Labels labels, Number value) {
        counters.computeIfAbsent(
                        name, _ -> CounterSnapshot.builder().name(PREFIX + name).help(help))
                .dataPoint(CounterDataPointSnapshot.builder()
                        .labels(labels)
                        .value(value.doubleValue())
                        .build());
    }
}
