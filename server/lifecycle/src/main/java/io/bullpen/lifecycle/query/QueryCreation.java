package io.bullpen.lifecycle.query;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.DataflowInput;
import io.bullpen.catalog.HistoryEntry.Action;
import io.bullpen.catalog.QueryEntry;
import io.bullpen.catalog.QueryGroup;
import io.bullpen.catalog.StreamEntry;
import io.bullpen.data.QueryException;
import io.bullpen.data.SqlState;
import io.bullpen.environment.Futures;
import io.bullpen.environment.Scope;
import io.bullpen.lifecycle.access.QueryAdmission;
import io.bullpen.lifecycle.access.QueryCeilings;
import io.bullpen.lifecycle.access.ReadAccess;
import io.bullpen.lifecycle.lookup.CatalogLookup;
import io.bullpen.lifecycle.lookup.GroupChooser;
import io.bullpen.lifecycle.lookup.PlanningContexts;
import io.bullpen.lifecycle.source.StartPoints;
import io.bullpen.lifecycle.source.StreamSampler;
import io.bullpen.lifecycle.source.StreamTail;
import io.bullpen.lifecycle.transaction.ChangeContext;
import io.bullpen.lifecycle.transaction.Dependents;
import io.bullpen.lifecycle.transaction.SessionUser;
import io.bullpen.plan.logical.LogicalPlan;
import io.bullpen.plan.physical.QueryLimits;
import io.bullpen.plan.physical.StandingQuery;
import io.bullpen.plan.table.Definition;
import io.bullpen.planner.PlanningContext;
import io.bullpen.sql.SqlText;
import io.bullpen.sql.Statement;
import io.bullpen.sql.Statement.ObjectKind;
import io.bullpen.sql.Statement.OnExisting;
import io.bullpen.sql.ValueText;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * {@code CREATE QUERY}: creates the result topic and starts the first version. Consecutive statements that start on the same
 * streams at one time form a batch, whose topics are created concurrently, and which is one catalog transaction.
 */
public final class QueryCreation {
    /** Bounds how long other statements wait, and how long running queries wait for the new operators to be built. */
    private static final int MAX_BATCH_SIZE = 100;

    private final ChangeContext context;
    private final SessionUser owner;
    private final StreamSampler sampler;
    private final Function<StreamEntry, StreamTail> tails;
    private final GroupChooser groups;
    private final int threadCount;
    private final List<QueryVersion> versions = new ArrayList<>();
    private final List<StandingQuery> plannedQueries = new ArrayList<>();
    private final List<CompletableFuture<Void>> topicCreations = new ArrayList<>();
    private final CompletableFuture<Void> completion = new CompletableFuture<>();

    public QueryCreation(
            ChangeContext context,
            SessionUser owner,
            StreamSampler sampler,
            Function<StreamEntry, StreamTail> tails,
            GroupChooser groups) {
        this.context = context;
        this.owner = owner;
        this.sampler = sampler;
        this.tails = tails;
        this.groups = groups;
        threadCount = context.control().getStatus().countActiveThreads();
    }

    /** Executes the first of {@code statements} and those that can join its batch, and returns their count. */
    public CompletableFuture<Integer> createQueries(List<Statement.CreateQuery> statements) {
        return CompletableFuture.completedFuture(statements)
                .thenCompose(this::executeBatch)
                .whenComplete((_, _) -> completion.complete(null));
    }

    private CompletableFuture<Integer> executeBatch(List<Statement.CreateQuery> statements) {
        Statement.CreateQuery first = statements.getFirst();
        Optional<QueryEntry> existing = CatalogLookup.findQuery(context.catalog(), first.name());
        if (existing.isPresent() && first.onExisting() == OnExisting.SKIP) {
            return context.skipStatement("query \"%s\" already exists".formatted(first.name()))
                    .thenApply(_ -> 1);
        }
        if (existing.isPresent() && first.onExisting() == OnExisting.REPLACE) {
            return replaceQuery(first, existing.get()).thenApply(_ -> 1);
        }
        CompletableFuture<Boolean> open = tryAddQuery(first);
        for (Statement.CreateQuery statement : statements.subList(1, Math.min(statements.size(), MAX_BATCH_SIZE))) {
            // A later statement that fails ends this batch, and reports its error as the first of the next.
            open = open.thenCompose(added -> added
                    ? CompletableFuture.completedFuture(statement)
                            .thenComposeAsync(this::tryAddQuery, context.executor())
                            .exceptionally(_ -> false)
                    : CompletableFuture.completedFuture(false));
        }
        return open.thenCompose(_ -> startQueries())
                .exceptionallyCompose(
                        failure -> removeTopicsAfter(failure).thenCompose(_ -> CompletableFuture.failedFuture(failure)))
                .thenApply(_ -> versions.size());
    }

