package io.bullpen.planner.normalization;

import io.bullpen.data.SqlType;
import io.bullpen.plan.expression.Call;
import io.bullpen.plan.expression.ColumnReference;
import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.expression.Expressions;
import io.bullpen.plan.expression.Literal;
import io.bullpen.plan.expression.NamedExpression;
import io.bullpen.plan.expression.ScalarFunction;
import io.bullpen.plan.expression.SortKey;
import io.bullpen.plan.logical.JoinRange;
import io.bullpen.plan.logical.StreamJoinNode;
import io.bullpen.plan.physical.PhysicalOperator;
import io.bullpen.plan.physical.PhysicalOperator.Join;
import io.bullpen.plan.physical.Routing;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Rewrites a join of streams so that many queries share it. The join stores input columns, not expressions over them, and
 * what differs among queries follows it: their start times, and for an ASOF join also the tolerance, the choice between
 * inner and left, and the filters of the left input.
 */
final class JoinNormalizer {
    /** The placement is permanent, so one input does not impose a routing that limits the other to fewer tasks. */
    private static final int MIN_IMPOSED_PARALLELISM = 16;

    /**
     * Up to this retention, an equality in WHERE is tested among the rows of a key, which the join indexes anew in each step. That
     * needs no exchange of its own, and no key for each value.
     */
    private static final long MAX_TESTED_RETENTION_NANOS = Duration.ofSeconds(2).toNanos();

    private final StreamJoinNode join;
    private final JoinRange range;
    private final long startNanos;
    private final Set<ColumnReference> fallibleColumns = new HashSet<>();
    private final Side left;
    private final Side right;
    private final Routing placement;
    private final String name;
    private final List<Expression> keyColumns;
    private final List<Expression> resultKeys;

    /** The left and the right operand of each equality that is a condition of the inner join, and not a key. */
    private final List<List<Expression>> testedPairs;

    /** One input, and the columns that the join takes from it. */
    private final class Side {
        private final int index;
        private final NormalizedRows rows;
        private final List<Expression> keys;
        private final RowPipeline.Split split;
        private final List<NamedExpression> columns = new ArrayList<>();
        private final Map<Expression, Expression> replacements = new HashMap<>();

        Side(int index, NormalizedRows rows, List<List<Expression>> keyPairs) {
            this.index = index;
            this.rows = rows;
            keys = keyPairs.stream().map(pair -> pair.get(index)).toList();
            RowPipeline pipeline = rows.pipeline().addErrorFilter(keys.stream(), rows.fallibleColumns());
            if (index > 0) {
                split = new RowPipeline.Split(pipeline, RowPipeline.EMPTY);
            } else {
                split = storesLeftRows() ? pipeline.splitKeyPredicates(keys) : pipeline.splitInfallibleOperators(keys);
            }
        }

        List<?> describeRows() {
            return List.of(rows.name(), split.before().listOperators(), rows.tieBreakers());
        }

        void addFixedColumns() {
            columns.add(new NamedExpression(Join.INPUT_INDEX.name(), Literal.of(index, SqlType.INT)));
            for (int i = 0; i < keys.size(); i++) {
                columns.add(new NamedExpression(((ColumnReference) keyColumns.get(i)).name(), keys.get(i)));
                if (!(keys.get(i) instanceof Literal)) {
                    replacements.putIfAbsent(keys.get(i), keyColumns.get(i));
                }
            }
            split.after().joins().stream()
                    .flatMap(lookup -> RowPipeline.listColumns(lookup).stream())
                    .forEach(column -> replacements.put(column, column));
        }

        /** Rewrites an expression over this input for the output of the join. */
        Expression translateExpression(Expression expression) {
            Expressions.collectColumns(expression)
                    .forEach(column -> replacements.computeIfAbsent(column, this::addColumn));
            return Expressions.substitute(expression, replacements);
        }

        Stream<SortKey> translateOrder(List<SortKey> order) {
            return order.stream().map(key -> key.withExpression(translateExpression(key.expression())));
        }

        /** Returns true if the rows of this input are where {@code routing} of the key columns would send them. */
        boolean providesRouting(Routing routing) {
            Routing required = mapKeys(routing, keyColumns, keys);
            return findGrouping()
                    .filter(provided ->
                            provided.keys().equals(required.keys()) && StreamProperties.areAlike(provided, required))
                    .isPresent();
        }

        Optional<Routing> findGrouping() {
            return rows.provided()
                    .findGrouping(keys)
                    .filter(routing -> keys.isEmpty() || !routing.keys().isEmpty());
        }

        Segment.Branch buildBranch() {
            Routing required =
                    providesRouting(placement) ? findGrouping().orElseThrow() : mapKeys(placement, keyColumns, keys);
            var order = new PhysicalOperator.MergeOrder(keys, rows.tieBreakers());
            return new Segment.Branch(
                    rows.table(), rows.segments(), new Segment.Input(split.before(), keys, required, order));
        }

