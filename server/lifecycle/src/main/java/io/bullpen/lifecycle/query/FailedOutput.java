package io.bullpen.lifecycle.query;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.DataflowEntry;
import io.bullpen.catalog.QueryEntry;
import io.bullpen.catalog.QueryFailure;
import io.bullpen.catalog.QueryLineage;
import io.bullpen.catalog.QueryState;
import io.bullpen.catalog.QueryState.Event;
import io.bullpen.cluster.control.SystemTopics;
import io.bullpen.data.QueryException;
import io.bullpen.data.SqlState;
import io.bullpen.environment.Scope;
import io.bullpen.lifecycle.lookup.CatalogLookup;
import io.bullpen.lifecycle.transaction.CatalogChangedException;
import io.bullpen.lifecycle.transaction.ChangeContext;
import io.bullpen.lifecycle.transaction.Dataflows;
import io.bullpen.sql.QueryOptions;
import io.bullpen.sql.ValueText;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Completes the output of a failed query before its definition ends. The failure has stopped each result partition at
 * another time, so one more version of that definition writes all of them up to the latest.
 *
 * @param current the newest definition of the query
 */
record FailedOutput(ChangeContext context, QueryEntry current) {
    /** What a statement puts after the output. */
    enum Successor {
        /** The current definition with its state, which writes the missing rows of that definition itself. */
        SAME_DEFINITION,
        OTHER_DEFINITION,
        /** A version with empty state. The user has asked for a gap, so only this can follow an output that remains partial. */
        GAP,
        NONE
    }

    /** The output that {@code definition} had, up to {@code endNanos}, before the failure. */
    private record Remainder(QueryEntry definition, long endNanos) {}

    private String formatGapRemedy() {
        return "continue after a gap, with 'state' = 'empty' in a replacement or with ALTER QUERY \"%s\" RESUME WITH ('start' = 'latest')"
                .formatted(current.query().name());
    }

    /** Runs {@code statement} once no rows are left to be scheduled. After adding a version, it restarts the statement. */
    CompletableFuture<Catalog> completeBefore(Successor successor, Supplier<CompletableFuture<Catalog>> statement) {
        QueryEntry writer = QueryLineage.of(context.catalog(), current).getLastWriter();
        long endNanos = context.catalog().findEarliestEndNanos(current.topic());
        if (writer.endNanos() >= endNanos) {
            if (successor == Successor.GAP || successor == Successor.NONE) {
                checkCompleted(writer, endNanos);
            }
            return statement.get();
        }
        QueryFailure failure = context.catalog().findFailure(current.topic()).orElseThrow();
        Remainder remainder = findRemainder(failure, writer);
        boolean continues = successor == Successor.SAME_DEFINITION || successor == Successor.OTHER_DEFINITION;
        if ((successor == Successor.SAME_DEFINITION && remainder.definition().equals(current))
                || (failure.topicDeleted() && !continues)) {
            return statement.get();
        }
        boolean required =
                continues || (successor == Successor.NONE && awaitsCompletion(writer) && !wasAccepted(failure));
        return CompletableFuture.allOf()
                .thenCompose(_ -> {
                    if (isFailedCompletion(failure)
                            && !failure.reported()
                            && !context.control().isDryRun()) {
                        return reportFailure(failure, required);
                    }
                    return addVersion(remainder.definition(), Math.min(endNanos, remainder.endNanos()), continues);
                })
                .<Catalog>thenApply(_ -> {
                    throw new CatalogChangedException();
                })
                .exceptionallyComposeAsync(
                        problem -> {
                            if (required || !isPermanent(problem)) {
                                return CompletableFuture.failedFuture(problem);
                            }
                            context.notices()
                                    .accept(
                                            "the results of query \"%s\" from its failure until %s cannot be completed, so some partitions lack them"
                                                    .formatted(
                                                            current.query().name(),
                                                            ValueText.formatTimestamp(endNanos)));
                            return statement.get();
                        },
                        context.executor());
    }

    /** Takes the next step towards the complete output of a query that had been dropped before {@code failure}. */
    CompletableFuture<Catalog> completeDrop(QueryFailure failure) {
        QueryLineage lineage = QueryLineage.of(context.catalog(), current);
        QueryEntry writer = lineage.getLastWriter();
        Dataflows.checkHealthy(CatalogLookup.getDataflow(context.catalog(), writer));
        new StoppedWriters(context, lineage).checkOutputCommitted();
        if (writer.endNanos() >= failure.computeEndNanos()) {
            return context.recordChanges(List.of(failure.markReported()));
        }
        Remainder remainder = findRemainder(failure, writer);
        return addVersion(
                remainder.definition(),
                Math.min(failure.computeEndNanos(), remainder.endNanos()),
                /* savesState= */ remainder.endNanos() < failure.computeEndNanos());
    }

