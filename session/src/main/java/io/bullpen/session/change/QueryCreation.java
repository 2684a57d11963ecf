package io.bullpen.session.change;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.QueryEntry;
import io.bullpen.catalog.StreamEntry;
import io.bullpen.data.QueryException;
import io.bullpen.data.SqlState;
import io.bullpen.plan.logical.LogicalPlan;
import io.bullpen.planner.PlanningContext;
import io.bullpen.session.lookup.CatalogLookup;
import io.bullpen.session.lookup.PlanningContexts;
import io.bullpen.session.read.CommittedRows;
import io.bullpen.session.source.StartPoints;
import io.bullpen.session.source.StreamSampler;
import io.bullpen.session.source.StreamTail;
import io.bullpen.sql.QueryTranslator;
import io.bullpen.sql.SqlText;
import io.bullpen.sql.Statement;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** {@code CREATE QUERY}: creates the result topic and starts the first version. */
final class QueryCreation {
    /** A planned query, whose result topic exists once {@code topicCreation} completes. */
    private record PendingQuery(QueryDraft draft, CompletableFuture<Void> topicCreation) {}

    private QueryCreation() {}

    static CompletableFuture<Catalog> createQuery(
            ChangeContext context,
            Statement.CreateQuery statement,
            String owner,
            StreamSampler sampler,
            Function<StreamEntry, StreamTail> tails) {
        Optional<QueryEntry> existing = CatalogLookup.findQuery(context.catalog(), statement.name());
        if (existing.isPresent() && statement.ifNotExists()) {
            return context.skipStatement("query \"%s\" already exists".formatted(statement.name()));
        }
        if (existing.isPresent() && statement.orReplace()) {
            return planQuery(context, statement, sampler, _ -> CompletableFuture.allOf())
                    .thenCompose(query -> QueryReplacement.replaceQuery(context, existing.get(), query.draft()));
        }
        TableChanges.checkNameIsFree(context.catalog(), statement.name());
        QueryRemoval.checkHasEnded(context.catalog(), statement.name());
        return planQuery(context, statement, sampler, OutputTopics.prepareResultTopic(context, statement.name()))
                .thenCompose(query -> startFirstVersion(context, query, owner, tails));
    }

    /** Compares the strategies while {@code topicCreation} runs, because those are the two slow steps. */
    private static CompletableFuture<PendingQuery> planQuery(
            ChangeContext context,
            Statement.CreateQuery statement,
            StreamSampler sampler,
            Function<QueryDraft, CompletableFuture<Void>> topicCreation) {
        LogicalPlan plan = translateQuery(statement.query(), context.catalog());
        return sampler.ensureSample(context.catalog(), plan.findStream().name())
                .thenApplyAsync(
                        _ -> {
                            PlanningContext planning =
                                    PlanningContexts.forNewQuery(context.control(), context.catalog(), plan);
                            QueryDraft provisional = QueryDraft.planOutput(
                                    statement.name(), statement.query(), statement.options(), plan, planning);
                            CompletableFuture<Void> topic = topicCreation.apply(provisional);
                            return new PendingQuery(provisional.chooseStrategy(planning), topic);
                        },
                        context.executor());
    }

    private static LogicalPlan translateQuery(SqlText query, Catalog catalog) {
        try {
            return QueryTranslator.translateQuery(query, CatalogLookup.listTables(catalog));
        } catch (QueryException error) {
            if (error.getState() == SqlState.UNDEFINED_TABLE) {
                // If the name is that of a query, this fails with the reason why its results cannot be read.
                var _ = QueryTranslator.translateQuery(query, CommittedRows.listRelations(catalog));
            }
            throw error;
        }
    }

    private static CompletableFuture<Catalog> startFirstVersion(
            ChangeContext context, PendingQuery query, String owner, Function<StreamEntry, StreamTail> tails) {
        QueryDraft draft = query.draft();
        String topic = context.namespace().getResultTopic(draft.name());
        QueryPlacement placement = new QueryPlacement(context, QueryVersion.createFirst(draft, topic, owner));
        Long startNanos = draft.options().startNanos();
        return startNanos == null
                ? placement.startAtLatest(tails, query.topicCreation())
                : query.topicCreation()
                        .thenCompose(
                                _ -> placement.startAtTime(startNanos, start -> reportSkippedRecords(context, start)));
    }

    private static void reportSkippedRecords(ChangeContext context, StartPoints start) {
        if (start.skippedCount() > 0) {
            context.notices()
                    .accept(("the query skips the %d oldest offsets, because retention has removed the records"
                                    + " that decide whether they are late")
                            .formatted(start.skippedCount()));
        }
    }
}
