package io.bullpen.sql.binder;

import io.bullpen.data.QueryException;
import io.bullpen.data.SqlState;
import io.bullpen.data.TypeKind;
import io.bullpen.plan.expression.Call;
import io.bullpen.plan.expression.ColumnReference;
import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.expression.Expressions;
import io.bullpen.plan.expression.ScalarFunction;
import io.bullpen.plan.logical.LogicalPlan;
import io.bullpen.sql.ComputedRows;
import io.bullpen.sql.ComputedRows.Join.Kind;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlJoin;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNodeList;
import org.jspecify.annotations.Nullable;

/** Binds a join of stored rows, or of time ranges, which can be of any kind and have any condition. */
final class StoredJoinBinder {
    private final BindingContext context;
    private final Relation left;
    private final Relation right;
    private final Kind kind;
    private final List<Expression> conjuncts = new ArrayList<>();
    private ComputedRows.Join.@Nullable AsOf asOf;

    /** Both inputs must be stored rows. */
    private StoredJoinBinder(BindingContext context, Relation left, Relation right, Kind kind) {
        this.context = context;
        this.left = ComputedTables.renameColumns(context, left);
        this.right = ComputedTables.renameColumns(context, right);
        this.kind = kind;
    }

    /** {@code refusal} says why the join is none of those that a standing query can have. */
    static Relation bindJoin(
            BindingContext context, SqlJoin join, Relation left, Relation right, QueryException refusal) {
        Kind kind = switch (join.getJoinType()) {
            case INNER, COMMA, CROSS -> Kind.INNER;
            case LEFT -> Kind.LEFT;
            case RIGHT -> Kind.RIGHT;
            case FULL -> Kind.FULL;
            default -> throw refusal;
        };
        if (join.isNatural() || !context.canStoreRows(right)) {
            throw refusal;
        }
        ComputedTables tables = context.getComputedTables();
        var binder =
                new StoredJoinBinder(context, tables.storeRows(left, refusal), tables.storeRows(right, refusal), kind);
        return context.locateErrors(
                Objects.requireNonNullElse(join.getCondition(), join.getRight()), () -> binder.bindCondition(join));
    }

    /** Returns {@code input} with a last field that has the only value of the scalar {@code subquery}, and that no name finds. */
    static Relation joinScalar(BindingContext context, Relation input, Relation subquery) {
        if (subquery.scope().fields().size() != 1) {
            throw new QueryException(
                    SqlState.SYNTAX_ERROR,
                    "the subquery has %d columns; select one"
                            .formatted(subquery.scope().fields().size()));
        }
        ComputedTables tables = context.getComputedTables();
        String message =
                "a subquery in WHERE needs an end of each stream; bound their event times, or use JOIN to read a reference table";
        var binder = new StoredJoinBinder(
                context, tables.storeRows(input, message), tables.storeRows(subquery, message), Kind.SCALAR);
        Expression value = binder.right.scope().fields().getFirst().expression();
        return tables.defineTable(
                binder.left.scope().appendFields(List.of(new NameScope.Field("$subquery", "", value, true))),
                binder::resolveTable);
    }

    private Relation bindCondition(SqlJoin join) {
        NameScope scope = left.scope().appendFields(right.scope().fields());
        boolean isAsOf = context.isAsOfJoin(join);
        List<Expression> tolerances = new ArrayList<>();
        if (join.getCondition() instanceof SqlNodeList names) {
            scope = bindUsing(names, isAsOf);
        } else if (join.getCondition() != null) {
            ExpressionBinder binder = new ExpressionBinder(context, scope);
            for (SqlNode conjunct : SqlNodes.flattenCalls(join.getCondition(), SqlKind.AND)) {
                if (SqlNodes.unwrapCall(conjunct, SqlKind.EQUALS) instanceof SqlIdentifier name
                        && name.names.contains(DialectRewriter.TOLERANCE_NAME)) {
                    tolerances.add(binder.bindExpression(((SqlCall) conjunct).<SqlNode>operand(1)));
                } else {
                    conjuncts.addAll(Expressions.splitConjuncts(binder.bindCondition(conjunct)));
                }
            }
        }
        if (isAsOf || !tolerances.isEmpty()) {
            bindAsOf(isAsOf, tolerances);
        }
        return context.getComputedTables().defineTable(scope, this::resolveTable);
    }

    /** The last column of an ASOF join is its time. Where the left row can be missing, an unqualified column is that of either row. */
    private NameScope bindUsing(SqlNodeList names, boolean isAsOf) {
        List<Expression> commonValues = new ArrayList<>();
        NameScope scope = JoinBinder.bindUsing(left.scope(), right.scope(), names, (leftValue, rightValue) -> {
            boolean isTime = isAsOf && commonValues.size() == names.size() - 1;
            conjuncts.add(Conditions.buildComparison(
                    isTime ? ScalarFunction.GREATER_OR_EQUAL : ScalarFunction.EQUAL, leftValue, rightValue));
            commonValues.add(
                    kind.keepsRightRows() ? Conditions.buildCoalesce(List.of(leftValue, rightValue)) : leftValue);
        });
        List<NameScope.Field> fields = new ArrayList<>(scope.fields());
        for (int index = 0; kind.keepsRightRows() && index < commonValues.size(); index++) {
            NameScope.Field field = fields.get(index);
            fields.set(index, new NameScope.Field("", field.name(), commonValues.get(index)));
            fields.add(new NameScope.Field(field.table(), field.name(), field.expression(), true));
        }
        return new NameScope(fields);
    }

