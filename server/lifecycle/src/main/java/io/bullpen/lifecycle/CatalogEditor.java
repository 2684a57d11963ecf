package io.bullpen.lifecycle;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.Namespace;
import io.bullpen.catalog.QueryFailure;
import io.bullpen.catalog.StreamEntry;
import io.bullpen.cluster.control.ClusterControl;
import io.bullpen.environment.Scheduler;
import io.bullpen.environment.log.LogService;
import io.bullpen.lifecycle.access.QueryCeilings;
import io.bullpen.lifecycle.access.ReadAccess;
import io.bullpen.lifecycle.access.RoleChanges;
import io.bullpen.lifecycle.access.UserChanges;
import io.bullpen.lifecycle.index.IndexChanges;
import io.bullpen.lifecycle.lookup.CatalogLookup;
import io.bullpen.lifecycle.lookup.GroupChooser;
import io.bullpen.lifecycle.query.GapResumption;
import io.bullpen.lifecycle.query.OutputTopics;
import io.bullpen.lifecycle.query.QueryCreation;
import io.bullpen.lifecycle.query.QueryRemoval;
import io.bullpen.lifecycle.query.QueryResumption;
import io.bullpen.lifecycle.schema.ColumnChanges;
import io.bullpen.lifecycle.schema.DefinitionChanges;
import io.bullpen.lifecycle.schema.EditBatch;
import io.bullpen.lifecycle.schema.FeedChanges;
import io.bullpen.lifecycle.schema.RowEdit;
import io.bullpen.lifecycle.schema.ScheduledEdit;
import io.bullpen.lifecycle.schema.TableChanges;
import io.bullpen.lifecycle.schema.TableVersion;
import io.bullpen.lifecycle.schema.WatermarkChanges;
import io.bullpen.lifecycle.source.StreamSampler;
import io.bullpen.lifecycle.source.StreamTail;
import io.bullpen.lifecycle.transaction.ChangeContext;
import io.bullpen.lifecycle.transaction.SessionUser;
import io.bullpen.lifecycle.transaction.StatementQueue;
import io.bullpen.plan.table.DataFormat;
import io.bullpen.plan.table.StreamTable;
import io.bullpen.sql.Statement;
import io.bullpen.sql.Statement.OnExisting;
import java.time.InstantSource;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Executes the statements that change the catalog. Any thread may call it, and {@code notices} may be called on any
 * thread. A statement has several steps, such as creating a topic and then recording its query, so a
 * {@link StatementQueue} orders them.
 */
public final class CatalogEditor {
    private static final int MAX_BATCH_DELAY_MILLIS = 2;

    private final ClusterControl control;
    private final LogService log;
    private final Namespace namespace;
    private final InstantSource clock;
    private final Executor executor;
    private final GroupChooser groups;
    private final StreamSampler sampler;

    /** An attempt removes the tails that it uses until it ends, because attempts can overlap. */
    private final Map<String, CachedTail> tailsByTable;

    private final LongFunction<Executor> delayedExecutors;
    private final StatementQueue queue;
    private final Set<String> exemptDependents;

    /** The last batch of each reference table, since the last other statement. It is its own lock. */
    private final Map<String, EditBatch> batchesByTable;

    /** {@code nextId} is that of the catalog after the last scan of {@code tail}. */
    private record CachedTail(StreamTable table, String topicId, StreamTail tail, int nextId) {}

    /** Creates an editor that translates queries, parses rows and decodes records on {@code executor}. */
    public CatalogEditor(
            ClusterControl control,
            LogService log,
            Namespace namespace,
            InstantSource clock,
            Executor executor,
            GroupChooser groups) {
        this(
                control,
                log,
                namespace,
                clock,
                executor,
                groups,
                delayMillis -> CompletableFuture.delayedExecutor(delayMillis, TimeUnit.MILLISECONDS, executor));
    }

    /** Creates an editor whose timers run on {@code scheduler} too. */
    public CatalogEditor(
            ClusterControl control,
            LogService log,
            Namespace namespace,
            InstantSource clock,
            Scheduler scheduler,
            GroupChooser groups) {
        this(
                control,
                log,
                namespace,
                clock,
                scheduler,
                groups,
                delayMillis -> task -> scheduler.schedule(delayMillis, task));
    }

    private CatalogEditor(
            ClusterControl control,
            LogService log,
            Namespace namespace,
            InstantSource clock,
            Executor executor,
            GroupChooser groups,
            LongFunction<Executor> delayedExecutors) {
        this.delayedExecutors = delayedExecutors;
        this.control = control;
        this.log = log;
        this.namespace = namespace;
        this.clock = clock;
        this.executor = executor;
        this.groups = groups;
        sampler = new StreamSampler(control.getStatistics(), log, clock, executor);
        tailsByTable = new ConcurrentHashMap<>();
        queue = new StatementQueue(executor, delayedExecutors);
        exemptDependents = Set.of();
        batchesByTable = new HashMap<>();
    }

