package io.bullpen.planner.normalization;

import io.bullpen.data.SqlType;
import io.bullpen.data.TypeKind;
import io.bullpen.plan.expression.Call;
import io.bullpen.plan.expression.ColumnReference;
import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.expression.Expressions;
import io.bullpen.plan.expression.Literal;
import io.bullpen.plan.expression.NamedExpression;
import io.bullpen.plan.expression.ScalarFunction;
import io.bullpen.plan.expression.SortKey;
import io.bullpen.plan.logical.TableJoinNode;
import io.bullpen.plan.physical.PhysicalOperator;
import io.bullpen.plan.physical.Routing;
import io.bullpen.plan.physical.TableSearch;
import io.bullpen.plan.table.SecondaryIndex;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Rewrites a join with any number of reference rows. Like a union it moves no row, and keeps the order in columns. */
final class TableJoinNormalizer {
    private final TableJoinNode join;
    private final NormalizedRows input;
    private final List<Expression> keys;
    private final RowPipeline pipeline;
    private final List<ColumnReference> tableColumns;
    private final Expression condition;
    private final String name;
    private final Map<ColumnReference, Expression> valuesByColumn = new LinkedHashMap<>();
    private final Set<ColumnReference> fallibleColumns = new HashSet<>();

    TableJoinNormalizer(TableJoinNode join, NormalizedRows input) {
        this.join = join;
        this.input = input;
        keys = input.bindings().resolveExpressions(join.keys());
        pipeline = input.pipeline().addErrorFilter(keys.stream(), input.fallibleColumns());
        String searchName = Digest.createName(
                "table_search",
                input.name(),
                pipeline.listOperators(),
                join.table().name(),
                join.keyColumns(),
                keys);
        tableColumns = join.table().columns().stream()
                .map(column ->
                        new ColumnReference(Digest.createName("found", searchName, column.name()), column.type()))
                .toList();
        Map<Expression, Expression> renamed = new HashMap<>();
        for (ColumnReference column : tableColumns) {
            renamed.put(new ColumnReference(join.columnNames().get(renamed.size()), column.type()), column);
        }
        condition = input.bindings().resolveExpression(Expressions.substitute(join.condition(), renamed));
        name = Digest.createName("table_join", searchName, condition, join.kind());
    }

    /** Binds the columns in the empty {@code bindings}. {@code stateIds} maps the name of an operator to its ID. */
    NormalizedRows normalizeJoin(ColumnBindings bindings, UnaryOperator<String> stateIds) {
        for (ColumnReference logical : input.bindings().listColumns()) {
            bindings.bindColumn(logical.name(), addColumn(input.bindings().inlineColumns(logical)));
        }
        // EXPLAIN RESULT reads the position of the source row after the join.
        bindings.bindColumn(
                PhysicalOperator.SEQUENCE.name(), addColumn(input.bindings().inlineColumns(PhysicalOperator.SEQUENCE)));
        boolean testsExistence = join.kind() == TableJoinNode.Kind.EXISTS;
        for (int index = 0; index < tableColumns.size(); index++) {
            ColumnReference column = tableColumns.get(index);
            bindings.bindColumn(
                    join.columnNames().get(index), testsExistence ? new Literal(null, column.type()) : column);
        }
        var matched = new ColumnReference(Digest.createName("matched", name), SqlType.BOOLEAN);
        bindings.bindColumn(join.matchedName(), matched);
        TableSearch search = planSearch();
        if (search.fallible()) {
            fallibleColumns.add(matched);
        }

        List<SortKey> tieBreakers = new ArrayList<>();
        input.listOrderKeys().forEach(key -> tieBreakers.add(key.withExpression(addColumn(key.expression()))));
        if (!testsExistence) {
            join.table()
                    .primaryKeyIndexes()
                    .forEach(index -> tieBreakers.add(SortKey.ofAscending(tableColumns.get(index))));
        }
        Routing routing = input.provided().routing();
        var provided =
                new StreamProperties(routing == null ? null : routing.withKeys(addColumns(routing.keys())), null);
        List<Expression> resultKeys = addColumns(input.keys());
        valuesByColumn.put(PhysicalOperator.SEQUENCE, Literal.of(-1, SqlType.BIGINT));
        List<NamedExpression> columns = valuesByColumn.entrySet().stream()
                .map(column -> new NamedExpression(column.getKey().name(), column.getValue()))
                .toList();
        var operator =
                new PhysicalOperator.TableJoin(List.of(columns), search, tableColumns, condition, join.kind(), matched);
        var branch = new Segment.Branch(
                input.table(),
                input.segments(),
                new Segment.Input(pipeline, List.of(), new Routing.ByHash(List.of()), null));
        return new NormalizedRows(
                input.table(),
                List.of(new Segment.Combination(List.of(branch), stateIds.apply(name), operator, provided)),
                testsExistence
                        ? RowPipeline.EMPTY
                        : RowPipeline.EMPTY.addErrorFilter(Stream.of(matched), fallibleColumns),
                name,
                bindings,
                fallibleColumns,
                provided,
                tieBreakers,
                resultKeys);
    }