        private Expression addColumn(Expression source) {
            columns.add(new NamedExpression(Digest.createName("joined", name, index, source), source));
            if (Expressions.canFail(source, rows.fallibleColumns())) {
                fallibleColumns.add(columns.getLast().toReference());
            }
            return columns.getLast().toReference();
        }
    }

    JoinNormalizer(
            StreamJoinNode join,
            NormalizedRows leftRows,
            NormalizedRows rightRows,
            LaterFilters laterFilters,
            long startNanos) {
        this.join = join;
        this.startNanos = startNanos;
        range = join.range();
        UnaryOperator<List<Expression>> resolver = pair -> List.of(
                leftRows.bindings().resolveExpression(pair.getFirst()),
                rightRows.bindings().resolveExpression(pair.getLast()));
        List<List<Expression>> keyPairs = IntStream.range(0, join.leftKeys().size())
                .mapToObj(index -> resolver.apply(
                        List.of(join.leftKeys().get(index), join.rightKeys().get(index))))
                .toList();
        // These narrow the join, but are no part of the result key.
        List<List<Expression>> filterPairs =
                join.outer() || range.asOf() ? List.of() : laterFilters.listEqualities(leftRows, rightRows);
        List<List<Expression>> sortedFilterPairs =
                sortPairs(filterPairs.stream().map(resolver));
        boolean testsEqualities = !keyPairs.isEmpty() && range.getRetentionNanos() <= MAX_TESTED_RETENTION_NANOS;
        testedPairs = sortedFilterPairs.stream()
                .filter(pair -> testsEqualities && !keyPairs.contains(pair))
                .toList();
        List<List<Expression>> sortedPairs = sortPairs(
                Stream.concat(keyPairs.stream(), testsEqualities ? Stream.empty() : sortedFilterPairs.stream()));
        left = new Side(0, leftRows, sortedPairs);
        right = new Side(1, rightRows, sortedPairs);
        String rowsName = Digest.createName("rows", left.describeRows(), right.describeRows());
        name = range.asOf()
                ? Digest.createName("asof", rowsName, sortedPairs, range.upperNanos())
                : Digest.createName(
                        "interval", rowsName, sortedPairs, range.upperNanos(), range.lowerNanos(), join.outer());
        Function<List<Expression>, Expression> keyNamer = pair -> new ColumnReference(
                Digest.createName("key", name, pair), pair.getFirst().type());
        keyColumns = sortedPairs.stream().map(keyNamer).toList();
        resultKeys = keyPairs.stream().map(keyNamer).toList();
        placement = choosePlacement();
    }

    /** Binds the columns in the empty {@code bindings}. {@code stateIds} maps the name of an operator to its ID. */
    NormalizedRows normalizeJoin(ColumnBindings bindings, UnaryOperator<String> stateIds) {
        left.addFixedColumns();
        right.addFixedColumns();
        if (range.asOf()) {
            left.columns.add(new NamedExpression(PhysicalOperator.SEQUENCE.name(), PhysicalOperator.SEQUENCE));
        }
        bindColumns(bindings);
        Expression condition = bindings.resolveExpression(join.condition());
        RowPipeline pipeline = buildPipeline(condition);
        List<SortKey> tieBreakers = listTieBreakers();
        if (join.outer() && !range.asOf() && range.lowerNanos() < 0) {
            // Whether a left row has a match depends on the start, so only queries with equal starts share this join.
            condition = Expressions.combineConjuncts(
                    Stream.concat(listStartChecks(Join.RIGHT_TIME).stream(), Stream.of(condition))
                            .toList());
        }
        if (!testedPairs.isEmpty()) {
            condition = Expressions.combineConjuncts(testedPairs.stream()
                    .map(pair -> buildPredicate(
                            ScalarFunction.EQUAL,
                            left.translateExpression(pair.getFirst()),
                            right.translateExpression(pair.getLast())))
                    .toList());
        }
        String stateName = Digest.createName("join", name, condition);
        var operator = new Join(
                List.of(left.columns, right.columns),
                keyColumns,
                range,
                condition,
                join.outer() || range.asOf(),
                placement,
                List.of(),
                List.of());
        var provided = new StreamProperties(
                placement,
                tieBreakers.isEmpty()
                        ? new PhysicalOperator.MergeOrder(Digest.sortCanonically(keyColumns), List.of())
                        : null);
        return new NormalizedRows(
                left.rows.table(),
                List.of(new Segment.Combination(
                        List.of(left.buildBranch(), right.buildBranch()),
                        stateIds.apply(stateName),
                        operator,
                        provided)),
                pipeline,
                stateName,
                bindings,
                fallibleColumns,
                provided,
                tieBreakers,
                resultKeys);
    }