    private CatalogEditor(CatalogEditor base, Set<String> exemptDependents) {
        control = base.control;
        log = base.log;
        namespace = base.namespace;
        clock = base.clock;
        executor = base.executor;
        groups = base.groups;
        sampler = base.sampler;
        tailsByTable = base.tailsByTable;
        delayedExecutors = base.delayedExecutors;
        queue = base.queue;
        batchesByTable = base.batchesByTable;
        this.exemptDependents = exemptDependents;
    }

    /** Returns an editor with the same queue, whose statements may invalidate {@code names}. The caller then replaces or drops those. */
    public CatalogEditor withExemptDependents(Set<String> names) {
        return new CatalogEditor(this, names);
    }

    /** Returns an editor that reads the same topics, but changes only a copy of the catalog. */
    public CatalogEditor createDryRun() {
        return new CatalogEditor(new DryRunControl(control), new DryRunLog(log), namespace, clock, executor, groups);
    }

    public ClusterControl getControl() {
        return control;
    }

    public Consumer<String> createJarCheck(SessionUser user) {
        return user.createJarCheck(control.getCatalog(), log);
    }

    public StreamSampler getSampler() {
        return sampler;
    }

    public CompletableFuture<Catalog> createTable(
            Statement.CreateTable statement, SessionUser user, Consumer<String> notices) {
        return enqueueTableChange(
                statement.table().name(), user, notices, context -> new TableChanges(context).createTable(statement));
    }

    public CompletableFuture<Catalog> dropTable(Statement.Drop statement, SessionUser user, Consumer<String> notices) {
        return enqueueTableChange(statement.name(), user, notices, context -> {
            tailsByTable.remove(statement.name());
            return new TableChanges(context).dropTable(statement);
        });
    }

    /** Executes one or more of the first {@code statements} and returns their count, or fails and executes none. */
    public CompletableFuture<Integer> createQueries(
            List<Statement.CreateQuery> statements, SessionUser user, Consumer<String> notices) {
        Set<String> names = statements.stream()
                .flatMap(statement -> Stream.concat(
                        Stream.of(statement.name()),
                        Stream.ofNullable(statement.options().findTopic())))
                .collect(Collectors.toSet());
        Function<ChangeContext, CompletableFuture<Integer>> creation = context -> runWithTails(
                tails -> new QueryCreation(context, user, sampler, tails, groups).createQueries(statements));
        return enqueueStatement(names, user, notices, context -> {
            Statement.CreateQuery first = statements.getFirst();
            if (first.onExisting() == OnExisting.REPLACE) {
                user.checkOwner(context.catalog(), first.name());
            }
            // A registered schema stays the subject's latest, so a dry run first finds any reason for a refusal.
            return statements.stream().anyMatch(statement -> mayRegisterSchema(context.catalog(), statement))
                    ? creation.apply(createDryRunContext(context))
                            .thenComposeAsync(_ -> creation.apply(context), executor)
                    : creation.apply(context);
        });
    }

    public CompletableFuture<Catalog> dropQuery(Statement.Drop statement, SessionUser user, Consumer<String> notices) {
        return enqueueStatement(Set.of(statement.name()), user, notices, context -> {
            user.checkDrop(context.catalog(), statement);
            return QueryRemoval.dropQuery(context, statement);
        });
    }

    public CompletableFuture<Catalog> continueDrop(QueryFailure failure, SessionUser user, Consumer<String> notices) {
        return enqueueStatement(
                Set.of(failure.topic()), user, notices, context -> QueryRemoval.continueDrop(context, failure));
    }

    public CompletableFuture<Catalog> resumeQuery(
            Statement.ResumeQuery statement, SessionUser user, Consumer<String> notices) {
        return enqueueStatement(Set.of(statement.name()), user, notices, context -> {
            user.checkOwner(context.catalog(), statement.name());
            new ReadAccess(context.catalog(), user).checkRead(statement.name());
            new QueryCeilings(
                            context.catalog(),
                            CatalogLookup.requireQuery(context.catalog(), statement.name())
                                    .owner())
                    .checkLimits(statement.options().limits());
            return runWithTails(tails -> QueryResumption.resumeQuery(context, statement, tails));
        });
    }

    public CompletableFuture<Catalog> createDefinition(
            Statement.CreateDefinition statement, SessionUser user, Consumer<String> notices) {
        return enqueueStatement(
                Set.of(statement.name()),
                user,
                notices,
                context -> new DefinitionChanges(context, user).createDefinition(statement));
    }

