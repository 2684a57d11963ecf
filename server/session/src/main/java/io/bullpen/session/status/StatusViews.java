package io.bullpen.session.status;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.DataflowEntry;
import io.bullpen.catalog.HistoryEntry;
import io.bullpen.catalog.QueryEntry;
import io.bullpen.catalog.UserEntry;
import io.bullpen.cluster.control.ClusterStatus;
import io.bullpen.cluster.control.ClusterStatus.WorkerStatus;
import io.bullpen.data.SqlType;
import io.bullpen.dataflow.protocol.TaskMetric;
import io.bullpen.dataflow.protocol.TaskStatus;
import io.bullpen.dataflow.protocol.TaskStatus.CheckpointStatus;
import io.bullpen.dataflow.protocol.TaskStatus.PartitionStatus;
import io.bullpen.lifecycle.lookup.CatalogLookup;
import io.bullpen.plan.table.Definition;
import io.bullpen.plan.table.StreamTable;
import io.bullpen.plan.table.Table;
import io.bullpen.planner.Planner;
import io.bullpen.security.Credentials;
import io.bullpen.session.value.ResultTable;
import io.bullpen.session.value.ResultTableBuilder;
import io.bullpen.sql.ValueText;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** The lists of {@code SHOW}, computed from one snapshot of the cluster. */
public record StatusViews(Catalog catalog, ClusterStatus status) {
    /** Returns the list that {@code SHOW} has under the lower-case {@code name}. */
    public Optional<ResultTable> findView(String name) {
        return switch (name) {
            case "tables" -> Optional.of(listTables());
            case "queries" -> Optional.of(listQueries());
            case "views" -> Optional.of(listViews());
            case "functions" -> Optional.of(listFunctions());
            case "workers" -> Optional.of(listWorkers());
            case "watermarks" -> Optional.of(listWatermarks());
            case "history" -> Optional.of(listHistory());
            case "users" -> Optional.of(listUsers());
            case "tasks" -> Optional.of(listTasks());
            default -> Optional.empty();
        };
    }

    private ResultTable listViews() {
        return new ResultTableBuilder<>(catalog.listDefinitions(Definition.View.class))
                .addText("name", Definition::name)
                .addText("owner", Definition::owner)
                .addText("sql", Definition::sql)
                .build();
    }

    private ResultTable listFunctions() {
        return new ResultTableBuilder<>(catalog.listDefinitions(Definition.SqlFunction.class))
                .addText("name", Definition::name)
                .addText("parameters", function -> function.formatParameters(SqlType::toString))
                .addText("returns", function -> function.resultType().toString())
                .addText("owner", Definition::owner)
                .addText("sql", Definition::sql)
                .build();
    }

    private ResultTable listHistory() {
        return new ResultTableBuilder<>(catalog.history().reversed())
                .addTime("time", HistoryEntry::timeNanos)
                .addText("user", HistoryEntry::user)
                .addText("action", entry -> entry.action().name().toLowerCase(Locale.ROOT))
                .addText("kind", HistoryEntry::kind)
                .addText("name", HistoryEntry::name)
                .addText("detail", HistoryEntry::detail)
                .build();
    }

    private ResultTable listUsers() {
        UserEntry builtIn = new UserEntry(Credentials.ADMINISTRATOR, "", true);
        return new ResultTableBuilder<>(Stream.concat(Stream.of(builtIn), catalog.users().values().stream())
                        .toList())
                .addText("name", UserEntry::name)
                .addText("role", user -> user.administrator() ? "administrator" : "analyst")
                .build();
    }

    public ResultTable listTables() {
        List<QueryEntry> queries = CatalogLookup.listCurrentQueries(catalog);
        return new ResultTableBuilder<>(CatalogLookup.listTables(catalog))
                .addText("name", Table::name)
                .addText("kind", table -> table instanceof StreamTable ? "stream" : "reference")
                .addText("topic", table -> table instanceof StreamTable stream ? stream.topic() : null)
                .addText(
                        "format",
                        table -> table instanceof StreamTable stream
                                ? stream.format().getSqlName()
                                : null)
                .addInteger(
                        "partitions",
                        table -> table instanceof StreamTable
                                ? catalog.getStream(table.name()).partitionCount()
                                : null)
                .addInteger(
                        "queries",
                        table -> queries.stream()
                                .filter(query -> CatalogLookup.readsTable(query, table.name()))
                                .count())
                .build();
    }

    /** Returns everything that delays output or removes rows from it, with each cause once. */
    public List<String> listProblems() {
        List<String> problems = new ArrayList<>();
        status.explainLogOutage().ifPresent(problems::add);
        for (DataflowEntry dataflow : catalog.dataflows().values()) {
            if (dataflow.isSideOutputPass()) {
                continue;
            }
            DataflowProgress progress = DataflowProgress.of(dataflow, status);
            Optional.ofNullable(progress.explainState()).ifPresent(problems::add);
            problems.addAll(progress.describeExcludedRecords());
        }
        for (QueryProgress query : listQueryProgress()) {
            Stream<String> suspension = Stream.ofNullable(query.entry().suspension())
                    .map(reason -> "is %s: %s".formatted(query.formatState(), reason));
            Stream.concat(suspension, query.describeMissingResults())
                    .forEach(problem -> problems.add(
                            "query %s %s".formatted(query.entry().query().name(), problem)));
        }
        return problems.stream().distinct().toList();
    }

