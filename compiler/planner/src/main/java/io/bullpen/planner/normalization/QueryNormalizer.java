package io.bullpen.planner.normalization;

import io.bullpen.data.SqlType;
import io.bullpen.data.TypeKind;
import io.bullpen.functions.aggregate.AggregateDefinition;
import io.bullpen.plan.expression.AggregateCall;
import io.bullpen.plan.expression.Call;
import io.bullpen.plan.expression.ColumnReference;
import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.expression.Expressions;
import io.bullpen.plan.expression.Literal;
import io.bullpen.plan.expression.NamedExpression;
import io.bullpen.plan.expression.OverCall;
import io.bullpen.plan.expression.ScalarFunction;
import io.bullpen.plan.expression.SortKey;
import io.bullpen.plan.expression.Window;
import io.bullpen.plan.logical.ChangesNode;
import io.bullpen.plan.logical.FilterNode;
import io.bullpen.plan.logical.GapFillNode;
import io.bullpen.plan.logical.InputRequirements;
import io.bullpen.plan.logical.LatestNode;
import io.bullpen.plan.logical.LogicalNode;
import io.bullpen.plan.logical.LookupJoinNode;
import io.bullpen.plan.logical.OverNode;
import io.bullpen.plan.logical.ProjectNode;
import io.bullpen.plan.logical.RequiredHistory;
import io.bullpen.plan.logical.RowTopNNode;
import io.bullpen.plan.logical.ScanNode;
import io.bullpen.plan.logical.SessionAggregateNode;
import io.bullpen.plan.logical.StreamJoinNode;
import io.bullpen.plan.logical.TableJoinNode;
import io.bullpen.plan.logical.UnionNode;
import io.bullpen.plan.logical.WindowAggregateNode;
import io.bullpen.plan.logical.WindowStarts;
import io.bullpen.plan.logical.WindowTopNNode;
import io.bullpen.plan.physical.FilledWindows;
import io.bullpen.plan.physical.GroupExpiry;
import io.bullpen.plan.physical.LatestRows;
import io.bullpen.plan.physical.PhysicalOperator;
import io.bullpen.plan.physical.PhysicalOperator.LookupJoin;
import io.bullpen.plan.physical.PhysicalOperator.MergeOrder;
import io.bullpen.plan.physical.PhysicalOperator.StartedCall;
import io.bullpen.plan.physical.Placement;
import io.bullpen.plan.physical.ResultChanges;
import io.bullpen.plan.physical.Routing;
import io.bullpen.plan.physical.RunningGroups;
import io.bullpen.plan.physical.SessionGroups;
import io.bullpen.plan.physical.SessionStarts;
import io.bullpen.plan.physical.StandingQuery;
import io.bullpen.plan.physical.Strategy;
import io.bullpen.plan.physical.TopRows;
import io.bullpen.plan.table.ReferenceTable;
import io.bullpen.plan.table.StreamTable;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Rewrites one query into canonical {@link Segment}s, in which equal work has equal names in every query. */
public final class QueryNormalizer {
    private final StandingQuery query;
    private final StreamTable table;
    private final ColumnPruner pruner;
    private final List<Segment> segments = new ArrayList<>();
    private final Set<ColumnReference> fallibleColumns = new HashSet<>();
    private final Set<LookupJoin> appliedJoins = new HashSet<>();
    private ColumnBindings bindings;

    /** The operators since the last segment. */
    private RowPipeline pipeline = RowPipeline.EMPTY;

    /** Names the rows that enter {@code pipeline}. */
    private String inputName;

    /** Names the source of the rows' event times: the stream or the last window. A join's result depends on it. */
    private String scope;

    private StreamProperties provided;

    /** Orders window results with equal times. It is empty for source rows, which have a sequence. */
    private List<SortKey> eventTieBreakers = List.of();

    private List<Expression> resultKeys = List.of();

    /** The groups of a changing result that have had input since the last snapshot. */
    private record ChangedGroups(
            Segment.Input rows, @Nullable GroupExpiry expiry) {}

    private QueryNormalizer(StandingQuery query, StreamTable table, ColumnPruner pruner) {
        this.query = query;
        this.table = table;
        this.pruner = pruner;
        bindings = new ColumnBindings(pruner::markRead);
        int cohort = Objects.requireNonNullElse(query.namingCohort(), query.cohort());
        inputName = cohort == StandingQuery.PRIMARY_COHORT
                ? table.name()
                : Digest.createName("cohort", table.name(), cohort);
        scope = table.name();
        provided = StreamProperties.ofSource(table);
    }