    public CompletableFuture<Catalog> dropDefinition(
            Statement.Drop statement, SessionUser user, Consumer<String> notices) {
        return enqueueStatement(
                Set.of(statement.name()),
                user,
                notices,
                context -> new DefinitionChanges(context, user).dropDefinition(statement));
    }

    public CompletableFuture<Catalog> createIndex(
            Statement.CreateIndex statement, SessionUser user, Consumer<String> notices) {
        return enqueueStatement(
                Set.copyOf(List.of(statement.name(), statement.query())),
                user,
                notices,
                context -> new IndexChanges(context, user).createIndex(statement));
    }

    public CompletableFuture<Catalog> dropIndex(Statement.Drop statement, SessionUser user, Consumer<String> notices) {
        return enqueueStatement(
                Set.of(statement.name()),
                user,
                notices,
                context -> new IndexChanges(context, user).dropIndex(statement));
    }

    public CompletableFuture<Catalog> createUser(
            Statement.CreateUser statement, SessionUser user, Consumer<String> notices) {
        return enqueueStatement(
                Set.of(statement.name()),
                user,
                notices,
                context -> new UserChanges(context, user).createUser(statement));
    }

    public CompletableFuture<Catalog> alterUser(
            Statement.AlterUser statement, SessionUser user, Consumer<String> notices) {
        return enqueueStatement(
                Set.of(statement.name()),
                user,
                notices,
                context -> new UserChanges(context, user).alterUser(statement));
    }

    public CompletableFuture<Catalog> dropUser(Statement.Drop statement, SessionUser user, Consumer<String> notices) {
        return enqueueStatement(
                Set.of(statement.name()), user, notices, context -> new UserChanges(context, user).dropUser(statement));
    }

    /** Executes {@code change}, which concerns the users, roles and relations in {@code names}. */
    public CompletableFuture<Catalog> changeRoles(
            Collection<String> names,
            Function<RoleChanges, CompletableFuture<Catalog>> change,
            SessionUser user,
            Consumer<String> notices) {
        return enqueueStatement(
                Set.copyOf(names), user, notices, context -> change.apply(new RoleChanges(context, user)));
    }

    /**
     * Performs the {@code PURGE} of {@code statement}, once its object has left the catalog.
     *
     * @param isOwner true if the object was a query of {@code user}
     */
    public CompletableFuture<Void> purgeTopics(Statement.Drop statement, SessionUser user, boolean isOwner) {
        return enqueueStatement(Set.of(statement.name()), user, _ -> {}, context -> {
            if (!isOwner) {
                user.checkAdministrator(
                        context.catalog(), "purge " + statement.kind().formatName(statement.name()));
            }
            return OutputTopics.purgeTopics(context, statement);
        });
    }

    public CompletableFuture<Catalog> addColumn(
            Statement.AddColumn statement, SessionUser user, Consumer<String> notices) {
        return enqueueTableChange(
                statement.table(), user, notices, context -> ColumnChanges.addColumn(context, statement));
    }

    public CompletableFuture<Catalog> setTableOptions(Statement.SetTableOptions statement, SessionUser user) {
        return enqueueTableChange(
                statement.table(), user, _ -> {}, context -> new TableChanges(context).setOptions(statement));
    }

    public CompletableFuture<Catalog> advanceWatermark(
            Statement.AdvanceWatermark statement, SessionUser user, Consumer<String> notices) {
        return enqueueTableChange(
                statement.table(), user, notices, context -> WatermarkChanges.advanceWatermark(context, statement));
    }

    public CompletableFuture<Catalog> resumeAfterGap(
            Statement.ResumeAfterGap statement, SessionUser user, Consumer<String> notices) {
        if (control.getCatalog().references().containsKey(statement.table())) {
            return changeFeed(statement.table(), user, FeedChanges::resumeAfterGap);
        }
        return enqueueTableChange(
                statement.table(),
                user,
                notices,
                context -> new GapResumption(context, statement.table()).resumeQueries());
    }

    public CompletableFuture<Catalog> changeFeed(
            String table, SessionUser user, Function<FeedChanges, CompletableFuture<Catalog>> change) {
        return enqueueTableChange(
                table,
                user,
                _ -> {},
                context -> runWithTails(tails -> change.apply(new FeedChanges(context, table, tails))));
    }