    private CompletableFuture<Catalog> replaceQuery(Statement.CreateQuery statement, QueryEntry existing) {
        new QueryCeilings(context.catalog(), existing.owner())
                .checkLimits(statement.options().limits());
        LogicalPlan translated = translateQuery(statement.query());
        LogicalPlan stored = existing.query().plan();
        LogicalPlan plan = translated.isEquivalentTo(stored) ? stored : translated;
        Dependents.checkReplacement(
                context,
                new Definition.View(
                        statement.name(), existing.owner(), statement.query().text(), plan.columns()));
        int groupNumber = CatalogLookup.getDataflow(context.catalog(), existing).groupNumber();
        return preparePlanning(plan, QueryGroup.of(plan, groupNumber))
                .thenCompose(planning -> {
                    QueryDraft draft = QueryDraft.planQuery(
                            statement.name(), statement.query(), statement.options(), plan, planning);
                    if (!plan.equals(stored)) {
                        checkAdmission(draft, existing.owner(), existing.limits());
                    }
                    return draft.withOutputOf(existing.query()).registerSchema(context, existing.topic());
                })
                .thenComposeAsync(
                        draft -> QueryReplacement.replaceQuery(context, existing, draft, tails), context.executor());
    }

    /** Returns false if {@code statement} has other streams or another start than the batch. */
    private CompletableFuture<Boolean> tryAddQuery(Statement.CreateQuery statement) {
        CatalogLookup.checkNameIsFree(context.catalog(), statement.name());
        if (statement.options().findTopic() != null) {
            owner.checkAdministrator(context.catalog(), "choose a result topic");
        }
        QueryCeilings ceilings = new QueryCeilings(context.catalog(), owner.name());
        ceilings.checkLimits(statement.options().limits());
        ceilings.checkQueryCount(versions.size() + 1);
        QueryRemoval.checkHasEnded(context.catalog(), statement.name());
        Supplier<CompletableFuture<Void>> topicRemoval = OutputTopics.prepareRemoval(context, statement.name());
        LogicalPlan plan = translateQuery(statement.query());
        if (!versions.stream().allMatch(version -> canShareBatch(version.draft(), statement, plan))) {
            return CompletableFuture.completedFuture(false);
        }
        return preparePlanning(plan, chooseGroup(plan))
                .thenCompose(planning -> {
                    QueryDraft provisional = QueryDraft.planOutput(
                            statement.name(), statement.query(), statement.options(), plan, planning);
                    checkAdmission(provisional, owner.name(), QueryLimits.DEFAULT);
                    String chosenTopic = statement.options().findTopic();
                    CompletableFuture<QueryDraft> prepared = chosenTopic == null
                            ? topicRemoval.get().thenApply(_ -> provisional)
                            : ChosenTopics.checkTopic(context, provisional, chosenTopic);
                    return prepared.thenCompose(
                                    draft -> draft.registerSchema(context, draft.getTopic(context.namespace())))
                            .thenAcceptAsync(registered -> addQuery(registered, planning), context.executor());
                })
                .thenApply(_ -> true);
    }

    private void checkAdmission(QueryDraft draft, String ownerName, QueryLimits inherited) {
        new QueryAdmission(context.control(), context.catalog(), ownerName)
                .checkQuery(
                        draft.name(),
                        draft.plan(),
                        draft.options().overrideLimits(inherited),
                        draft.options().forcesAdmission(),
                        context.notices());
    }

    private static boolean canShareBatch(QueryDraft earlier, Statement.CreateQuery statement, LogicalPlan plan) {
        return !earlier.name().equals(statement.name())
                && (earlier.options().findTopic() == null
                        || !earlier.options()
                                .findTopic()
                                .equals(statement.options().findTopic()))
                && Objects.equals(
                        earlier.options().startNanos(), statement.options().startNanos())
                && DataflowInput.listInputs(earlier.plan()).equals(DataflowInput.listInputs(plan));
    }

