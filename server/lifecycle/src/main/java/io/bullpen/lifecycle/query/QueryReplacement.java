package io.bullpen.lifecycle.query;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.CutTimes;
import io.bullpen.catalog.DataflowInput;
import io.bullpen.catalog.HistoryEntry.Action;
import io.bullpen.catalog.QueryEntry;
import io.bullpen.catalog.QueryLineage;
import io.bullpen.catalog.StreamEntry;
import io.bullpen.data.QueryException;
import io.bullpen.data.SqlState;
import io.bullpen.lifecycle.index.IndexDependents;
import io.bullpen.lifecycle.lookup.CatalogLookup;
import io.bullpen.lifecycle.source.StreamTail;
import io.bullpen.lifecycle.transaction.ChangeContext;
import io.bullpen.lifecycle.transaction.Dataflows;
import io.bullpen.plan.logical.ChangesNode;
import io.bullpen.plan.logical.LogicalPlan;
import io.bullpen.plan.logical.ResultTiming;
import io.bullpen.sql.Statement.ObjectKind;
import io.bullpen.sql.ValueText;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** {@code CREATE OR REPLACE QUERY}: a changed plan becomes a new version, which continues on the same topic. */
final class QueryReplacement {
    private QueryReplacement() {}

    static CompletableFuture<Catalog> replaceQuery(
            ChangeContext context, QueryEntry old, QueryDraft draft, Function<StreamEntry, StreamTail> tails) {
        checkCompatible(old, draft);
        IndexDependents.checkReplacement(context.catalog(), old, draft.plan());
        QueryEntry writer = QueryLineage.of(context.catalog(), old).getLastWriter();
        // A definition that has yet to take the output is skipped, unless its statement has accepted other delays.
        if (writer.getResetNanos() == old.getResetNanos()) {
            checkDelays(writer, draft);
        }
        ChangeContext recording = context.withHistory(Action.REPLACE, ObjectKind.QUERY, draft.name(), draft.sql());
        boolean discardsState = draft.options().discardsState();
        if (discardsState && !writer.hasRecordedEnd()) {
            checkResetDelays(writer.query().plan(), draft.plan());
        }
        if (!discardsState
                && !old.isSuspended()
                && draft.plan().equals(old.query().plan())
                && !draft.changesPartitioningOption(old)) {
            return keepVersion(recording, old, draft);
        }
        QuerySuccession succession = new QuerySuccession(
                recording, old, draft, "to start the new definition with empty state, add WITH ('state' = 'empty')");
        FailedOutput output = new FailedOutput(context, old);
        CompletableFuture<Void> topic =
                old.isSuspended() ? OutputTopics.restoreResultTopic(context, old) : CompletableFuture.allOf();
        return topic.thenComposeAsync(
                        _ -> discardsState
                                ? output.completeBefore(
                                        FailedOutput.Successor.GAP, () -> succession.continueWithoutState(tails))
                                : output.completeBefore(
                                        old.query().plan().equals(draft.plan())
                                                ? FailedOutput.Successor.SAME_DEFINITION
                                                : FailedOutput.Successor.OTHER_DEFINITION,
                                        succession::continueWithState),
                        context.executor())
                .thenApply(catalog -> {
                    context.notices()
                            .accept("the new definition of \"%s\" applies %s"
                                    .formatted(
                                            draft.name(),
                                            describeSwitch(CatalogLookup.requireQuery(catalog, draft.name()))));
                    return catalog;
                });
    }

    /** Records only the text and the limits, which change no result. */
    private static CompletableFuture<Catalog> keepVersion(ChangeContext context, QueryEntry old, QueryDraft draft) {
        Dataflows.checkHealthy(CatalogLookup.getDataflow(context.catalog(), old));
        QueryEntry updated = old.withDefinition(
                draft.sql(),
                QueryVersion.inheritOptions(old, draft.options()),
                draft.options().overrideLimits(old.limits()));
        return updated.equals(old)
                ? context.skipStatement("query \"%s\" is unchanged".formatted(draft.name()))
                : context.recordChanges(List.of(updated));
    }

    private static String describeSwitch(QueryEntry entry) {
        if (!entry.hasOutput()) {
            return "once it has rebuilt its state; the old one continues until then, and SHOW QUERIES lists the progress";
        }
        return entry.outputStartNanos() == Long.MIN_VALUE
                ? "from the beginning"
                : "from event time " + ValueText.formatTimestamp(entry.outputStartNanos());
    }

    private static void checkCompatible(QueryEntry old, QueryDraft draft) {
        checkUnchanged("streams", formatStreams(old.query().plan()), formatStreams(draft.plan()));
        checkChanges(old.query().plan(), draft);
        checkDelays(old, draft);
        checkUnchanged("'topic'", old.topic(), draft.options().findTopic());
        checkUnchanged("'format'", old.query().format(), draft.options().format());
        checkUnchanged(
                "'partitions'", old.query().partitionCount(), draft.options().partitionCount());
        checkUnchanged(
                "'start'",
                old.options().getOrDefault("start", "latest"),
                draft.options().written().get("start"));
        checkUnchanged(
                "'retention'",
                old.options().getOrDefault("retention", "the default"),
                draft.options().written().get("retention"));
    }

