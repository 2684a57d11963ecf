package io.bullpen.session.change;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.DataflowEntry;
import io.bullpen.catalog.QueryEntry;
import io.bullpen.catalog.StreamEntry;
import io.bullpen.data.QueryException;
import io.bullpen.data.SqlState;
import io.bullpen.plan.physical.StandingQuery;
import io.bullpen.session.lookup.CatalogLookup;
import io.bullpen.session.source.StreamTail;
import io.bullpen.sql.Statement;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * {@code ALTER QUERY ... RESUME}. A suspension discards the state, so the next version rebuilds it from the source and
 * commits its results from the time of the suspension.
 */
final class QueryResumption {
    private QueryResumption() {}

    static CompletableFuture<Catalog> resumeQuery(
            ChangeContext context, Statement.ResumeQuery statement, Function<StreamEntry, StreamTail> tails) {
        QueryEntry old = CatalogLookup.requireQuery(context.catalog(), statement.name());
        checkStatement(context, statement, old);
        StandingQuery query = old.query();
        QueryDraft draft = QueryDraft.copyOf(old, statement.options());
        long endNanos = Math.max(old.endNanos(), old.outputStartNanos());
        QueryPlacement placement = new QueryPlacement(
                context,
                List.of(QueryVersion.createSuccessor(old, draft, endNanos, old.withEnd(old.endNanos(), null))));
        if (statement.options().written().containsKey("start")) {
            return placement.startAtLatest(tails, CompletableFuture.allOf());
        }
        return placement.startFromMarks(CutTimes.findReplayStart(query, endNanos), start -> {
            if (!start.complete()) {
                throw new QueryException(
                        SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                        ("retention has removed records of topic \"%s\" that the state of query \"%s\" needs; to continue"
                                        + " after a gap, run ALTER QUERY \"%2$s\" RESUME WITH ('start' = 'latest')")
                                .formatted(query.plan().findStream().topic(), query.name()));
            }
        });
    }

    private static void checkStatement(ChangeContext context, Statement.ResumeQuery statement, QueryEntry old) {
        if (statement.options().startNanos() != null) {
            throw new QueryException(
                    SqlState.INVALID_PARAMETER_VALUE,
                    "RESUME takes only 'start' = 'latest'; omit 'start' to continue at the time of the suspension");
        }
        if (old.suspension() == null) {
            throw new QueryException(
                    SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                    "query \"%s\" is not suspended; SHOW QUERIES lists its state".formatted(statement.name()));
        }
        // The next version may run in another dataflow, whose writers could otherwise overtake these.
        DataflowEntry dataflow = CatalogLookup.getDataflow(context.catalog(), old);
        if (context.control().getStatus().findCommittedNanos(dataflow) < old.endNanos()) {
            throw new QueryException(
                    SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                    "query \"%s\" is still committing the results before its suspension; try again"
                            .formatted(statement.name()));
        }
    }
}