    private void bindAsOf(boolean isAsOf, List<Expression> tolerances) {
        List<Expression> comparisons = conjuncts.stream()
                .filter(conjunct -> !readsOnly(conjunct, left)
                        && !readsOnly(conjunct, right)
                        && findKey(conjunct).isEmpty())
                .toList();
        ComputedRows.Join.AsOf found = isAsOf && comparisons.size() == 1 ? findAsOf(comparisons.getFirst()) : null;
        if (found == null) {
            throw new QueryException(
                    SqlState.FEATURE_NOT_SUPPORTED,
                    "an ASOF JOIN compares its inputs only by equal keys and by l.time >= r.time, and only it has a TOLERANCE; move other conditions to WHERE");
        }
        asOf = found;
        for (Expression tolerance : tolerances) {
            Expression earliest = Arithmetic.applyInterval(
                    ScalarFunction.SUBTRACT,
                    found.leftTime(),
                    WindowTableBinder.requireLength(tolerance, "the tolerance", 0));
            conjuncts.add(Conditions.buildComparison(ScalarFunction.GREATER_OR_EQUAL, found.rightTime(), earliest));
        }
    }

    private ComputedRows.Join.@Nullable AsOf findAsOf(Expression comparison) {
        if (!(comparison instanceof Call(ScalarFunction function, List<Expression> arguments, var _))) {
            return null;
        }
        List<Expression> operands = switch (function) {
            case GREATER, GREATER_OR_EQUAL -> arguments;
            case LESS, LESS_OR_EQUAL -> arguments.reversed();
            default -> List.of();
        };
        return comparesInputs(operands)
                        && operands.stream().allMatch(operand -> operand.type().kind() == TypeKind.TIMESTAMP)
                ? new ComputedRows.Join.AsOf(
                        operands.getFirst(),
                        operands.getLast(),
                        function == ScalarFunction.GREATER || function == ScalarFunction.LESS)
                : null;
    }

    private ComputedRows resolveTable(Set<ColumnReference> required, List<Expression> filters) {
        List<Expression> leftKeys = new ArrayList<>();
        List<Expression> rightKeys = new ArrayList<>();
        List<Expression> residuals = new ArrayList<>();
        List<Expression> rightConditions = new ArrayList<>();
        // The conditions after an inner join can be its keys, as in FROM a, b WHERE a.k = b.k.
        List<Expression> all = kind == Kind.INNER && asOf == null
                ? Stream.concat(conjuncts.stream(), filters.stream()).distinct().toList()
                : conjuncts;
        for (Expression conjunct : all) {
            List<Expression> key = findKey(conjunct);
            if (!key.isEmpty()) {
                leftKeys.add(key.getFirst());
                rightKeys.add(key.getLast());
            } else if (!kind.keepsRightRows() && readsOnly(conjunct, right)) {
                rightConditions.add(conjunct);
            } else if (conjuncts.contains(conjunct)) {
                residuals.add(conjunct);
            }
        }
        // A row that an outer join pads could satisfy a later filter that its match does not.
        List<Expression> leftFilters = Stream.concat(
                        kind.keepsRightRows() ? Stream.of() : filters.stream(),
                        kind.keepsLeftRows() ? Stream.of() : conjuncts.stream())
                .filter(filter -> readsOnly(filter, left))
                .distinct()
                .toList();
        List<Expression> rightFilters = filters.stream()
                .filter(filter -> kind == Kind.RIGHT && readsOnly(filter, right))
                .toList();
        Set<ColumnReference> read = ComputedTables.uniteColumns(
                required,
                Stream.of(leftKeys, rightKeys, residuals).flatMap(List::stream).toList());
        return new ComputedRows.Join(
                resolveInput(left, read, leftFilters),
                resolveInput(
                        right.withFilter(
                                rightConditions.isEmpty() ? null : Expressions.combineConjuncts(rightConditions)),
                        read,
                        rightFilters),
                leftKeys,
                rightKeys,
                residuals.isEmpty() ? null : Expressions.combineConjuncts(residuals),
                asOf,
                kind);
    }

    private LogicalPlan resolveInput(Relation input, Set<ColumnReference> read, List<Expression> filters) {
        Set<ColumnReference> required = new LinkedHashSet<>(input.scope().collectColumns());
        required.retainAll(read);
        return context.getComputedTables().resolvePlan(input.node(), required, filters);
    }

    /** Returns the left and the right operand if {@code conjunct} equates the inputs, or else nothing. */
    private List<Expression> findKey(Expression conjunct) {
        if (conjunct instanceof Call(ScalarFunction function, List<Expression> operands, var _)
                && function == ScalarFunction.EQUAL
                && (operands.getFirst().type().kind() == TypeKind.DOUBLE)
                        == (operands.getLast().type().kind() == TypeKind.DOUBLE)) {
            return Stream.of(operands, operands.reversed())
                    .filter(this::comparesInputs)
                    .findFirst()
                    .orElse(List.of());
        }
        return List.of();
    }

    private boolean comparesInputs(List<Expression> operands) {
        return operands.size() == 2 && readsOnly(operands.getFirst(), left) && readsOnly(operands.getLast(), right);
    }

    private static boolean readsOnly(Expression expression, Relation input) {
        Set<ColumnReference> read = Expressions.collectColumns(expression);
        return !read.isEmpty() && input.scope().collectColumns().containsAll(read);
    }
}