    /** Returns the segments from the scan to the output. */
    public static List<Segment> normalizeQuery(StandingQuery query) {
        QueryNormalizer normalizer = normalizeNode(query, query.plan().root(), new ColumnPruner(), LaterFilters.NONE);
        normalizer.addResult();
        return normalizer.pruner.pruneSegments(normalizer.segments);
    }

    /** Returns a normalizer to which {@code node} and its inputs have been added. */
    private static QueryNormalizer normalizeNode(
            StandingQuery query, LogicalNode node, ColumnPruner pruner, LaterFilters laterFilters) {
        QueryNormalizer normalizer = node.getInputs().size() == 1
                        && !(node instanceof TableJoinNode)
                        && !(node instanceof ChangesNode changes && changes.mayLackFirstSnapshot())
                ? normalizeNode(query, node.getInputs().getFirst(), pruner, laterFilters.prependNode(node))
                : new QueryNormalizer(query, node.findStream(), pruner);
        normalizer.addNode(node, query.usesFormat4Rules() ? laterFilters : LaterFilters.NONE);
        return normalizer;
    }

    public static List<Expression> listArguments(List<AggregateCall> calls) {
        return calls.stream().flatMap(call -> call.listArguments().stream()).toList();
    }

    private void addNode(LogicalNode node, LaterFilters laterFilters) {
        switch (node) {
            case ScanNode _ -> {}
            case ProjectNode project -> bindings = bindings.projectColumns(project.columns());
            case FilterNode filter -> addFilter(bindings.resolveExpression(filter.predicate()));
            case LookupJoinNode join -> addJoin(join);
            case TableJoinNode join ->
                continueAfter(new TableJoinNormalizer(join, normalizeBranch(join.input()))
                        .normalizeJoin(new ColumnBindings(pruner::markRead), this::deriveStateId));
            case OverNode over -> addOver(over);
            case WindowAggregateNode aggregate -> addAggregate(aggregate);
            case SessionAggregateNode aggregate -> addSessionAggregate(aggregate);
            case GapFillNode fill -> addGapFill(fill);
            case WindowTopNNode topN -> addTopN(topN);
            case RowTopNNode topN -> addRowTopN(topN);
            case LatestNode latest -> addLatest(latest);
            case ChangesNode changes when changes.mayLackFirstSnapshot() -> addChangesFromFirstRow(changes);
            case ChangesNode changes -> {
                ChangedGroups groups = addRunningGroups(changes);
                addResultChanges(changes, groups.rows(), groups.expiry(), null);
            }
            case UnionNode union ->
                continueAfter(new UnionNormalizer(
                                union.inputs().stream()
                                        .map(this::normalizeBranch)
                                        .toList(),
                                union.hasAuxiliaryInput())
                        .normalizeUnion(new ColumnBindings(pruner::markRead), this::deriveStateId));
            case StreamJoinNode join ->
                continueAfter(new JoinNormalizer(
                                join,
                                normalizeBranch(join.left()),
                                normalizeBranch(join.right()),
                                laterFilters,
                                query.startNanos())
                        .normalizeJoin(new ColumnBindings(pruner::markRead), this::deriveStateId));
        }
    }

    /** In a branch, a window has partial aggregates, and any other operator gets its rows by the whole key. */
    private NormalizedRows normalizeBranch(LogicalNode node) {
        return createBranch(node).describeRows();
    }

    private QueryNormalizer createBranch(LogicalNode node) {
        return normalizeNode(
                query.withStrategy(Strategy.TWO_PHASE).withPlacement(Placement.DEFAULT),
                node,
                pruner,
                LaterFilters.NONE);
    }

    private NormalizedRows describeRows() {
        return new NormalizedRows(
                table,
                segments,
                pipeline,
                inputName,
                bindings,
                fallibleColumns,
                provided,
                eventTieBreakers,
                resultKeys);
    }

    private void continueAfter(NormalizedRows rows) {
        segments.addAll(rows.segments());
        pipeline = rows.pipeline();
        inputName = rows.name();
        scope = rows.name();
        bindings = rows.bindings();
        fallibleColumns.addAll(rows.fallibleColumns());
        provided = rows.provided();
        eventTieBreakers = rows.tieBreakers();
        resultKeys = rows.keys();
    }

    private void addFilter(Expression predicate) {
        pipeline = Expressions.canFail(predicate, fallibleColumns)
                ? pipeline.addFallibleOperator(new PhysicalOperator.Filter(predicate))
                : pipeline.addInfallibleFilter(predicate);
    }

