package io.bullpen.session.change;

import io.bullpen.catalog.Catalog;
import io.bullpen.plan.logical.LogicalPlan;
import io.bullpen.plan.physical.StandingQuery;
import io.bullpen.plan.physical.Strategy;
import io.bullpen.plan.table.DataFormat;
import io.bullpen.planner.Planner;
import io.bullpen.session.lookup.CatalogLookup;
import io.bullpen.sql.QueryOptions;
import io.bullpen.sql.QueryTranslator;
import io.bullpen.sql.SqlText;
import java.util.Objects;

/** A translated query with the planner's decisions, before it has an ID, a dataflow and a start time. */
public record QueryDraft(
        String name,
        String sql,
        QueryOptions options,
        LogicalPlan plan,
        Strategy strategy,
        DataFormat format,
        int partitionCount) {

    public static QueryDraft planQuery(Catalog catalog, String name, SqlText sql, QueryOptions options) {
        LogicalPlan plan = QueryTranslator.translateQuery(sql, CatalogLookup.listTables(catalog));
        return new QueryDraft(
                name,
                sql.text(),
                options,
                plan,
                Planner.chooseStrategy(plan, options.strategy(), CatalogLookup.listQueriesOnSameStream(catalog, plan)),
                Objects.requireNonNullElse(options.format(), plan.findStream().format()),
                Objects.requireNonNullElseGet(options.partitionCount(), () -> Planner.choosePartitionCount(plan)));
    }

    public StandingQuery toQuery(int id, long startNanos) {
        return new StandingQuery(id, name, plan, startNanos, strategy, format, partitionCount);
    }

    /** Returns this draft with the format and the partitions of the topic that {@code query} writes. */
    QueryDraft withOutputOf(StandingQuery query) {
        return new QueryDraft(name, sql, options, plan, strategy, query.format(), query.partitionCount());
    }
}
