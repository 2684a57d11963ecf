package io.bullpen.session.change;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.QueryEntry;
import io.bullpen.catalog.StreamEntry;
import io.bullpen.plan.logical.LogicalPlan;
import io.bullpen.planner.PlanningContext;
import io.bullpen.session.lookup.CatalogLookup;
import io.bullpen.session.lookup.PlanningContexts;
import io.bullpen.session.source.StartPoints;
import io.bullpen.session.source.StreamSampler;
import io.bullpen.session.source.StreamTail;
import io.bullpen.sql.QueryTranslator;
import io.bullpen.sql.Statement;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;

/** {@code CREATE QUERY}: creates the result topic and starts the first version. */
final class QueryCreation {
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
        LogicalPlan plan =
                QueryTranslator.translateQuery(statement.query(), CatalogLookup.listTables(context.catalog()));
        return sampler.ensureSample(context.catalog(), plan.findStream().name())
                .thenComposeAsync(
                        _ -> {
                            PlanningContext planning =
                                    PlanningContexts.forNewQuery(context.control(), context.catalog(), plan);
                            QueryDraft draft = QueryDraft.planQuery(
                                    statement.name(), statement.query(), statement.options(), plan, planning);
                            return recordDraft(context, statement, draft, owner, tails);
                        },
                        context.executor());
    }

    private static CompletableFuture<Catalog> recordDraft(
            ChangeContext context,
            Statement.CreateQuery statement,
            QueryDraft draft,
            String owner,
            Function<StreamEntry, StreamTail> tails) {
        Optional<QueryEntry> existing = CatalogLookup.findQuery(context.catalog(), statement.name());
        if (existing.isPresent() && statement.orReplace()) {
            return QueryReplacement.replaceQuery(context, existing.get(), draft);
        }
        TableChanges.checkNameIsFree(context.catalog(), statement.name());
        QueryRemoval.checkHasEnded(context.catalog(), statement.name());
        String topic = context.namespace().getResultTopic(statement.name());
        QueryPlacement placement = new QueryPlacement(context, QueryVersion.createFirst(draft, topic, owner));
        Supplier<CompletableFuture<Void>> topicCreation = () -> OutputTopics.createResultTopic(context, draft);
        Long startNanos = draft.options().startNanos();
        return startNanos == null
                ? placement.startAtLatest(tails, topicCreation)
                : placement.startAtTime(startNanos, topicCreation, start -> reportSkippedRecords(context, start));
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