    private void addComparison(ScalarFunction function, ColumnReference column, Literal bound) {
        addFilter(new Call(function, List.of(column, bound), SqlType.BOOLEAN));
    }

    private void addErrorFilter(List<Expression> keys, List<Expression> arguments) {
        pipeline = pipeline.addErrorFilter(Stream.concat(keys.stream(), arguments.stream()), fallibleColumns);
    }

    private void addJoin(LookupJoinNode logical) {
        ReferenceTable reference = logical.table();
        List<Expression> keys = bindings.resolveExpressions(logical.keys());
        List<String> names = reference.columns().stream()
                .map(column ->
                        Digest.createName("lookup", scope, reference.name(), keys, logical.outer(), column.name()))
                .toList();
        LookupJoin join = new LookupJoin(reference, keys, names, logical.outer());
        if (appliedJoins.add(join)) {
            addErrorFilter(keys, List.of());
            pipeline = pipeline.addJoin(join);
        }
        List<ColumnReference> columns = RowPipeline.listColumns(join);
        for (int i = 0; i < columns.size(); i++) {
            bindings.bindColumn(logical.columnNames().get(i), columns.get(i));
        }
    }

    private void addOver(OverNode over) {
        List<OverCall> calls = over.calls().stream()
                .map(call -> new OverCall(bindings.resolveCall(call.aggregate()), call.frame(), call.alpha()))
                .toList();
        String sourceName = inputName;
        Segment.Input input = finishInput(
                over, listArguments(calls.stream().map(OverCall::aggregate).toList()));
        long keyTimeoutNanos = RequiredHistory.boundKeyLifetime(over);
        if (over.sessionGapNanos() > 0) {
            input = addSessionStarts(input, over.sessionGapNanos());
            keyTimeoutNanos = Math.min(keyTimeoutNanos, over.sessionGapNanos());
        }
        boolean sliced = segments.isEmpty() && query.strategy() == Strategy.TIME;
        if (segments.isEmpty() && query.placement().operatorGroup() != 0) {
            distinguishInput(List.of("group", query.placement().operatorGroup()));
        }
        inputName = Digest.createName(sliced ? "sliced_over" : "over", inputName);
        List<StartedCall> startedCalls = new ArrayList<>();
        for (OverCall call : calls) {
            AggregateCall named =
                    bindCall(call.aggregate(), Digest.createName("frame", inputName, call, query.startNanos()));
            startedCalls.add(new StartedCall(new OverCall(named, call.frame(), call.alpha()), query.startNanos()));
        }
        // Only filters that follow one exchange select rows of the same batches.
        String groupName = segments.isEmpty() && !sliced && input.canPrecede(input.pipeline())
                ? Digest.createName(
                        "frames",
                        sourceName,
                        input.keys(),
                        input.placement(),
                        query.placement().operatorGroup(),
                        keyTimeoutNanos)
                : inputName;
        segments.add(new Segment.Over(
                input, deriveStateId(inputName), deriveStateId(groupName), startedCalls, sliced, keyTimeoutNanos));
    }

    /** Returns {@code input} with the start of each row's session as a further key. The sessions of a key are already adjacent. */
    private Segment.Input addSessionStarts(Segment.Input input, long gapNanos) {
        inputName = Digest.createName("session_starts", inputName, gapNanos);
        var start = new ColumnReference(Digest.createName("session_start", inputName), PhysicalOperator.TIME.type());
        List<Expression> keys =
                Stream.concat(input.keys().stream(), Stream.of(start)).toList();
        var order = new MergeOrder(keys, Objects.requireNonNull(input.order()).tieBreakers());
        segments.add(new Segment.WholeKey(
                input,
                deriveStateId(inputName),
                new SessionStarts(gapNanos, input.keys(), start, input.placement()),
                new StreamProperties(input.placement(), order)));
        return new Segment.Input(RowPipeline.EMPTY, keys, input.placement(), order);
    }

    private void addSessionAggregate(SessionAggregateNode aggregate) {
        List<AggregateCall> calls =
                aggregate.calls().stream().map(bindings::resolveCall).toList();
        Segment.Input input = finishInput(aggregate, listArguments(calls));
        // The first session of a key begins with the first row that the query sees.
        inputName = Digest.createName(
                "sessions",
                inputName,
                aggregate.gapNanos(),
                aggregate.windowEnd().type(),
                query.startNanos());
        GroupKeys keys = GroupKeys.of(input.keys(), scope);
        bindGroupKeys(aggregate.keys(), keys);
        var sessions = new SessionGroups(
                aggregate.gapNanos(),
                keys.keys(),
                bindColumn(aggregate.windowStart(), "window_start"),
                bindColumn(aggregate.windowEnd(), "window_end"),
                bindGroupCalls(calls),
                input.placement());
        segments.add(new Segment.WholeKey(input, deriveStateId(inputName), sessions, provided));
        scope = inputName;
    }

