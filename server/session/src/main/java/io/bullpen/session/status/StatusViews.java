package io.bullpen.session.status;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.DataflowEntry;
import io.bullpen.catalog.Generation;
import io.bullpen.catalog.QueryEntry;
import io.bullpen.cluster.control.ClusterStatus;
import io.bullpen.cluster.control.ClusterStatus.WorkerStatus;
import io.bullpen.data.SqlType;
import io.bullpen.dataflow.protocol.TaskMetric;
import io.bullpen.dataflow.protocol.TaskStatus;
import io.bullpen.dataflow.protocol.TaskStatus.CheckpointStatus;
import io.bullpen.dataflow.protocol.TaskStatus.PartitionStatus;
import io.bullpen.lifecycle.access.ReadAccess;
import io.bullpen.lifecycle.lookup.CatalogLookup;
import io.bullpen.plan.table.Definition;
import io.bullpen.plan.table.StreamTable;
import io.bullpen.plan.table.Table;
import io.bullpen.planner.Planner;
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
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The lists of {@code SHOW}, computed from one snapshot of the cluster. They omit what {@code access} does not permit. */
public record StatusViews(Catalog catalog, ReadAccess access, ClusterStatus status) {
    private static final Map<String, Function<StatusViews, ResultTable>> VIEWS = Map.ofEntries(
            defineView("tables", StatusViews::listTables),
            defineView("queries", StatusViews::listQueries),
            defineView("latency", views -> LatencyView.listLatencies(views.listQueryProgress(), views::canSeeCauses)),
            defineView("views", StatusViews::listViews),
            defineView("functions", StatusViews::listFunctions),
            defineView("workers", StatusViews::listWorkers),
            defineView("watermarks", StatusViews::listWatermarks),
            defineView("tasks", StatusViews::listTasks),
            defineView("history", views -> new AccessViews(views.access).listHistory()),
            defineView("users", views -> new AccessViews(views.access).listUsers()),
            defineView("roles", views -> new AccessViews(views.access).listRoles()),
            defineView("grants", views -> new AccessViews(views.access).listGrants()));

    private static final String HIDDEN_CAUSE = "only users who can read its tables see the cause";
    private static final String RELATION_PREFIX = "bullpen_";

    /** The lists as {@code SELECT} sees them, such as {@code bullpen_queries}. */
    public static final List<Table> RELATIONS = VIEWS.entrySet().stream()
            .<Table>map(view -> BoundedQuery.describeStoredRows(
                    RELATION_PREFIX + view.getKey(),
                    view.getValue()
                            .apply(new StatusViews(
                                    ReadAccess.ofAdministrator(Catalog.EMPTY), new ClusterStatus(List.of())))
                            .columns()))
            .sorted(Comparator.comparing(Table::name))
            .toList();

    public StatusViews(ReadAccess access, ClusterStatus status) {
        this(access.getCatalog(), access, status);
    }

    private static Map.Entry<String, Function<StatusViews, ResultTable>> defineView(
            String name, Function<StatusViews, ResultTable> rows) {
        return Map.entry(name, rows);
    }

    /** Returns the list that {@code SHOW} has under the lower-case {@code name}. */
    public Optional<ResultTable> findView(String name) {
        return Optional.ofNullable(VIEWS.get(name)).map(view -> view.apply(this));
    }

    /** Returns the list for the {@code name} of one of {@link #RELATIONS}. */
    public ResultTable readRelation(String name) {
        return findView(name.substring(RELATION_PREFIX.length())).orElseThrow();
    }