    /** The range column is the first among those with bounds on the most sides. */
    private TableSearch planSearch() {
        int rangeColumn = IntStream.range(0, tableColumns.size())
                .boxed()
                .filter(index -> countBoundedSides(index) > 0)
                .min(Comparator.comparingInt(index -> -countBoundedSides(index)))
                .orElse(SecondaryIndex.Columns.NO_RANGE);
        boolean hasRange = rangeColumn != SecondaryIndex.Columns.NO_RANGE;
        List<Expression> guards = Expressions.splitConjuncts(condition).stream()
                .filter(this::readsOnlyInput)
                .toList();
        return new TableSearch(
                join.table(),
                new SecondaryIndex.Columns(join.keyColumns(), rangeColumn),
                keys,
                hasRange ? listBounds(rangeColumn, true) : List.of(),
                hasRange ? listBounds(rangeColumn, false) : List.of(),
                guards.isEmpty() ? Literal.of(true, SqlType.BOOLEAN) : Expressions.combineConjuncts(guards),
                Expressions.canFail(condition, input.fallibleColumns()));
    }

    private int countBoundedSides(int columnIndex) {
        return Math.min(1, listBounds(columnIndex, true).size())
                + Math.min(1, listBounds(columnIndex, false).size());
    }

    /** Returns the values of the input by which the condition bounds a column of the table, from below if {@code lower}. */
    private List<Expression> listBounds(int columnIndex, boolean lower) {
        ColumnReference column = tableColumns.get(columnIndex);
        List<Expression> bounds = new ArrayList<>();
        for (Expression conjunct : Expressions.splitConjuncts(condition)) {
            if (!(conjunct instanceof Call comparison) || !SecondaryIndex.supportsRange(column.type())) {
                continue;
            }
            List<Expression> operands = comparison.arguments();
            // Each list has the smaller operand first.
            List<List<Expression>> inequalities = switch (comparison.function()) {
                case LESS, LESS_OR_EQUAL -> List.of(operands);
                case GREATER, GREATER_OR_EQUAL -> List.of(operands.reversed());
                case EQUAL -> List.of(operands, operands.reversed());
                default -> List.of();
            };
            for (List<Expression> inequality : inequalities) {
                Expression bound = inequality.get(lower ? 0 : 1);
                if (removeWidening(inequality.get(lower ? 1 : 0)).equals(column) && readsOnlyInput(bound)) {
                    bounds.add(bound);
                }
            }
        }
        return bounds;
    }

    /** Returns the operand of a cast that cannot fail, and that changes a value by no more than the rounding to DOUBLE. */
    private static Expression removeWidening(Expression expression) {
        if (!(expression instanceof Call(ScalarFunction function, List<Expression> arguments, SqlType type))
                || function != ScalarFunction.CAST
                || Expressions.canFail(expression)) {
            return expression;
        }
        SqlType source = arguments.getFirst().type();
        boolean isExact = source.isInteger() || source.kind() == TypeKind.DECIMAL;
        boolean widens = switch (type.kind()) {
            case DOUBLE -> isExact;
            case INT, BIGINT, DECIMAL -> isExact && type.scale() >= source.scale();
            case TIMESTAMP ->
                source.kind() == TypeKind.TIMESTAMP && type.getResolutionNanos() <= source.getResolutionNanos();
            default -> false;
        };
        return widens ? arguments.getFirst() : expression;
    }

    private boolean readsOnlyInput(Expression expression) {
        return Collections.disjoint(Expressions.collectColumns(expression), tableColumns);
    }

    private List<Expression> addColumns(List<Expression> values) {
        return values.stream()
                .map(value -> value instanceof Literal ? value : addColumn(value))
                .toList();
    }

    private ColumnReference addColumn(Expression value) {
        var column = new ColumnReference(Digest.createName("repeated", name, value), value.type());
        valuesByColumn.put(column, value);
        if (Expressions.canFail(value, input.fallibleColumns())) {
            fallibleColumns.add(column);
        }
        return column;
    }
}