    private static List<List<Expression>> sortPairs(Stream<List<Expression>> pairs) {
        return pairs.distinct()
                .sorted(Comparator.comparing(pair -> Digest.createName("", pair)))
                .toList();
    }

    private boolean storesLeftRows() {
        return !range.asOf() || range.getDelayNanos() > 0;
    }

    /** Prefers to leave the right rows in their tasks, because they are usually more. */
    private Routing choosePlacement() {
        return Stream.of(right, left)
                .flatMap(side -> side.findGrouping().map(routing -> mapKeys(routing, side.keys, keyColumns)).stream())
                .filter(routing -> routing.getMaxParallelism() >= MIN_IMPOSED_PARALLELISM
                        || keyColumns.isEmpty()
                        || (left.providesRouting(routing) && right.providesRouting(routing)))
                .findFirst()
                .orElseGet(() -> keyColumns.isEmpty()
                        ? new Routing.ToSingle(Digest.chooseKeyGroup(name))
                        : new Routing.ByHash(keyColumns));
    }

    private static Routing mapKeys(Routing routing, List<Expression> oldKeys, List<Expression> newKeys) {
        return routing.withKeys(routing.keys().stream()
                .map(key -> newKeys.get(oldKeys.indexOf(key)))
                .toList());
    }

    private void bindColumns(ColumnBindings bindings) {
        for (ColumnReference logical : left.rows.bindings().listColumns()) {
            bindings.bindColumn(
                    logical.name(),
                    left.translateExpression(left.rows.bindings().inlineColumns(logical)));
        }
        Expression matched = buildMatchCheck();
        for (ColumnReference logical : right.rows.bindings().listColumns()) {
            Expression value = right.translateExpression(right.rows.bindings().inlineColumns(logical));
            boolean nullWithoutMatch = value instanceof ColumnReference
                    && !keyColumns.contains(value)
                    && listAsOfChecks().isEmpty();
            bindings.bindColumn(
                    logical.name(),
                    !join.outer() || nullWithoutMatch
                            ? value
                            : new Call(
                                    ScalarFunction.CASE,
                                    List.of(matched, value, new Literal(null, value.type())),
                                    value.type()));
        }
    }

    private RowPipeline buildPipeline(Expression condition) {
        left.split.after().listExpressions().forEach(left::translateExpression);
        RowPipeline pipeline = left.split.after().substituteExpressions(left.replacements);
        List<Expression> checks = new ArrayList<>(storesLeftRows() ? listStartChecks(Join.LEFT_TIME) : List.of());
        if (!join.outer()) {
            checks.addAll(range.asOf() ? List.of(buildMatchCheck()) : listStartChecks(Join.RIGHT_TIME));
        }
        for (Expression check : checks) {
            pipeline = pipeline.addInfallibleFilter(check);
        }
        return Expressions.canFail(condition, fallibleColumns)
                ? pipeline.addFallibleOperator(new PhysicalOperator.Filter(buildPredicate(
                        ScalarFunction.OR, buildPredicate(ScalarFunction.IS_NULL, Join.RIGHT_TIME), condition)))
                : pipeline;
    }

    private Expression buildMatchCheck() {
        List<Expression> checks = listAsOfChecks();
        return checks.isEmpty()
                ? buildPredicate(ScalarFunction.NOT, buildPredicate(ScalarFunction.IS_NULL, Join.RIGHT_TIME))
                : Expressions.combineConjuncts(checks);
    }

    /** If the last right row is too old for this query, then so are all others. */
    private List<Expression> listAsOfChecks() {
        List<Expression> checks = new ArrayList<>(range.asOf() ? listStartChecks(Join.RIGHT_TIME) : List.of());
        if (range.asOf() && range.lowerNanos() != JoinRange.UNBOUNDED) {
            checks.add(buildPredicate(
                    ScalarFunction.LESS_OR_EQUAL, Join.AGE, Literal.of(-range.lowerNanos(), SqlType.BIGINT)));
        }
        return checks;
    }

    private List<Expression> listStartChecks(ColumnReference time) {
        return startNanos == Long.MIN_VALUE
                ? List.of()
                : List.of(buildPredicate(ScalarFunction.GREATER_OR_EQUAL, time, Literal.of(startNanos, time.type())));
    }

    private List<SortKey> listTieBreakers() {
        if (range.asOf()) {
            return left.translateOrder(left.rows.tieBreakers()).toList();
        }
        return Stream.of(
                        Stream.of(SortKey.ofAscending(Join.LEFT_TIME)),
                        left.translateOrder(left.rows.listOrderKeys()),
                        Stream.of(SortKey.ofAscending(Join.RIGHT_TIME)),
                        right.translateOrder(right.rows.listOrderKeys()))
                .flatMap(Function.identity())
                .toList();
    }

    private static Expression buildPredicate(ScalarFunction function, Expression... arguments) {
        return new Call(function, List.of(arguments), SqlType.BOOLEAN);
    }
}
