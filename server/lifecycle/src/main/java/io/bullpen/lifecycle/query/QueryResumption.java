package io.bullpen.lifecycle.query;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.HistoryEntry.Action;
import io.bullpen.catalog.QueryEntry;
import io.bullpen.catalog.StreamEntry;
import io.bullpen.data.QueryException;
import io.bullpen.data.SqlState;
import io.bullpen.lifecycle.lookup.CatalogLookup;
import io.bullpen.lifecycle.source.StreamTail;
import io.bullpen.lifecycle.transaction.ChangeContext;
import io.bullpen.plan.physical.StandingQuery;
import io.bullpen.sql.Statement;
import io.bullpen.sql.Statement.ObjectKind;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** {@code ALTER QUERY ... RESUME}: adds a version with the definition of the suspended one. */
public final class QueryResumption {
    private QueryResumption() {}

    public static CompletableFuture<Catalog> resumeQuery(
            ChangeContext context, Statement.ResumeQuery statement, Function<StreamEntry, StreamTail> tails) {
        QueryEntry old = CatalogLookup.requireQuery(context.catalog(), statement.name());
        checkStatement(statement, old);
        StandingQuery query = old.query();
        QueryDraft draft = QueryDraft.copyOf(old, statement.options());
        QuerySuccession succession = new QuerySuccession(
                context.withHistory(Action.ALTER, ObjectKind.QUERY, query.name(), "resume"),
                old,
                draft,
                "to continue after a gap, run ALTER QUERY \"%s\" RESUME WITH ('start' = 'latest')"
                        .formatted(query.name()));
        FailedOutput output = new FailedOutput(context, old);
        return OutputTopics.restoreResultTopic(context, old)
                .thenComposeAsync(
                        _ -> statement.options().written().containsKey("start")
                                ? output.completeBefore(
                                        FailedOutput.Successor.GAP, () -> succession.continueWithoutState(tails))
                                : output.completeBefore(
                                        FailedOutput.Successor.SAME_DEFINITION, succession::continueWithState),
                        context.executor());
    }

    private static void checkStatement(Statement.ResumeQuery statement, QueryEntry old) {
        if (statement.options().startNanos() != null) {
            throw new QueryException(
                    SqlState.INVALID_PARAMETER_VALUE,
                    "RESUME takes only 'start' = 'latest'; omit 'start' to continue at the time of the suspension");
        }
        if (!old.isSuspended()) {
            throw new QueryException(
                    SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                    "query \"%s\" is not suspended; SHOW QUERIES lists its state".formatted(statement.name()));
        }
    }
}