    /** A consumer of a changing result holds its last snapshot, which no other definition continues. */
    private static void checkChanges(LogicalPlan oldPlan, QueryDraft draft) {
        if ((!oldPlan.equals(draft.plan()) || draft.options().discardsState())
                && (ChangesNode.findIn(oldPlan).isPresent()
                        || ChangesNode.findIn(draft.plan()).isPresent())) {
            throw new QueryException(
                    SqlState.FEATURE_NOT_SUPPORTED,
                    "a replacement cannot add or remove EMIT CHANGES, change a SELECT that has it or discard its state, because consumers would keep"
                            + " rows of the old definition; create the new definition under another name");
        }
    }

    private static void checkDelays(QueryEntry old, QueryDraft draft) {
        if (draft.options().discardsState()) {
            return;
        }
        LogicalPlan oldPlan = old.query().plan();
        if (!CutTimes.haveEqualDelays(oldPlan, draft.plan())) {
            throw refuseChange("join delay", formatDelays(oldPlan), formatDelays(draft.plan()));
        }
        if (!CutTimes.haveEqualSessionGaps(oldPlan, draft.plan())) {
            throw refuseChange("session gap", formatSessionGaps(oldPlan), formatSessionGaps(draft.plan()));
        }
        if (!CutTimes.haveEqualSessions(oldPlan, draft.plan())) {
            throw new QueryException(
                    SqlState.FEATURE_NOT_SUPPORTED,
                    "a replacement of a query cannot change the joins, the keys or the filters of its sessions, or an aggregate"
                            + " argument or key whose error would remove a row from them, because open sessions would be"
                            + " omitted or repeated; add WITH ('state' = 'empty') to accept that");
        }
        if (CutTimes.haveAmbiguousBranches(oldPlan, draft.plan())) {
            throw new QueryException(
                    SqlState.FEATURE_NOT_SUPPORTED,
                    "a replacement cannot both add or remove a branch and change another if their join delays or sessions differ;"
                            + " make the second change after the first has applied");
        }
        if (CutTimes.mayExchangeDelays(oldPlan, draft.plan()) || CutTimes.mayExchangeSessions(oldPlan, draft.plan())) {
            throw refuseExchange();
        }
    }

    private static void checkResetDelays(LogicalPlan oldPlan, LogicalPlan newPlan) {
        if (CutTimes.repeatsLeftRows(oldPlan, newPlan)) {
            throw new QueryException(
                    SqlState.FEATURE_NOT_SUPPORTED,
                    ("a replacement with windows or different join delays cannot lengthen the delay from %s to %s, because"
                                    + " rows would be repeated; create the new definition under another name")
                            .formatted(formatDelays(oldPlan), formatDelays(newPlan)));
        }
        if (CutTimes.lengthensDelay(/* oldPlan= */ newPlan, /* newPlan= */ oldPlan)) {
            throw new QueryException(
                    SqlState.FEATURE_NOT_SUPPORTED,
                    ("a replacement cannot shorten the join delay from %s to %s, because the waiting left rows would be omitted;"
                                    + " create the new definition under another name")
                            .formatted(formatDelays(oldPlan), formatDelays(newPlan)));
        }
        if (!CutTimes.lengthensDelay(oldPlan, newPlan) && CutTimes.mayExchangeDelays(oldPlan, newPlan)) {
            throw refuseExchange();
        }
    }

    private static QueryException refuseExchange() {
        return new QueryException(
                SqlState.FEATURE_NOT_SUPPORTED,
                "a replacement cannot change several branches with different join delays or sessions in the rows or values that"
                        + " distinguish them, because rows that move between them would be omitted or repeated; change one branch"
                        + " at a time, or create the new definition under another name");
    }

    private static String formatSessionGaps(LogicalPlan plan) {
        return ResultTiming.listSessionGapNanos(plan.root()).stream()
                .map(gapNanos ->
                        gapNanos == 0 ? "none" : Duration.ofNanos(gapNanos).toString())
                .collect(Collectors.joining(" and "));
    }

    private static String formatStreams(LogicalPlan plan) {
        return DataflowInput.listInputs(plan).stream().map(DataflowInput::table).collect(Collectors.joining(" and "));
    }

    private static String formatDelays(LogicalPlan plan) {
        List<Duration> delays = ResultTiming.listDelayNanos(plan.root()).stream()
                .map(Duration::ofNanos)
                .toList();
        return delays.size() > 1
                ? delays.toString()
                : Duration.ofNanos(plan.root().getDelayNanos()).toString();
    }

    private static void checkUnchanged(String property, Object oldValue, @Nullable Object newValue) {
        if (newValue != null && !newValue.equals(oldValue)) {
            throw refuseChange(property, oldValue, newValue);
        }
    }

    private static QueryException refuseChange(String property, Object oldValue, Object newValue) {
        return new QueryException(
                SqlState.FEATURE_NOT_SUPPORTED,
                "a replacement cannot change the %s of a query from %s to %s; drop the query and create it again"
                        .formatted(property, oldValue, newValue));
    }
}
