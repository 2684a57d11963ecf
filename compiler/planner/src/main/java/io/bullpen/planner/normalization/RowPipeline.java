package io.bullpen.planner.normalization;

import io.bullpen.plan.expression.Call;
import io.bullpen.plan.expression.ColumnReference;
import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.expression.Expressions;
import io.bullpen.plan.expression.Lambda;
import io.bullpen.plan.expression.Literal;
import io.bullpen.plan.physical.PhysicalOperator;
import io.bullpen.plan.physical.PhysicalOperator.Filter;
import io.bullpen.plan.physical.PhysicalOperator.LookupJoin;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The stateless operators before a keyed operator, in a canonical form.
 *
 * <p>An operator that reports errors must see exactly the rows that it sees in the logical plan, so nothing moves
 * across it. The joins and conjuncts after the last such operator cannot fail, and commute.
 *
 * @param fixed the operators up to and including the last one that reports errors
 */
public record RowPipeline(List<PhysicalOperator> fixed, List<LookupJoin> joins, List<Expression> conjuncts) {
    public static final RowPipeline EMPTY = new RowPipeline(List.of(), List.of(), List.of());

    /** A pipeline divided into what must precede a keyed operator and what may follow it. */
    public record Split(RowPipeline before, RowPipeline after) {}

    public RowPipeline {
        conjuncts = Digest.sortCanonically(conjuncts);
    }

    /** Returns true if the values of {@code known} determine the value of {@code expression}. */
    public static boolean isDetermined(Expression expression, Collection<Expression> known) {
        return expression instanceof Literal
                || expression instanceof Lambda
                || known.contains(expression)
                || (expression instanceof Call call
                        && call.arguments().stream().allMatch(argument -> isDetermined(argument, known)));
    }

    public static List<ColumnReference> listColumns(LookupJoin join) {
        return IntStream.range(0, join.columnNames().size())
                .mapToObj(i -> new ColumnReference(
                        join.columnNames().get(i), join.table().columns().get(i).type()))
                .toList();
    }

    RowPipeline addInfallibleFilter(Expression predicate) {
        return new RowPipeline(fixed, joins, concatenateLists(conjuncts, Expressions.splitConjuncts(predicate)));
    }

    RowPipeline addJoin(LookupJoin join) {
        return new RowPipeline(fixed, concatenateLists(joins, List.of(join)), conjuncts);
    }

    RowPipeline addFallibleOperator(PhysicalOperator operator) {
        return new RowPipeline(concatenateLists(listOperators(), List.of(operator)), List.of(), List.of());
    }

    /** Removes the rows with an error in {@code expressions}, given that {@code fallibleColumns} may hold one. */
    RowPipeline addErrorFilter(Stream<Expression> expressions, Set<ColumnReference> fallibleColumns) {
        List<Expression> fallible = expressions
                .filter(expression -> Expressions.canFail(expression, fallibleColumns))
                .toList();
        return fallible.isEmpty()
                ? this
                : addFallibleOperator(new PhysicalOperator.ErrorFilter(Digest.sortCanonically(fallible)));
    }

    List<Expression> listExpressions() {
        return listOperators().stream()
                .flatMap(operator -> switch (operator) {
                    case Filter filter -> Stream.of(filter.predicate());
                    case LookupJoin join -> join.keys().stream();
                    default -> ((PhysicalOperator.ErrorFilter) operator).expressions().stream();
                })
                .toList();
    }

    /** Returns the operators, with each conjunct before every join that it does not need. */
    public List<PhysicalOperator> listOperators() {
        List<PhysicalOperator> reversed = new ArrayList<>();
        List<Expression> remaining = new ArrayList<>(conjuncts);
        for (LookupJoin join : joins.reversed()) {
            List<Expression> dependent = remaining.stream()
                    .filter(conjunct -> readsJoin(List.of(conjunct), join))
                    .toList();
            remaining.removeAll(dependent);
            addFilter(reversed, dependent);
            reversed.add(join);
        }
        addFilter(reversed, remaining);
        return concatenateLists(fixed, reversed.reversed());
    }

