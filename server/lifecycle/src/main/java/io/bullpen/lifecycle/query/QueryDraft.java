package io.bullpen.lifecycle.query;

import io.bullpen.catalog.Namespace;
import io.bullpen.catalog.QueryEntry;
import io.bullpen.formats.confluent.RegistryClient;
import io.bullpen.lifecycle.transaction.ChangeContext;
import io.bullpen.plan.logical.LogicalPlan;
import io.bullpen.plan.physical.StandingQuery;
import io.bullpen.plan.physical.Strategy;
import io.bullpen.plan.table.DataFormat;
import io.bullpen.planner.Partitioning;
import io.bullpen.planner.Planner;
import io.bullpen.planner.PlanningContext;
import io.bullpen.sql.QueryOptions;
import io.bullpen.sql.SqlText;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;

/** A translated query with the planner's decisions, before it has an ID, a dataflow and a start time. */
public record QueryDraft(
        String name,
        String sql,
        QueryOptions options,
        LogicalPlan plan,
        Partitioning partitioning,
        DataFormat format,
        int partitionCount,
        int schemaId) {

    public static QueryDraft planQuery(
            String name, SqlText sql, QueryOptions options, LogicalPlan plan, PlanningContext context) {
        return planOutput(name, sql, options, plan, context).chooseStrategy(context);
    }

    /** Validates a query and decides its result topic. Unless {@code options} force a strategy, it is provisional. */
    static QueryDraft planOutput(
            String name, SqlText sql, QueryOptions options, LogicalPlan plan, PlanningContext context) {
        Strategy provisional = plan.getTimeRequirements().mergesInputs() ? Strategy.KEY : Strategy.SINGLE;
        return new QueryDraft(
                name,
                sql.text(),
                options,
                plan,
                Planner.choosePartitioning(plan, Objects.requireNonNullElse(options.strategy(), provisional), context),
                Objects.requireNonNullElse(options.format(), plan.findStream().format()),
                Objects.requireNonNullElseGet(
                        options.partitionCount(), () -> Planner.choosePartitionCount(plan, context.statistics())),
                0);
    }

    /** Returns the draft of a successor of {@code old} with the same definition. */
    static QueryDraft copyOf(QueryEntry old, QueryOptions options) {
        StandingQuery query = old.query();
        return new QueryDraft(
                query.name(),
                old.sql(),
                options,
                query.plan(),
                new Partitioning(query.strategy(), query.placement()),
                query.format(),
                query.partitionCount(),
                query.schemaId());
    }

    /** Returns this draft with the forced strategy, or else the cheapest. */
    QueryDraft chooseStrategy(PlanningContext context) {
        return withPartitioning(Planner.choosePartitioning(plan, options.strategy(), context));
    }

    QueryDraft withPartitioning(Partitioning chosen) {
        return new QueryDraft(name, sql, options, plan, chosen, format, partitionCount, schemaId);
    }

    /**
     * Registers the schema of the results for {@code topic}, if the format has a registry, and returns this draft with its ID.
     * That cannot be undone, so the statement can no longer be canceled.
     */
    CompletableFuture<QueryDraft> registerSchema(ChangeContext context, String topic) {
        if (!format.usesRegistry()) {
            return CompletableFuture.completedFuture(this);
        }
        context.beginCommit();
        return context.queueEntry()
                .runWrite(() -> new RegistryClient(context.log().getRegistryTransport(), plan.findStream(), format)
                        .registerResultSchema(topic, name, plan.columns()))
                .thenApply(id -> new QueryDraft(name, sql, options, plan, partitioning, format, partitionCount, id));
    }

    QueryDraft withPartitionCount(int count) {
        return new QueryDraft(name, sql, options, plan, partitioning, format, count, schemaId);
    }

    /** Returns the result topic of a new query. */
    String getTopic(Namespace namespace) {
        return Objects.requireNonNullElse(options.findTopic(), namespace.getResultTopic(name));
    }

    public StandingQuery toQuery(int id, long startNanos) {
        return new StandingQuery(id, name, plan, startNanos, partitioning.strategy(), format, partitionCount)
                .withPlacement(partitioning.placement())
                .withSchemaId(schemaId);
    }

    /** Returns this draft with the format and the partitions of the topic that {@code query} writes. */
    QueryDraft withOutputOf(StandingQuery query) {
        return new QueryDraft(name, sql, options, plan, partitioning, query.format(), query.partitionCount(), schemaId);
    }

    /** Returns true if it sets {@code 'partitioning'} to another value than {@code old} has. */
    boolean changesPartitioningOption(QueryEntry old) {
        String written = options.written().get("partitioning");
        return written != null && !written.equalsIgnoreCase(old.options().get("partitioning"));
    }
}