    private List<AggregateCall> bindGroupCalls(List<AggregateCall> calls) {
        return calls.stream()
                .map(call -> bindCall(call, Digest.createName("aggregate", scope, call)))
                .toList();
    }

    private void addAggregate(WindowAggregateNode aggregate) {
        List<AggregateCall> calls = aggregateRanges(
                aggregate, aggregate.calls().stream().map(bindings::resolveCall).toList());
        Segment.Input input = finishInput(aggregate, listArguments(calls));
        boolean twoPhase = segments.isEmpty() ? query.strategy() == Strategy.TWO_PHASE : input.order() == null;
        // A join that an argument reads must precede the panes, and any other join may follow them.
        distinguishInput(input.pipeline().findJoinsReadBy(listArguments(calls)));
        inputName = Digest.createName("window", inputName, aggregate.window());
        GroupKeys keys = GroupKeys.of(input.keys(), scope);
        bindGroupKeys(aggregate.keys(), keys);
        var bounds = new Segment.WindowBounds(
                bindColumn(aggregate.windowStart(), "window_start"), bindColumn(aggregate.windowEnd(), "window_end"));

        segments.add(new Segment.Aggregate(
                input, deriveStateId(inputName), aggregate.window(), keys, bounds, bindGroupCalls(calls), twoPhase));
        scope = inputName;
        omitPartialWindows(aggregate, bounds.start());
    }

    /** Returns {@code calls}, or their replacements if the last segment is a join that can aggregate its pairs itself. */
    private List<AggregateCall> aggregateRanges(WindowAggregateNode aggregate, List<AggregateCall> calls) {
        if (!query.usesFormat4Rules()
                || segments.isEmpty()
                || !(segments.getLast() instanceof Segment.Combination last
                        && last.operator() instanceof PhysicalOperator.Join join)) {
            return calls;
        }
        List<Expression> keys = bindings.resolveExpressions(
                aggregate.keys().stream().map(NamedExpression::expression).toList());
        RangeAggregation.Result rewritten = RangeAggregation.tryRewrite(join, pipeline, keys, calls, fallibleColumns)
                .orElse(null);
        if (rewritten == null) {
            return calls;
        }
        inputName = Digest.createName("ranges", inputName);
        scope = inputName;
        pipeline = rewritten.pipeline();
        segments.set(
                segments.size() - 1,
                new Segment.Combination(last.branches(), deriveStateId(inputName), rewritten.join(), last.provided()));
        return rewritten.calls();
    }

    /** Lets queries with different start times share the operator of {@code node}. */
    private void omitPartialWindows(LogicalNode node, ColumnReference windowStart) {
        if (query.startNanos() != Long.MIN_VALUE) {
            addComparison(
                    ScalarFunction.GREATER_OR_EQUAL,
                    windowStart,
                    Literal.of(WindowStarts.findMinStartNanos(node, query.startNanos()), PhysicalOperator.TIME.type()));
        }
    }

    /** A resumed query has the column names of its earlier cohort, but must not share that cohort's operators. */
    private String deriveStateId(String name) {
        return query.namingCohort() == null ? name : Digest.createName("resumed", name, query.cohort());
    }

    /** Rewrites everything that outlives an aggregation in terms of its key columns. */
    private void bindGroupKeys(List<NamedExpression> logicalKeys, GroupKeys keys) {
        Map<Expression, Expression> columns = keys.mapToColumns();
        pipeline = pipeline.substituteExpressions(columns);
        resultKeys = Expressions.substituteAll(resultKeys, columns);
        provided = provided.deriveAfterAggregation(keys);
        eventTieBreakers = sortAscending(resultKeys.stream());
        bindings = new ColumnBindings(pruner::markRead);
        for (int i = 0; i < logicalKeys.size(); i++) {
            bindings.bindColumn(logicalKeys.get(i).name(), resultKeys.get(i));
        }
    }