    private List<QueryProgress> listQueryProgress() {
        Map<Integer, DataflowProgress> progressByDataflow = new HashMap<>();
        return CatalogLookup.listCurrentQueries(catalog).stream()
                .sorted(Comparator.comparing(entry -> entry.query().name()))
                .map(entry -> new QueryProgress(
                        catalog,
                        entry,
                        progressByDataflow.computeIfAbsent(
                                entry.dataflowId(),
                                _ -> DataflowProgress.of(CatalogLookup.getDataflow(catalog, entry), status))))
                .toList();
    }

    public ResultTable listQueries() {
        return new ResultTableBuilder<>(listQueryProgress())
                .addText("name", row -> row.entry().query().name())
                .addText("state", QueryProgress::formatState)
                .addText("strategy", row -> Planner.formatStrategy(CatalogLookup.getStrategy(catalog, row.entry())))
                .addText("topic", row -> row.entry().topic())
                .addInteger("dataflow", row -> row.entry().dataflowId())
                .addTime("start_time", row -> row.entry().query().startNanos())
                .addTime("committed_time", row -> row.progress().getCommittedNanos())
                .addInteger(
                        "rows",
                        row -> row.progress().countRows(row.entry().query().id()))
                .addText("detail", QueryProgress::explainState)
                .addInteger(
                        "error_rows",
                        row -> row.progress().countErrors(row.entry().query().id()))
                .addInteger("active_workers", row -> row.progress().getActiveWorkerCount())
                .addInteger("copies", row -> row.progress().getCopyCount())
                .build();
    }

    public ResultTable listWorkers() {
        return new ResultTableBuilder<>(status.workers())
                .addText("worker", WorkerStatus::id)
                .addText("address", WorkerStatus::address)
                .addText("state", worker -> formatConstant(worker.state()))
                .addInteger("threads", WorkerStatus::threadCount)
                .addInteger("tasks", worker -> worker.listActiveTasks().size())
                .addInteger("heartbeat_age_millis", WorkerStatus::heartbeatAgeMillis)
                .addText("role", worker -> formatConstant(worker.getRole()))
                .addInteger(
                        "standby_tasks",
                        worker ->
                                worker.tasks().size() - worker.listActiveTasks().size())
                .addBoolean("warming", WorkerStatus::warming)
                .build();
    }

    public ResultTable listWatermarks() {
        record Row(DataflowEntry dataflow, PartitionStatus partition, boolean blocking) {}
        List<Row> rows = new ArrayList<>();
        for (DataflowEntry dataflow : catalog.dataflows().values()) {
            DataflowProgress progress = DataflowProgress.of(dataflow, status);
            Set<PartitionStatus> blocking = Set.copyOf(progress.listBlockingPartitions());
            progress.listPartitions()
                    .forEach(partition -> rows.add(new Row(dataflow, partition, blocking.contains(partition))));
        }
        return new ResultTableBuilder<>(rows)
                .addText("table", row -> row.partition().table())
                .addInteger("dataflow", row -> row.dataflow().id())
                .addInteger("partition", row -> row.partition().partition())
                .addTime("watermark", row -> row.partition().watermarkNanos())
                .addInteger("offset", row -> row.partition().nextOffset())
                .addInteger("lag", row -> DataflowProgress.computeLag(row.partition()))
                .addInteger("stalled_millis", row -> row.partition().stalledMillis())
                .addBoolean("blocking", Row::blocking)
                .build();
    }

    public ResultTable listTasks() {
        record Row(String worker, TaskStatus task, Optional<CheckpointStatus> checkpoint) {}
        List<Row> rows = status.workers().stream()
                .flatMap(worker -> worker.listActiveTasks().stream()
                        .map(task -> new Row(worker.id(), task, Optional.ofNullable(task.lastCheckpoint()))))
                .toList();
        ResultTableBuilder<Row> builder = new ResultTableBuilder<>(rows)
                .addText("worker", Row::worker)
                .addInteger("dataflow", row -> row.task().dataflowId())
                .addInteger("generation", row -> row.task().generation())
                .addInteger(
                        "plan_version",
                        row -> catalog.getPlan(row.task().dataflowId())
                                .getLatest()
                                .number())
                .addInteger("task", row -> row.task().taskIndex())
                .addTime("committed_time", row -> row.task().committedNanos());
        for (TaskMetric metric : TaskMetric.values()) {
            builder.addInteger(
                    formatConstant(metric), row -> row.task().metrics().getOrDefault(metric, 0L));
        }
        return builder.addTime(
                        "checkpoint_time",
                        row -> row.checkpoint().map(CheckpointStatus::timeNanos).orElse(Long.MIN_VALUE))
                .addInteger(
                        "checkpoint_duration_millis",
                        row -> row.checkpoint()
                                .map(CheckpointStatus::durationMillis)
                                .orElse(null))
                .addInteger(
                        "checkpoint_bytes",
                        row -> row.checkpoint().map(CheckpointStatus::byteCount).orElse(null))
                .build();
    }

    public static String formatConstant(Enum<?> constant) {
        return constant.name().toLowerCase(Locale.ROOT);
    }

    /** Formats {@code timeNanos}, or returns {@code infinityText} for {@code Long.MIN_VALUE}. */
    public static String formatTime(long timeNanos, String infinityText) {
        return timeNanos == Long.MIN_VALUE ? infinityText : ValueText.formatTimestamp(timeNanos);
    }
}
