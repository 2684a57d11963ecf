package io.bullpen.session;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.QueryEntry;
import io.bullpen.cluster.control.ClusterControl;
import io.bullpen.lifecycle.access.ReadAccess;
import io.bullpen.lifecycle.lookup.CatalogLookup;
import io.bullpen.lifecycle.source.StreamSampler;
import io.bullpen.plan.logical.LogicalPlan;
import io.bullpen.plan.table.StreamTable;
import io.bullpen.plan.table.Table;
import io.bullpen.session.status.StatisticsView;
import io.bullpen.session.value.ResultCursor;
import io.bullpen.session.value.ResultTable;
import io.bullpen.sql.Statement;
import io.bullpen.statistics.StreamSample;
import java.util.ArrayList;
import java.util.List;

/** {@code ANALYZE} and {@code EXPLAIN}. */
record PlanningCommands(ClusterControl control, StreamSampler sampler) {
    Execution prepareAnalyze(Statement.Analyze statement, ReadAccess access) {
        Catalog catalog = access.getCatalog();
        List<Table> tables = statement.table() == null
                ? CatalogLookup.listTables(catalog).stream()
                        .filter(table -> access.canRead(table.name()))
                        .toList()
                : List.of(CatalogLookup.requireTable(catalog, statement.table()));
        tables.forEach(table -> access.checkRead(table.name()));
        return new Execution(StatisticsView.describeSamples(List.of()).columns(), () -> {
            List<StreamSample> samples = new ArrayList<>();
            for (Table table : tables) {
                // The planner reads all rows of a reference table, so that needs no sample.
                if (table instanceof StreamTable) {
                    samples.add(StatementFutures.awaitResult(sampler.refreshSample(catalog.getStream(table.name()))));
                }
            }
            return toResult(StatisticsView.describeSamples(samples));
        });
    }

    Execution prepareExplain(Statement.Explain statement, ReadAccess access) {
        Catalog catalog = access.getCatalog();
        LogicalPlan plan = access.translateQuery(statement.query());
        access.checkTables(plan);
        return new Execution(QueryExplanation.COLUMNS, () -> {
            ensureSample(catalog, plan);
            return toResult(QueryExplanation.explainSelect(control, catalog, statement, plan, access.getUserName()));
        });
    }

    Execution prepareExplain(Statement.ExplainQuery statement, ReadAccess access) {
        Catalog catalog = access.getCatalog();
        access.checkRead(statement.name());
        QueryEntry entry = CatalogLookup.requireQuery(catalog, statement.name());
        access.checkTables(entry.query().plan());
        return new Execution(QueryExplanation.COLUMNS, () -> {
            ensureSample(catalog, entry.query().plan());
            return toResult(
                    statement.analyze()
                            ? QueryExplanation.analyzeQuery(
                                    control,
                                    catalog,
                                    entry,
                                    StatementFutures.awaitResult(control.profileQuery(
                                            CatalogLookup.getDataflow(catalog, entry),
                                            entry.query().id())))
                            : QueryExplanation.explainQuery(control, catalog, entry));
        });
    }

    private void ensureSample(Catalog catalog, LogicalPlan plan) throws InterruptedException {
        StatementFutures.awaitResult(sampler.ensureSamples(catalog, plan));
    }

    private static Result toResult(ResultTable table) {
        return new Result.Rows(ResultCursor.of(table.rows()));
    }
}