    /** Returns true if {@code expressions} can be evaluated on the input of this pipeline, without errors. */
    public boolean canEvaluateOnInput(List<Expression> expressions) {
        return expressions.stream().noneMatch(Expressions::canFail)
                && listOperators().stream()
                        .noneMatch(operator -> operator instanceof LookupJoin join && readsJoin(expressions, join));
    }

    public List<LookupJoin> findJoinsReadBy(List<Expression> expressions) {
        return joins.stream().filter(join -> readsJoin(expressions, join)).toList();
    }

    /** Returns the expressions that an equality fixes to a literal in every output row. */
    Map<Expression, Expression> findConstants() {
        Map<Expression, Expression> constants = new HashMap<>();
        for (Expression conjunct : conjuncts) {
            ValueList.matchPredicate(conjunct)
                    .filter(list -> list.values().size() == 1)
                    .ifPresent(list ->
                            constants.putIfAbsent(list.operand(), list.values().getFirst()));
        }
        return constants;
    }

    /** Separates everything that cannot fail and that {@code keys} do not need. */
    Split splitInfallibleOperators(List<Expression> keys) {
        return splitOperators(findJoinsReadBy(keys).isEmpty() ? joins : List.of(), conjuncts);
    }

    /** Separates the conjuncts that keep either all rows of a key or none, at all times. */
    Split splitKeyPredicates(List<Expression> keys) {
        return splitOperators(List.of(), keys);
    }

    /**
     * Separates the joins and conjuncts that {@code keys} determine within one version of the reference tables. They
     * may follow a pane, which ends at every new version, but not an operator whose state spans versions.
     *
     * @param arguments the other expressions that the pane evaluates
     */
    public Split splitAtPane(List<Expression> keys, List<Expression> arguments) {
        List<Expression> known = new ArrayList<>(keys);
        List<LookupJoin> deferred = new ArrayList<>();
        for (LookupJoin join : joins) {
            if (join.keys().stream().allMatch(key -> isDetermined(key, known))) {
                deferred.add(join);
                known.addAll(listColumns(join));
            }
        }
        Split split = splitOperators(deferred, known);
        List<Expression> evaluatedBefore = new ArrayList<>(concatenateLists(keys, arguments));
        evaluatedBefore.addAll(split.before.conjuncts);
        split.before.joins.forEach(join -> evaluatedBefore.addAll(join.keys()));
        return deferred.stream().anyMatch(join -> readsJoin(evaluatedBefore, join)) ? splitKeyPredicates(keys) : split;
    }

    /** Rewrites the joins and conjuncts. */
    public RowPipeline substituteExpressions(Map<Expression, Expression> replacements) {
        List<LookupJoin> rewritten = joins.stream()
                .map(join -> new LookupJoin(
                        join.table(),
                        Expressions.substituteAll(join.keys(), replacements),
                        join.columnNames(),
                        join.outer()))
                .toList();
        return new RowPipeline(fixed, rewritten, Expressions.substituteAll(conjuncts, replacements));
    }

    private Split splitOperators(List<LookupJoin> deferredJoins, List<Expression> known) {
        List<Expression> before = new ArrayList<>();
        List<Expression> after = new ArrayList<>();
        conjuncts.forEach(conjunct -> (isDetermined(conjunct, known) ? after : before).add(conjunct));
        List<LookupJoin> keptJoins =
                joins.stream().filter(join -> !deferredJoins.contains(join)).toList();
        return new Split(new RowPipeline(fixed, keptJoins, before), new RowPipeline(List.of(), deferredJoins, after));
    }

    private static boolean readsJoin(List<Expression> expressions, LookupJoin join) {
        return !Collections.disjoint(Expressions.collectColumns(expressions), listColumns(join));
    }

    private static void addFilter(List<PhysicalOperator> operators, List<Expression> conjuncts) {
        if (!conjuncts.isEmpty()) {
            operators.add(new Filter(Expressions.combineConjuncts(conjuncts)));
        }
    }

    private static <T> List<T> concatenateLists(List<T> first, List<T> second) {
        return Stream.concat(first.stream(), second.stream()).toList();
    }
}
