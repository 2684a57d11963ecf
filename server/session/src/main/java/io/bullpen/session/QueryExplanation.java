package io.bullpen.session;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.QueryEntry;
import io.bullpen.catalog.QueryGroup;
import io.bullpen.cluster.control.ClusterControl;
import io.bullpen.data.Column;
import io.bullpen.dataflow.graph.OperatorProfile;
import io.bullpen.dataflow.protocol.TaskMetric;
import io.bullpen.lifecycle.access.QueryAdmission;
import io.bullpen.lifecycle.lookup.CatalogLookup;
import io.bullpen.lifecycle.lookup.GroupChooser;
import io.bullpen.lifecycle.lookup.PlanningContexts;
import io.bullpen.lifecycle.query.QueryDraft;
import io.bullpen.plan.logical.LogicalPlan;
import io.bullpen.planner.Planner;
import io.bullpen.planner.PlanningContext;
import io.bullpen.session.status.DataflowProgress;
import io.bullpen.session.status.StatusViews;
import io.bullpen.session.value.ResultTable;
import io.bullpen.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Collectors;

/** {@code EXPLAIN}: the planner's text, one row per line. */
final class QueryExplanation {
    private static final String COLUMN_NAME = "QUERY PLAN";
    private static final String UNNAMED_QUERY = "unnamed";

    static final List<Column> COLUMNS =
            ResultTable.ofLines(COLUMN_NAME, List.of()).columns();

    private QueryExplanation() {}

    /** Explains the plan that {@code CREATE QUERY} would choose now. */
    static ResultTable explainSelect(
            ClusterControl control, Catalog catalog, Statement.Explain statement, LogicalPlan plan, String user) {
        QueryGroup group = GroupChooser.DEFAULT.chooseGroup(
                catalog, plan, control.getStatus().countActiveThreads());
        PlanningContext context = PlanningContexts.forNewQuery(control, catalog, plan, group);
        QueryDraft draft = QueryDraft.planQuery(UNNAMED_QUERY, statement.query(), statement.options(), plan, context);
        long startNanos = Objects.requireNonNullElse(statement.options().startNanos(), Long.MIN_VALUE);
        return ResultTable.ofLines(
                COLUMN_NAME,
                addFigures(
                        Planner.explainQuery(draft.toQuery(catalog.nextId(), startNanos), context, Map.of()),
                        new QueryAdmission(control, catalog, user)
                                .describeQuery(plan, statement.options().limits())));
    }

    static ResultTable explainQuery(ClusterControl control, Catalog catalog, QueryEntry entry) {
        return ResultTable.ofLines(COLUMN_NAME, explainPlan(control, catalog, entry, List.of()));
    }

    /** Explains {@code entry} with the counters of its operators, of which {@code profiles} has one map per task that answered. */
    static ResultTable analyzeQuery(
            ClusterControl control, Catalog catalog, QueryEntry entry, List<Map<String, OperatorProfile>> profiles) {
        List<String> lines = new ArrayList<>(explainPlan(control, catalog, entry, profiles));
        lines.add("Profiled shards: " + profiles.size());
        lines.addAll(describeProgress(
                catalog, entry, DataflowProgress.of(CatalogLookup.getDataflow(catalog, entry), control.getStatus())));
        return ResultTable.ofLines(COLUMN_NAME, lines);
    }

    private static List<String> explainPlan(
            ClusterControl control, Catalog catalog, QueryEntry entry, List<Map<String, OperatorProfile>> profiles) {
        Map<String, String> actualsByNodeId = profiles.stream()
                .flatMap(task -> task.entrySet().stream())
                .collect(Collectors.groupingBy(
                        Map.Entry::getKey,
                        Collectors.mapping(
                                Map.Entry::getValue,
                                Collectors.collectingAndThen(Collectors.toList(), QueryExplanation::formatProfiles))));
        return addFigures(
                Planner.explainQuery(
                        entry.query(), PlanningContexts.forRecordedQuery(control, catalog, entry), actualsByNodeId),
                new QueryAdmission(control, catalog, entry.owner())
                        .describeQuery(entry.query().plan(), entry.limits()));
    }

    /** Returns the lines of {@code planText}, with the expected {@code figures} after the strategy. */
    private static List<String> addFigures(String planText, Optional<String> figures) {
        List<String> lines = new ArrayList<>(planText.lines().toList());
        lines.add(1, "Expected: " + figures.orElse("unknown, because a stream has too few records to show its rate"));
        return lines;
    }

    private static String formatProfiles(List<OperatorProfile> tasks) {
        LongSummaryStatistics rows =
                tasks.stream().mapToLong(OperatorProfile::rowCount).summaryStatistics();
        long retainedBytes =
                tasks.stream().mapToLong(OperatorProfile::retainedBytes).sum();
        return String.format(
                        Locale.ROOT,
                        "actual: rows=%d skew=%.2f",
                        rows.getSum(),
                        rows.getSum() == 0 ? 1 : (double) rows.getMax() / rows.getAverage())
                + (retainedBytes == 0 ? "" : " retained_bytes=" + retainedBytes);
    }

    private static List<String> describeProgress(Catalog catalog, QueryEntry entry, DataflowProgress progress) {
        List<String> lines = new ArrayList<>();
        lines.add("Actual: state=%s rows=%d committed_time=%s"
                .formatted(
                        StatusViews.formatConstant(progress.getState()),
                        progress.countRows(entry.query().id()),
                        StatusViews.formatTime(progress.getCommittedNanos(), "none")));
        lines.add("Dataflow %d: queries=%d tasks=%d"
                .formatted(
                        entry.dataflowId(),
                        catalog.listQueries(entry.dataflowId()).size(),
                        progress.tasks().size()));
        for (TaskMetric metric : TaskMetric.values()) {
            LongSummaryStatistics values = progress.tasks().stream()
                    .mapToLong(task -> task.metrics().getOrDefault(metric, 0L))
                    .summaryStatistics();
            if (values.getSum() != 0) {
                lines.add("  %s: total=%d task_max=%d"
                        .formatted(StatusViews.formatConstant(metric), values.getSum(), values.getMax()));
            }
        }
        return lines;
    }
}