    /** Fails until {@code writer} has committed the missing rows, because it may still fail to. A session then repeats the statement. */
    private void checkCompleted(QueryEntry writer, long endNanos) {
        DataflowEntry dataflow = CatalogLookup.getDataflow(context.catalog(), writer);
        if (writer.outputStartNanos() < endNanos
                && awaitsCompletion(writer)
                && !context.control().isDryRun()
                && context.control().getStatus().findPublishedNanos(dataflow) < endNanos) {
            throw StoppedWriters.refuseStatement(writer);
        }
    }

    /** A dataflow that has stopped for good writes nothing more, and dropping its queries is one of the remedies. */
    private boolean awaitsCompletion(QueryEntry writer) {
        return context.catalog()
                        .findFailure(writer.topic())
                        .filter(failure -> !failure.topicDeleted() && failure.hasPartialResults())
                        .isPresent()
                && CatalogLookup.getDataflow(context.catalog(), writer).error() == null;
    }

    /** Returns true if the user has accepted a gap for the same cause. Otherwise a lasting cause would prevent any drop. */
    private boolean wasAccepted(QueryFailure failure) {
        return context.catalog().failures().stream()
                .anyMatch(earlier -> earlier.topic().equals(failure.topic())
                        && earlier.reason().equals(failure.reason())
                        && isFailedCompletion(earlier)
                        && !earlier.reported()
                        && earlier.computeEndNanos() <= current.getResetNanos());
    }

    /** Returns a failed future. If that {@code failsStatement}, the next statement makes another attempt. */
    private CompletableFuture<Catalog> reportFailure(QueryFailure failure, boolean failsStatement) {
        return context.recordChanges(failsStatement ? List.of(failure.markReported()) : List.of())
                .thenApply(_ -> {
                    throw new QueryException(
                            SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                            "query \"%s\" cannot write its last results, because %s; correct that and repeat the statement, or %s"
                                    .formatted(current.query().name(), failure.reason(), formatGapRemedy()));
                });
    }

    /** Replacements can have taken effect in some partitions, so that several definitions have rows to write in turn. */
    private Remainder findRemainder(QueryFailure failure, QueryEntry writer) {
        if (writer.endNanos() < failure.plannedEndNanos()) {
            return new Remainder(writer, failure.plannedEndNanos());
        }
        return failure.findIntermediateEnd(writer.endNanos())
                .flatMap(end -> Optional.ofNullable(context.catalog().queries().get(end.getKey()))
                        .map(definition -> new Remainder(definition, end.getValue())))
                .orElseGet(() -> new Remainder(current, QueryEntry.NO_END));
    }

    private CompletableFuture<Catalog> addVersion(QueryEntry definition, long endNanos, boolean savesState) {
        QuerySuccession succession = new QuerySuccession(
                context,
                definition,
                QueryDraft.copyOf(definition, QueryOptions.DEFAULT),
                formatGapRemedy(),
                version -> version.applyEvent(
                                definition.getState() instanceof QueryState.Suspended(String reason)
                                        ? new Event.Interrupt(endNanos, reason)
                                        : new Event.End(endNanos))
                        .withStateSavedAtEnd(savesState));
        CompletableFuture<Void> stateTopic = savesState
                ? SystemTopics.createCheckpointTopic(
                        context.log(), context.namespace(), context.catalog().nextId())
                : CompletableFuture.allOf();
        return stateTopic.thenComposeAsync(_ -> succession.continueWithState(), context.executor());
    }

    /** Returns true if the failed version was to end within the partial output of an earlier failure. */
    private boolean isFailedCompletion(QueryFailure failure) {
        return context.catalog().failures().stream()
                .anyMatch(earlier -> earlier.topic().equals(failure.topic())
                        && earlier.lastVersionId() < failure.lastVersionId()
                        && earlier.computeEndNanos() >= failure.plannedEndNanos());
    }

    static boolean isPermanent(Throwable problem) {
        return Scope.unwrapFailure(problem) instanceof QueryException error
                && error.getState() == SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE;
    }
}