    private void addGapFill(GapFillNode fill) {
        Segment.Input input = finishInput(fill, List.of());
        inputName = Digest.createName("gap_fill", inputName, fill.windowCount());
        List<NamedExpression> carried = new ArrayList<>();
        for (NamedExpression column : fill.carried()) {
            Expression value = bindings.resolveExpression(column.expression());
            carried.add(new NamedExpression(Digest.createName("locf", inputName, value), value));
            bindings.bindColumn(column.name(), carried.getLast().toReference());
            if (query.usesFormat4Rules() && Expressions.canFail(value, fallibleColumns)) {
                fallibleColumns.add(carried.getLast().toReference());
            }
        }
        Segment.Aggregate aggregate = (Segment.Aggregate) segments.getLast();
        var filled = new FilledWindows(
                aggregate.window(),
                fill.windowCount(),
                input.keys(),
                Objects.requireNonNull(aggregate.bounds()).start(),
                aggregate.bounds().end(),
                carried,
                input.placement());
        segments.add(new Segment.WholeKey(input, deriveStateId(inputName), filled, provided));
        scope = inputName;
    }

    private void addTopN(WindowTopNNode topN) {
        List<Expression> sortValues = bindings.resolveExpressions(
                topN.order().stream().map(SortKey::expression).toList());
        Segment.Input input = finishInput(topN, sortValues);
        inputName = Digest.createName(
                "rank", inputName, Objects.requireNonNull(input.order()).tieBreakers());
        ColumnReference rowNumber = new ColumnReference(Digest.createName("row_number", inputName), SqlType.BIGINT);
        ColumnReference rank = topN.function().deriveColumn(rowNumber);
        bindings.bindColumn(topN.rank().name(), rank);
        boolean limitsRows = switch (topN.function()) {
            case ROW_NUMBER -> true;
            case RANK -> !sortValues.isEmpty();
            case DENSE_RANK -> false;
        };
        segments.add(new Segment.Rank(input, sortValues, rowNumber, limitsRows ? topN.limit() : 0));
        eventTieBreakers = sortAscending(Stream.concat(resultKeys.stream(), Stream.of(rowNumber)));
        addComparison(ScalarFunction.LESS_OR_EQUAL, rank, Literal.of(topN.limit(), SqlType.BIGINT));
    }

    private void addRowTopN(RowTopNNode topN) {
        List<SortKey> order =
                topN.order().stream().map(bindings::resolveSortKey).toList();
        Segment.Input input =
                finishInput(topN, order.stream().map(SortKey::expression).toList());
        inputName = Digest.createName("top_rows", inputName, topN.window(), order, topN.function(), topN.limit());
        var top = new TopRows(
                topN.window(),
                input.keys(),
                order,
                topN.function(),
                topN.limit(),
                List.copyOf(Expressions.collectColumns(
                        topN.columns().stream().map(bindings::inlineColumns).toList())),
                bindColumn(topN.windowStart(), "window_start"),
                bindColumn(topN.windowEnd(), "window_end"),
                bindColumn(topN.rank(), "row_number"),
                input.placement());
        segments.add(new Segment.WholeKey(input, deriveStateId(inputName), top, provided));
        eventTieBreakers = sortAscending(Stream.concat(resultKeys.stream(), Stream.of(top.rowNumber())));
        bindings.bindColumn(topN.rank().name(), topN.function().deriveColumn(top.rowNumber()));
        scope = inputName;
        omitPartialWindows(topN, top.windowStart());
    }

    private void addLatest(LatestNode latest) {
        ChangesNode changes = query.plan().listNodes(ChangesNode.class).getFirst();
        Expression logicalTime = latest.time();
        Expression time = logicalTime == null ? null : bindings.resolveExpression(logicalTime);
        List<Expression> times = Stream.ofNullable(time).toList();
        // It reports errors, and its state is large, so no predicate moves behind it.
        Segment.Input input = finishInput(latest.keys(), times, eventTieBreakers, /* defersKeyPredicates= */ false);
        inputName = Digest.createName(
                "latest",
                inputName,
                times,
                latest.horizonNanos(),
                changes.intervalNanos(),
                changes.listRevisingTables().stream().map(ReferenceTable::name).toList(),
                query.startNanos());
        List<Expression> values = new ArrayList<>(List.of(LatestRows.EVENT_TIME));
        latest.columns().forEach(column -> values.add(bindings.inlineColumns(column)));
        eventTieBreakers.forEach(key -> values.add(key.expression()));
        var rows = new LatestRows(
                input.keys(),
                List.copyOf(Expressions.collectColumns(values)),
                time,
                latest.horizonNanos(),
                changes.intervalNanos(),
                changes.listRevisingTables(),
                input.placement());
        segments.add(new Segment.WholeKey(input, deriveStateId(inputName), rows, provided));
        eventTieBreakers = Stream.concat(
                        Stream.of(SortKey.ofAscending(LatestRows.EVENT_TIME)),
                        eventTieBreakers.isEmpty()
                                ? Stream.of(SortKey.ofAscending(PhysicalOperator.SEQUENCE))
                                : eventTieBreakers.stream())
                .toList();
        resultKeys = List.of();
        scope = inputName;
    }