    private ResultTable listViews() {
        return new ResultTableBuilder<>(catalog.listDefinitions(Definition.View.class).stream()
                        .filter(view -> access.canDescribe(view.name()))
                        .toList())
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

    public ResultTable listTables() {
        List<QueryEntry> queries = CatalogLookup.listCurrentQueries(catalog);
        return new ResultTableBuilder<>(CatalogLookup.listTables(catalog).stream()
                        .filter(table -> access.canRead(table.name()))
                        .toList())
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
                .map(BottleneckDiagnosis::explainSlowness)
                .forEach(problems::add);
        Map<String, Problem> problemsByCause = new LinkedHashMap<>();
        Stream.concat(status.explainLogOutage().map(Problem::new).stream(), streamDataflowProblems())
                .filter(problem -> !problems.contains(problem))
                .forEach(problem -> problemsByCause.putIfAbsent(
                        problem.description().replaceAll("(^| )\\d[\\d.:-]*", ""), problem));
        problems.addAll(problemsByCause.values());
        for (QueryProgress query : listQueryProgress()) {
            String subject = "query " + query.entry().query().name();
            if (!canSeeCauses(query)) {
                if (!query.formatState().equals("running")) {
                    problems.add(new Problem("%s is %s; %s".formatted(subject, query.formatState(), HIDDEN_CAUSE)));
                }
                continue;
            }
            if (!query.isIsolated()) {
                query.findSuspension("%s is %s: ".formatted(subject, query.formatState()))
                        .ifPresent(problems::add);
            }
            query.describeMissingResults().forEach(phrase -> problems.add(new Problem(subject + " " + phrase)));
        }
        return problems;
    }

    /** Returns a problem for each dataflow whose queries run, but catch up or are far behind the clock. */
    public List<Problem> listDelays() {
        Map<Integer, List<QueryProgress>> queriesByDataflow = listQueryProgress().stream()
                .filter(query -> !query.entry().isSuspended())
                .collect(Collectors.groupingBy(query -> query.entry().dataflowId(), TreeMap::new, Collectors.toList()));
        List<Problem> problems = new ArrayList<>();
        for (List<QueryProgress> queries : queriesByDataflow.values()) {
            QueryProgress first = queries.getFirst();
            String subject = "query " + first.entry().query().name()
                    + (queries.size() == 1 ? " is" : " and %d more are".formatted(queries.size() - 1));
            if (first.isIsolated()) {
                problems.add(new Problem(subject + " "
                        + (canSeeCauses(first) ? first.describeIsolation() : "isolated; " + HIDDEN_CAUSE)));
            } else if (first.isCatchingUp()) {
                problems.add(new Problem("%s catching up; %s"
                        .formatted(subject, canSeeCauses(first) ? "it " + first.describeCatchUp() : HIDDEN_CAUSE)));
            } else if (first.progress().findProblem().isEmpty()) {
                first.progress()
                        .findDelayMillis(catalog)
                        .ifPresent(millis -> problems.add(new Problem(
                                "%s %d s behind the clock, beyond the allowed lateness; if the lag grows, add workers, and if there is none, check the producers' event times"
                                        .formatted(subject, millis / 1000))));
            }
        }
        return problems;
    }

    private Stream<Problem> streamDataflowProblems() {
        return catalog.dataflows().values().stream()
                .filter(dataflow -> !dataflow.isSideOutputPass() && access.canReadStreams(dataflow))
                .map(dataflow -> DataflowProgress.forUser(dataflow, status, access))
                .flatMap(progress -> Stream.concat(
                        progress.findProblem().stream(),
                        progress.describeExcludedRecords().stream().map(Problem::new)));
    }

    /** A cause can quote the source rows. */
    private boolean canSeeCauses(QueryProgress query) {
        return access.canReadTables(query.entry().query().plan())
                && access.canReadStreams(query.progress().dataflow());
    }

    private @Nullable String explainState(QueryProgress query) {
        String detail = query.explainState();
        return detail == null || canSeeCauses(query) ? detail : HIDDEN_CAUSE;
    }

    private List<QueryProgress> listQueryProgress() {
        Map<Integer, DataflowProgress> progressByDataflow = new HashMap<>();
        return CatalogLookup.listCurrentQueries(catalog).stream()
                .filter(entry -> access.canDescribe(entry.query().name()))
                .sorted(Comparator.comparing(entry -> entry.query().name()))
                .map(entry -> new QueryProgress(
                        catalog,
                        entry,
                        progressByDataflow.computeIfAbsent(
                                entry.dataflowId(),
                                _ -> DataflowProgress.forUser(
                                        CatalogLookup.getDataflow(catalog, entry), status, access))))
                .toList();
    }

    public int countQueries() {
        return listQueryProgress().size();
    }

    public ResultTable listQueries() {
        return new ResultTableBuilder<>(listQueryProgress())
                .addText("name", row -> row.entry().query().name())
                .addText("state", QueryProgress::formatState)
                .addText("strategy", row -> Planner.formatStrategy(CatalogLookup.getStrategy(catalog, row.entry())))
                .addText("topic", row -> row.entry().topic())
                .addInteger("dataflow", row -> row.entry().dataflowId())
                .addTime("start_time", row -> row.entry().query().startNanos())
                .addTime("committed_time", QueryProgress::getCommittedNanos)
                .addInteger(
                        "rows",
                        row -> row.progress().countRows(row.entry().query().id()))
                .addText("detail", this::explainState)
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
                .addText("zone", worker -> worker.zone().isEmpty() ? null : worker.zone())
                .build();
    }

    public ResultTable listWatermarks() {
        record Row(DataflowEntry dataflow, PartitionStatus partition, boolean blocking) {}
        List<Row> rows = new ArrayList<>();
        for (DataflowEntry dataflow : catalog.dataflows().values()) {
            DataflowProgress progress = DataflowProgress.of(dataflow, status);
            Set<PartitionStatus> blocking = Set.copyOf(progress.listBlockingPartitions());
            progress.listPartitions().stream()
                    .filter(partition -> access.canRead(partition.table()))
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
                .flatMap(worker -> worker.tasks().stream()
                        .filter(task -> isWriter(task) && isVisible(task))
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

    /** A task that has been replaced stays in the last heartbeat of a paused worker, and its successor's still calls it a standby. */
    private boolean isWriter(TaskStatus task) {
        DataflowEntry dataflow = catalog.dataflows().get(task.dataflowId());
        Generation generation = dataflow == null ? null : dataflow.generation();
        return generation == null
                ? task.standby() == null
                : generation.getWriterNumber(task.taskIndex()) == task.generation();
    }

    private boolean isVisible(TaskStatus task) {
        DataflowEntry dataflow = catalog.dataflows().get(task.dataflowId());
        return dataflow == null ? access.canReadAll() : access.canReadStreams(dataflow);
    }

    public static String formatConstant(Enum<?> constant) {
        return constant.name().toLowerCase(Locale.ROOT);
    }

    /** Formats {@code timeNanos}, or returns {@code infinityText} for {@code Long.MIN_VALUE}. */
    public static String formatTime(long timeNanos, String infinityText) {
        return timeNanos == Long.MIN_VALUE ? infinityText : ValueText.formatTimestamp(timeNanos);
    }
}
