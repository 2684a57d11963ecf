package io.bullpen.session.status;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.QueryEntry;
import io.bullpen.cluster.coordinator.ClusterStatus;
import io.bullpen.dataflow.task.TaskMetric;
import io.bullpen.plan.physical.PlanChoices;
import io.bullpen.plan.physical.StandingQuery;
import io.bullpen.planner.Planner;
import io.bullpen.session.change.QueryDraft;
import io.bullpen.session.lookup.CatalogLookup;
import io.bullpen.session.value.ResultTable;
import io.bullpen.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Objects;

/** {@code EXPLAIN}: the planner's text, one row per line. */
public final class QueryExplanation {
    private static final String COLUMN_NAME = "QUERY PLAN";
    private static final String UNNAMED_QUERY = "unnamed";

    private QueryExplanation() {}

    /** Explains the plan that {@code CREATE QUERY} would choose now. */
    public static ResultTable explainSelect(Catalog catalog, Statement.Explain statement) {
        QueryDraft draft = QueryDraft.planQuery(catalog, UNNAMED_QUERY, statement.query(), statement.options());
        long startNanos = Objects.requireNonNullElse(statement.options().startNanos(), Long.MIN_VALUE);
        return ResultTable.ofLines(COLUMN_NAME, explainPlan(catalog, draft.toQuery(catalog.nextId(), startNanos)));
    }

    public static ResultTable explainQuery(Catalog catalog, ClusterStatus status, Statement.ExplainQuery statement) {
        QueryEntry entry = CatalogLookup.requireQuery(catalog, statement.name());
        List<String> lines = new ArrayList<>(explainPlan(catalog, entry.query()));
        if (statement.analyze()) {
            lines.addAll(describeProgress(
                    catalog, entry, DataflowProgress.of(CatalogLookup.getDataflow(catalog, entry), status)));
        }
        return ResultTable.ofLines(COLUMN_NAME, lines);
    }

    private static List<String> explainPlan(Catalog catalog, StandingQuery query) {
        QueryEntry entry = catalog.queries().get(query.id());
        PlanChoices choices = catalog.dataflows().values().stream()
                .filter(dataflow -> entry != null
                        ? dataflow.id() == entry.dataflowId()
                        : dataflow.primary()
                                && dataflow.table()
                                        .equals(query.plan().findStream().name()))
                .map(dataflow -> catalog.getPlan(dataflow.id()).getLatest().choices())
                .findFirst()
                .orElse(PlanChoices.NONE);
        return Planner.explainQuery(query, CatalogLookup.listQueriesOnSameStream(catalog, query.plan()), choices)
                .lines()
                .toList();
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
