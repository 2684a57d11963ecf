package io.bullpen.sql.binder;

import io.bullpen.data.QueryException;
import io.bullpen.data.SqlState;
import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.expression.Literal;
import io.bullpen.plan.expression.ScalarFunction;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNodeList;

/**
 * The terms of a GROUP BY clause, with ROLLUP and CUBE expanded.
 *
 * @param sets has one element unless the clause has such a call
 */
record GroupingSets(List<Set<Expression>> sets) {
    static final String GROUPING_FUNCTION = "GROUPING";

    private static final int MAX_SET_COUNT = 16;

    static GroupingSets ofTerms(List<Expression> terms) {
        return new GroupingSets(List.of(new LinkedHashSet<>(terms)));
    }

    static boolean hasExpansion(SqlNodeList clause) {
        return clause.stream().anyMatch(GroupingSets::isExpansion);
    }

    static GroupingSets bindClause(BindingContext context, SqlNodeList clause, Function<SqlNode, Expression> binder) {
        List<Set<Expression>> sets = List.of(Set.of());
        Map<Expression, String> textsByTerm = new HashMap<>();
        for (SqlNode item : clause) {
            Function<SqlNode, Expression> termBinder = node -> {
                Expression term = binder.apply(node);
                String other = textsByTerm.putIfAbsent(term, node.toString());
                if (hasExpansion(clause) && other != null && !other.equals(node.toString())) {
                    throw context.createUnsupportedError(
                            node, "two terms of this GROUP BY have the same value; group by one of them");
                }
                if (isExpansion(item) && term instanceof Literal) {
                    throw context.createUnsupportedError(node, "ROLLUP and CUBE take no constant; remove it");
                }
                return term;
            };
            sets = combineSets(
                    sets,
                    isExpansion(item)
                            ? expandCall((SqlCall) item, termBinder)
                            : List.of(Set.of(termBinder.apply(item))));
        }
        return new GroupingSets(sets);
    }

    /** Returns the terms of all sets, in the order of the clause. */
    List<Expression> listTerms() {
        return List.copyOf(sets.getFirst());
    }

    /** Returns false if {@code term} is NULL in the rows of some set. */
    boolean isAlwaysGrouped(Expression term) {
        return sets.stream().allMatch(set -> set.contains(term));
    }

    /** Returns a bit for each of {@code terms} that the set at {@code setIndex} omits. The last term has the lowest bit. */
    Expression buildOmissionMask(Expression setIndex, List<Expression> terms) {
        List<Expression> masks = sets.stream()
                .<Expression>map(set -> Literals.ofInt(terms.stream()
                        .mapToInt(term -> set.contains(term) ? 0 : 1)
                        .reduce(0, (mask, bit) -> 2 * mask + bit)))
                .toList();
        List<Expression> conditions = IntStream.range(0, sets.size() - 1)
                .mapToObj(index -> Conditions.buildComparison(ScalarFunction.EQUAL, setIndex, Literals.ofInt(index)))
                .toList();
        return conditions.isEmpty() ? masks.getFirst() : Conditions.buildCase(conditions, masks);
    }

    private static boolean isExpansion(SqlNode item) {
        return item instanceof SqlCall call && Set.of("ROLLUP", "CUBE").contains(SqlNodes.getFunctionName(call));
    }

    /** The first set has all terms. */
    private static List<Set<Expression>> expandCall(SqlCall call, Function<SqlNode, Expression> binder) {
        boolean isCube = SqlNodes.getFunctionName(call).equals("CUBE");
        List<Set<Expression>> sets = List.of(Set.of());
        for (SqlNode operand : call.getOperandList()) {
            List<SqlNode> nodes =
                    operand.getKind() == SqlKind.ROW ? ((SqlCall) operand).getOperandList() : List.of(operand);
            Set<Expression> unit = nodes.stream().map(binder).collect(Collectors.toCollection(LinkedHashSet::new));
            sets = isCube
                    ? combineSets(sets, List.of(unit, Set.of()))
                    : Stream.concat(combineSets(sets.subList(0, 1), List.of(unit)).stream(), sets.stream())
                            .toList();
        }
        return sets;
    }

    private static List<Set<Expression>> combineSets(List<Set<Expression>> first, List<Set<Expression>> second) {
        if (first.size() * second.size() > MAX_SET_COUNT) {
            throw new QueryException(
                    SqlState.PROGRAM_LIMIT_EXCEEDED,
                    "GROUP BY has more than %d sets of keys; split the query".formatted(MAX_SET_COUNT));
        }
        return first.stream()
                .flatMap(left -> second.stream()
                        .<Set<Expression>>map(right -> Stream.concat(left.stream(), right.stream())
                                .collect(Collectors.toCollection(LinkedHashSet::new))))
                .toList();
    }
}
