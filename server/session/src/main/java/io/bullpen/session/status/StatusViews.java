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
import io.bullpen.sql.BoundedQuery;
import io.bullpen.sql.ValueText;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;

/** The lists of {@code SHOW}, computed from one snapshot of the cluster. */
public record StatusViews(Catalog catalog, ClusterStatus status) {
    private static final Map<String, Function<StatusViews, ResultTable>> VIEWS = Map.of(
            "tables", StatusViews::listTables,
            "queries", StatusViews::listQueries,
            "views", StatusViews::listViews,
            "functions", StatusViews::listFunctions,
            "workers", StatusViews::listWorkers,
            "watermarks", StatusViews::listWatermarks,
            "history", StatusViews::listHistory,
            "users", StatusViews::listUsers,
            "tasks", StatusViews::listTasks);

    private static final String RELATION_PREFIX = "bullpen_";

    /** The lists as {@code SELECT} sees them, such as {@code bullpen_queries}. */
    public static final List<Table> RELATIONS = VIEWS.entrySet().stream()
            .<Table>map(view -> BoundedQuery.describeStoredRows(
                    RELATION_PREFIX + view.getKey(),
                    view.getValue()
                            .apply(new StatusViews(Catalog.EMPTY, new ClusterStatus(List.of())))
                            .columns()))
            .sorted(Comparator.comparing(Table::name))
            .toList();

    /** Returns the list that {@code SHOW} has under the lower-case {@code name}. */
    public Optional<ResultTable> findView(String name) {
        return Optional.ofNullable(VIEWS.get(name)).map(view -> view.apply(this));
    }

    /** Returns the list for the {@code name} of one of {@link #RELATIONS}. */
    public ResultTable readRelation(String name) {
        return findView(name.substring(RELATION_PREFIX.length())).orElseThrow();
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

    /** Returns each cause once, although the dataflows that share a stream report it with slightly different numbers. */
    public List<Problem> listProblems() {
        List<Problem> problems = new ArrayList<>();
        status.workers().stream()
                .filter(worker -> worker.state() == ClusterStatus.State.FAILED)
                .forEach(worker -> problems.add(new Problem(
                        "worker %s at %s has failed, and its last heartbeat was %d s ago; check its log and start it again"
                                .formatted(worker.id(), worker.address(), worker.heartbeatAgeMillis() / 1000))));
        status.workers().stream()
                .filter(worker -> worker.state() == ClusterStatus.State.SLOW)
                .map(StallDiagnosis::explainSlowness)
                .forEach(problems::add);
        Map<String, Problem> problemsByCause = new LinkedHashMap<>();
        Stream.concat(status.explainLogOutage().map(Problem::new).stream(), streamDataflowProblems())
                .filter(problem -> !problems.contains(problem))
                .forEach(problem -> problemsByCause.putIfAbsent(
                        problem.description().replaceAll("(^| )\\d[\\d.:-]*", ""), problem));
        problems.addAll(problemsByCause.values());
        for (QueryProgress query : listQueryProgress()) {
            String subject = "query " + query.entry().query().name();
            query.findSuspension("%s is %s: ".formatted(subject, query.formatState()))
                    .ifPresent(problems::add);
            query.describeMissingResults().forEach(phrase -> problems.add(new Problem(subject + " " + phrase)));
        }
        return problems;
    }

    private Stream<Problem> streamDataflowProblems() {
        return catalog.dataflows().values().stream()
                .filter(dataflow -> !dataflow.isSideOutputPass())
                .map(dataflow -> DataflowProgress.of(dataflow, status))
                .flatMap(progress -> Stream.concat(
                        progress.findProblem().stream(),
                        progress.describeExcludedRecords().stream().map(Problem::new)));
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
                .addText("owner", row -> row.entry().owner())
                .addDecimal("estimated_cpu_percent", row -> row.getFigures().cpuPercent())
                .addInteger("state_bytes", row -> row.getFigures().stateBytes())
                .addDecimal("rows_per_second", row -> row.getFigures().rowsPerSecond())
                .addInteger("latency_millis", QueryProgress::computeLatencyMillis)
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
                .addInteger(
                        "speed_percent",
                        worker -> Math.round(100 * worker.performance().relativeSpeed()))
                .addInteger(
                        "busy_percent",
                        worker -> Math.round(100 * worker.performance().utilization()))
                .addText("detail", worker -> worker.performance().slowness())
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
                .addBoolean("silent", row -> StallDiagnosis.isSilent(row.partition()))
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