    /** Unites the aggregates with provisional ones over no rows, which each stream has at every snapshot after a row of its own. */
    private void addChangesFromFirstRow(ChangesNode changes) {
        List<NormalizedRows> inputs = new ArrayList<>();
        QueryNormalizer groups = createBranch(changes.input());
        var _ = groups.addRunningGroups(changes);
        inputs.add(groups.describeRows());
        for (StreamTable stream : query.plan().getStreams()) {
            QueryNormalizer counter = createBranch(new ScanNode(stream));
            var _ = counter.addRunningGroups(changes.countRowsOf(stream));
            for (AggregateCall call : changes.calls()) {
                boolean counts = call.function().hasTrait(AggregateDefinition.Trait.COUNTING);
                counter.bindings.bindColumn(call.name(), new Literal(counts ? "0" : null, call.type()));
            }
            inputs.add(counter.describeRows());
        }
        continueAfter(new UnionNormalizer(inputs, /* hasAuxiliaryInput= */ false)
                .normalizeUnion(new ColumnBindings(pruner::markRead), this::deriveStateId));
        var provisional = new Call(
                ScalarFunction.GREATER,
                List.of(PhysicalOperator.Combining.INPUT_INDEX, Literal.of(0, SqlType.INT)),
                SqlType.BOOLEAN);
        pruner.markRead(provisional);
        addResultChanges(changes, finishInput(List.of(), List.of(), eventTieBreakers), null, provisional);
    }

    private ChangedGroups addRunningGroups(ChangesNode changes) {
        List<AggregateCall> calls =
                changes.calls().stream().map(bindings::resolveCall).toList();
        boolean revised = changes.findLatest().isPresent();
        List<SortKey> order =
                revised && calls.stream().anyMatch(AggregateCall::dependsOnOrder) ? eventTieBreakers : List.of();
        order.forEach(key -> pruner.markRead(key.expression()));
        List<Expression> logicalKeys = changes.getInputRequirements().getFirst().groupKeys();
        List<Expression> resolvedKeys = bindings.resolveExpressions(logicalKeys);
        Segment.Input input = revised
                ? finishInput(logicalKeys, listArguments(calls), List.of())
                : finishInput(changes, listArguments(calls));
        boolean twoPhase = segments.isEmpty() ? query.strategy() == Strategy.TWO_PHASE : input.order() == null;
        distinguishInput(input.pipeline().findJoinsReadBy(listArguments(calls)));
        GroupExpiry expiry = findExpiry(changes, resolvedKeys, input.keys());
        inputName = Digest.createName(
                "running",
                inputName,
                changes.intervalNanos(),
                query.startNanos(),
                expiry == null ? List.of() : List.of(expiry.keyIndex(), expiry.delayNanos()));
        GroupKeys keys = GroupKeys.of(input.keys(), scope);
        bindGroupKeys(changes.keys(), keys);
        List<AggregateCall> namedCalls = bindGroupCalls(calls);
        Routing placement = keys.translateRouting(input.placement());
        if (!revised) {
            var panes = new Window(Window.Kind.TUMBLE, changes.intervalNanos(), changes.intervalNanos(), 0);
            segments.add(
                    new Segment.Aggregate(input, deriveStateId(inputName), panes, keys, null, namedCalls, twoPhase));
            input = new Segment.Input(
                    RowPipeline.EMPTY, keys.listColumns(), placement, new MergeOrder(keys.listColumns(), List.of()));
        }
        var groups = new RunningGroups(
                changes.intervalNanos(),
                (revised ? keys : keys.computeFrom(keys)).keys(),
                namedCalls,
                revised,
                order,
                expiry,
                input.placement());
        segments.add(new Segment.WholeKey(input, deriveStateId(inputName), groups, provided));
        return new ChangedGroups(new Segment.Input(pipeline, keys.listColumns(), placement, null), expiry);
    }