    /** Compares the strategies while the topic is created, because those are the two slow steps. */
    private void addQuery(QueryDraft provisional, PlanningContext planning) {
        CompletableFuture<Void> topicCreation = OutputTopics.createResultTopic(context, provisional);
        QueryDraft draft = provisional.chooseStrategy(planning);
        topicCreations.add(topicCreation);
        plannedQueries.add(draft.toQuery(context.catalog().nextId() + versions.size(), Long.MIN_VALUE));
        versions.add(QueryVersion.createFirst(draft, draft.getTopic(context.namespace()), owner.name()));
    }

    private CompletableFuture<PlanningContext> preparePlanning(LogicalPlan plan, QueryGroup group) {
        context.control().deferNewDataflows(group, completion);
        CompletableFuture<?> sample =
                versions.isEmpty() ? sampler.ensureSamples(context.catalog(), plan) : CompletableFuture.allOf();
        return sample.thenApplyAsync(
                _ -> PlanningContexts.forNewQuery(context.control(), context.catalog(), plan, group)
                        .addQueries(plannedQueries),
                context.executor());
    }

    private QueryGroup chooseGroup(LogicalPlan plan) {
        return groups.chooseGroup(context.catalog(), plan, threadCount);
    }

    private LogicalPlan translateQuery(SqlText query) {
        return new ReadAccess(context.catalog(), owner).translateQuery(query);
    }

    private CompletableFuture<Void> startQueries() {
        ChangeContext recording = context;
        for (QueryVersion version : versions) {
            recording = recording.withHistory(
                    Action.CREATE,
                    ObjectKind.QUERY,
                    version.draft().name(),
                    version.draft().sql());
        }
        QueryPlacement placement = new QueryPlacement(
                recording, chooseGroup(versions.getFirst().draft().plan()), versions);
        CompletableFuture<Void> topics = CompletableFuture.allOf(topicCreations.toArray(CompletableFuture<?>[]::new));
        Long startNanos = versions.getFirst().draft().options().startNanos();
        CompletableFuture<Catalog> started = startNanos == null
                ? placement.startAtLatest(tails, topics)
                : topics.thenCompose(_ -> placement.startAtTime(startNanos, tails, this::reportSkippedRecords));
        return started.thenAccept(catalog -> reportOmittedWindows(catalog, placement.getFirstWindowNanos()));
    }

    /** Removes the empty result topics of a refused batch, as far as Kafka allows. After another failure, it may have been recorded. */
    private CompletableFuture<?> removeTopicsAfter(Throwable failure) {
        if (!(Scope.unwrapFailure(failure) instanceof QueryException error)
                || error.getState() != SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE) {
            return CompletableFuture.allOf();
        }
        return Futures.collectAll(topicCreations)
                .thenCompose(_ -> Futures.collectAll(versions.stream()
                        .filter(version -> version.draft().options().findTopic() == null)
                        .map(version -> OutputTopics.prepareRemoval(
                                        context, version.draft().name())
                                .get())
                        .toList()))
                .exceptionally(_ -> List.of());
    }

    private void reportOmittedWindows(Catalog catalog, long firstWindowNanos) {
        for (QueryVersion version : versions) {
            String name = version.draft().name();
            CatalogLookup.findQuery(catalog, name)
                    .flatMap(entry -> explainOmittedWindows(version, entry.query(), firstWindowNanos))
                    .ifPresent(reason -> context.notices().accept("query \"%s\" %s".formatted(name, reason)));
        }
    }

    private static Optional<String> explainOmittedWindows(
            QueryVersion version, StandingQuery query, long firstWindowNanos) {
        if (version.beginsWindows() && query.startNanos() == firstWindowNanos && firstWindowNanos != Long.MIN_VALUE) {
            return Optional.of("omits the windows that begin before %s, because retention may have removed rows of them"
                    .formatted(ValueText.formatTimestamp(query.startNanos())));
        }
        return FirstWindow.findDelayed(query).map(FirstWindow::explainDelay);
    }

    private void reportSkippedRecords(StartPoints start) {
        if (start.skippedCount() > 0) {
            context.notices()
                    .accept(("the query skips the %d oldest offsets, because retention has removed the records"
                                    + " that decide whether they are late")
                            .formatted(start.skippedCount()));
        }
    }
}