    /** Applies the edit that {@code editor} computes from the newest version of reference table {@code table}. It may be called repeatedly. */
    public CompletableFuture<RowEdit> editRows(
            String table, Function<TableVersion, RowEdit> editor, SessionUser user, Consumer<String> notices) {
        synchronized (batchesByTable) {
            EditBatch waiting = batchesByTable.get(table);
            CompletableFuture<RowEdit> shared = waiting == null ? null : waiting.tryAddEdit(editor, user);
            if (shared != null) {
                return shared;
            }
            EditBatch batch = new EditBatch(table, waiting);
            CompletableFuture<RowEdit> result = Objects.requireNonNull(batch.tryAddEdit(editor, user));
            batchesByTable.put(table, batch);
            batch.attachStatement(queue.submitStatement(
                    Set.of(table),
                    queueEntry -> batch.awaitEdits(delayedExecutors.apply(MAX_BATCH_DELAY_MILLIS))
                            .thenComposeAsync(
                                    _ -> runWithTails(tails -> batch.runAttempt(
                                            createContext(control.getCatalog(), user, notices, queueEntry), tails)),
                                    executor)));
            return result;
        }
    }

    /** Is {@link #editRows} for the version at {@code effectiveNanos}, from which the edit applies. */
    public CompletableFuture<RowEdit> scheduleEdit(
            String table,
            long effectiveNanos,
            Function<TableVersion, RowEdit> editor,
            SessionUser user,
            Consumer<String> notices) {
        return enqueueTableChange(
                table,
                user,
                notices,
                context -> runWithTails(
                        tails -> new ScheduledEdit(table, effectiveNanos, editor).recordEdit(context, tails)));
    }

    private <T> CompletableFuture<T> enqueueTableChange(
            String table,
            SessionUser user,
            Consumer<String> notices,
            Function<ChangeContext, CompletableFuture<T>> statement) {
        return enqueueStatement(Set.of(table), user, notices, context -> {
            user.checkTablePrivilege(context.catalog());
            return statement.apply(context);
        });
    }

    private <T> CompletableFuture<T> enqueueStatement(
            Set<String> names,
            SessionUser user,
            Consumer<String> notices,
            Function<ChangeContext, CompletableFuture<T>> statement) {
        synchronized (batchesByTable) {
            // Later edits must not overtake this statement.
            batchesByTable.clear();
        }
        return queue.submitStatement(names, queueEntry -> {
            // The statements that were queued earlier may have dropped the user.
            Catalog catalog = control.getCatalog();
            user.checkAuthorization(catalog);
            return statement.apply(createContext(catalog, user, notices, queueEntry));
        });
    }

    private ChangeContext createContext(
            Catalog catalog, SessionUser user, Consumer<String> notices, StatementQueue.Entry<?> queueEntry) {
        return new ChangeContext(
                control,
                log,
                namespace,
                clock,
                executor,
                catalog,
                notices,
                user.name(),
                exemptDependents,
                queueEntry,
                List.of());
    }

    /** A new query without a {@code 'format'} has that of its stream, which only its translation shows. */
    private static boolean mayRegisterSchema(Catalog catalog, Statement.CreateQuery statement) {
        return CatalogLookup.findQuery(catalog, statement.name())
                .map(existing -> existing.query().format())
                .or(() -> Optional.ofNullable(statement.options().format()))
                .map(DataFormat::usesRegistry)
                .orElseGet(() -> catalog.streams().values().stream()
                        .anyMatch(stream -> stream.table().format().usesRegistry()));
    }

    private ChangeContext createDryRunContext(ChangeContext context) {
        ClusterControl dryRun = new DryRunControl(control);
        return new ChangeContext(
                dryRun,
                control.isDryRun() ? log : new DryRunLog(log),
                namespace,
                clock,
                executor,
                dryRun.getCatalog(),
                _ -> {},
                context.userName(),
                exemptDependents,
                context.queueEntry(),
                List.of());
    }

    private <T> CompletableFuture<T> runWithTails(
            Function<Function<StreamEntry, StreamTail>, CompletableFuture<T>> attempt) {
        Map<String, CachedTail> usedTails = new ConcurrentHashMap<>();
        return attempt.apply(stream -> usedTails
                        .computeIfAbsent(stream.table().name(), _ -> takeTail(stream))
                        .tail())
                .whenComplete((_, _) -> usedTails.forEach((name, used) -> tailsByTable.put(
                        name,
                        new CachedTail(
                                used.table(),
                                used.topicId(),
                                used.tail(),
                                control.getCatalog().nextId()))));
    }

    private CachedTail takeTail(StreamEntry stream) {
        CachedTail cached = tailsByTable.remove(stream.table().name());
        Catalog catalog = control.getCatalog();
        // Only a dataflow that has read the topic ever since shows that no scanned record was truncated.
        return cached != null
                        && cached.table().equals(stream.table())
                        && cached.topicId().equals(stream.topicId())
                        && catalog.listDataflows(stream.table().name()).stream()
                                .anyMatch(dataflow -> dataflow.id() < cached.nextId() && dataflow.error() == null)
                ? cached
                : new CachedTail(
                        stream.table(),
                        stream.topicId(),
                        new StreamTail(log, executor, stream.table()),
                        catalog.nextId());
    }
}