    /** {@code resolvedKeys} correspond to the keys of {@code changes}, and {@code stateKeys} are those of its operators. */
    private static @Nullable GroupExpiry findExpiry(
            ChangesNode changes, List<Expression> resolvedKeys, List<Expression> stateKeys) {
        for (int index = 0; index < resolvedKeys.size(); index++) {
            OptionalLong ageNanos =
                    RequiredHistory.boundKeyAge(changes.keys().get(index).expression(), changes.input());
            if (ageNanos.isPresent() && stateKeys.contains(resolvedKeys.get(index))) {
                return new GroupExpiry(
                        stateKeys.indexOf(resolvedKeys.get(index)), ageNanos.getAsLong() + changes.intervalNanos());
            }
        }
        return null;
    }

    private void addResultChanges(
            ChangesNode changes, Segment.Input input, @Nullable GroupExpiry expiry, @Nullable Expression provisional) {
        Expression having = bindings.resolveExpression(changes.condition());
        // An aggregation without keys has a result even over no rows.
        Expression condition = changes.keys().isEmpty()
                ? having
                : Expressions.combineConjuncts(List.of(RunningGroups.HAS_ROWS, having));
        List<Expression> results = bindings.resolveExpressions(
                changes.results().stream().map(NamedExpression::expression).toList());
        List<Boolean> areKeys = changes.results().stream()
                .map(result -> ChangesNode.isKey(changes.keys(), result.expression()))
                .toList();
        inputName = Digest.createName(
                "changes", inputName, pipeline.listOperators(), condition, results, areKeys, resultKeys);
        List<NamedExpression> values = new ArrayList<>();
        for (int index = 0; index < results.size(); index++) {
            var value = new NamedExpression(Digest.createName("result", inputName, index), results.get(index));
            if (!areKeys.get(index)) {
                values.add(value);
            }
            bindings.bindColumn(
                    changes.results().get(index).name(), areKeys.get(index) ? value.expression() : value.toReference());
        }
        var operator = new ResultChanges(
                input.keys(),
                condition,
                values,
                Stream.concat(resultKeys.stream(), results.stream())
                        .filter(value -> value.type().kind() == TypeKind.VARCHAR)
                        .toList(),
                provisional,
                bindColumn(changes.changeTime(), ChangesNode.CHANGE_TIME_NAME),
                bindColumn(changes.deleted(), ChangesNode.DELETED_NAME),
                expiry,
                input.placement());
        segments.add(new Segment.WholeKey(input, deriveStateId(inputName), operator, provided));
        pipeline = RowPipeline.EMPTY;
    }

    private void addResult() {
        List<Expression> columns = bindings.resolveExpressions(query.plan().root().columns().stream()
                .<Expression>map(NamedExpression::toReference)
                .toList());
        // The last keyed operator defines the result key and leaves each key's rows in result order.
        boolean needsOrder = segments.isEmpty()
                || (segments.getLast() instanceof Segment.Combination last
                        && last.operator() instanceof PhysicalOperator.Union);
        Segment.Input input =
                needsOrder ? finishInput(List.of(), List.of(), eventTieBreakers) : createKeyedResultInput();
        segments.add(new Segment.Result(input, new PhysicalOperator.Output(query, resultKeys, columns)));
    }

    /** A table join, and a join on the equalities of later filters, lose the order of a result key, so its rows are merged again. */
    private Segment.Input createKeyedResultInput() {
        if (!(segments.getLast() instanceof Segment.Combination last
                && !(last.operator() instanceof PhysicalOperator.Join join && resultKeys.containsAll(join.keys())))) {
            return new Segment.Input(pipeline, resultKeys, Objects.requireNonNull(provided.routing()), null);
        }
        resultKeys.forEach(pruner::markRead);
        List<Expression> keys = Digest.sortCanonically(
                resultKeys.stream().filter(key -> !(key instanceof Literal)).toList());
        return new Segment.Input(
                pipeline, keys, choosePlacement(keys, inputName), new MergeOrder(keys, eventTieBreakers));
    }

    /** Ends {@code pipeline} at {@code node}, with the grouping and the order that it declares. */
    private Segment.Input finishInput(LogicalNode node, List<Expression> arguments) {
        InputRequirements required = node.getInputRequirements().getFirst();
        boolean needsMerge = switch (required.order()) {
            case IGNORED -> false;
            // A source row has a position, but a window result gets one only from a merge.
            case COMPARED -> !eventTieBreakers.isEmpty();
            case SEQUENTIAL -> true;
        };
        Stream<SortKey> sortKeys = required.sortKeys().stream().map(bindings::resolveSortKey);
        return finishInput(
                required.groupKeys(),
                arguments,
                needsMerge ? Stream.concat(sortKeys, eventTieBreakers.stream()).toList() : null);
    }

    private Segment.Input finishInput(
            List<Expression> logicalKeys, List<Expression> arguments, @Nullable List<SortKey> tieBreakers) {
        return finishInput(logicalKeys, arguments, tieBreakers, /* defersKeyPredicates= */ true);
    }

    /**
     * Ends {@code pipeline} at a keyed operator. If {@code defersKeyPredicates}, predicates on its keys move to the next pipeline, so that queries
     * which differ only in them share the operator.
     *
     * @param tieBreakers null if the operator requires no order
     */
    private Segment.Input finishInput(
            List<Expression> logicalKeys,
            List<Expression> arguments,
            @Nullable List<SortKey> tieBreakers,
            boolean defersKeyPredicates) {
        List<Expression> resolvedKeys = bindings.resolveExpressions(logicalKeys);
        resultKeys = replaceConstantKeys(resolvedKeys);
        addErrorFilter(resolvedKeys, arguments);
        List<Expression> keys = Digest.sortCanonically(
                resultKeys.stream().filter(key -> !(key instanceof Literal)).toList());
        // The purpose of SINGLE is a selective query, so it filters before it moves rows.
        // Without keys, the operator may be the output, which no constant predicate can follow.
        RowPipeline.Split split = query.strategy() == Strategy.SINGLE || keys.isEmpty() || !defersKeyPredicates
                ? new RowPipeline.Split(pipeline, RowPipeline.EMPTY)
                : pipeline.splitKeyPredicates(keys);
        String rowsName = Digest.createName("rows", inputName, split.before().listOperators());
        Routing placement = choosePlacement(keys, rowsName);
        inputName = Digest.createName("input", rowsName, keys, placement);
        // GROUP BY a, b and GROUP BY b, a share their window results, but give them different event orders.
        distinguishInput(tieBreakers == null ? List.of() : tieBreakers);
        pipeline = split.after();
        provided = new StreamProperties(placement, null);
        return new Segment.Input(
                split.before(), keys, placement, tieBreakers == null ? null : new MergeOrder(keys, tieBreakers));
    }

    /** Prevents queries with different {@code properties} from sharing the next keyed operator. */
    private void distinguishInput(List<?> properties) {
        if (!properties.isEmpty()) {
            inputName = Digest.createName("input", inputName, properties);
        }
    }

    /** If equalities fix every key, the query selects one key of a shareable operator, so the keys stay. */
    private List<Expression> replaceConstantKeys(List<Expression> keys) {
        Map<Expression, Expression> constants = pipeline.findConstants();
        List<Expression> replaced =
                keys.stream().map(key -> constants.getOrDefault(key, key)).toList();
        return replaced.stream().allMatch(Literal.class::isInstance) ? keys : replaced;
    }

    private Routing choosePlacement(List<Expression> keys, String rowsName) {
        Placement chosen = query.placement();
        if (segments.isEmpty()
                && (chosen.getKeyGroupOffset() != 0
                        || !chosen.withOperatorGroup(0).equals(Placement.DEFAULT))) {
            return new Routing.ByHash(
                    chosen.keyIndexes().isEmpty()
                            ? keys
                            : chosen.keyIndexes().stream().map(keys::get).toList(),
                    chosen.maxParallelism(),
                    chosen.getKeyGroupOffset());
        }
        boolean forcedSingle = query.strategy() == Strategy.SINGLE && segments.isEmpty();
        return provided.findGrouping(forcedSingle ? List.of() : keys)
                .orElseGet(() -> forcedSingle || keys.isEmpty()
                        ? new Routing.ToSingle(Digest.chooseKeyGroup(rowsName))
                        : new Routing.ByHash(keys));
    }

    private ColumnReference bindColumn(ColumnReference logical, String label) {
        ColumnReference physical = new ColumnReference(Digest.createName(label, inputName), logical.type());
        bindings.bindColumn(logical.name(), physical);
        return physical;
    }

    private AggregateCall bindCall(AggregateCall call, String physicalName) {
        AggregateCall named = call.withName(physicalName);
        bindings.bindColumn(call.name(), named.toReference());
        if (call.function().hasTrait(AggregateDefinition.Trait.FALLIBLE)) {
            fallibleColumns.add(named.toReference());
        }
        return named;
    }

    private static List<SortKey> sortAscending(Stream<Expression> keys) {
        return keys.map(SortKey::ofAscending).toList();
    }
}
