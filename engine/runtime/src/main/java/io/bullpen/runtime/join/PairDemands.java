package io.bullpen.runtime.join;

import io.bullpen.data.SqlType;
import io.bullpen.data.TypeKind;
import io.bullpen.plan.expression.Call;
import io.bullpen.plan.expression.ColumnReference;
import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.expression.Expressions;
import io.bullpen.plan.expression.Literal;
import io.bullpen.plan.expression.NamedExpression;
import io.bullpen.plan.expression.ScalarFunction;
import io.bullpen.plan.physical.PhysicalOperator.Join;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Necessary conditions for a pair of a join to have an effect. A pair must meet one <em>demand</em>, which has a predicate on
 * each row and any number of inequalities between them:
 *
 * <pre>
 * leftFactor * left measure + rightFactor * right measure + constant >= 0, with positive factors
 * </pre>
 *
 * <p>A row's <em>summary</em> is a mask of the demands whose predicate it meets, and its measures, rounded up. The union of masks and
 * the maximum of measures summarize many rows, so one test can exclude all of their pairs. A demand's bit is its index modulo 64.
 */
final class PairDemands {
    /** Exceeds the rounding errors of a few operations on doubles. */
    static final double RELATIVE_MARGIN = 0x1p-44;

    private static final int MAX_ALTERNATIVES = 8;
    private static final Literal TRUE = Literal.of(true, SqlType.BOOLEAN);

    private final List<Side> sides;
    private final Inequality[][] inequalities;
    private final List<Expression> equalities = new ArrayList<>();

    /**
     * A number of a row, or its negation. An error counts as infinite, so that the pair reaches the filter that reports it.
     *
     * @param acceptsNull true if NULL counts as an error, and false if it satisfies no inequality
     */
    record Measure(Expression value, boolean negated, boolean acceptsNull) {}

    /** What the rows of one input are summarized by. A mask has the bits of all predicates that are TRUE or an error. The
     * {@code equatedValues} must equal those of the other input in every pair, and a row's fingerprint is their hash. */
    record Side(
            Set<ColumnReference> columns,
            Map<Expression, Long> bitsByPredicate,
            List<Measure> measures,
            List<Expression> equatedValues) {
        /** Returns false if all rows have the same mask and no measure. */
        boolean isSelective() {
            return !measures.isEmpty() || !Set.of(TRUE).equals(bitsByPredicate.keySet());
        }

        boolean determinesValue(Expression expression) {
            return columns.containsAll(Expressions.collectColumns(expression));
        }
    }

    private record Inequality(
            int leftMeasure, double leftFactor, int rightMeasure, double rightFactor, double constant) {}

    /** Is met if all {@code predicates} are, and the form of no element of {@code bounds} is negative. */
    private record Demand(List<Expression> predicates, List<Bound> bounds) {
        static final Demand ALL = new Demand(List.of(), List.of());

        Demand intersectWith(Demand other) {
            return new Demand(
                    Stream.concat(predicates.stream(), other.predicates.stream())
                            .toList(),
                    Stream.concat(bounds.stream(), other.bounds.stream()).toList());
        }
    }

    private record Bound(LinearForm form, boolean acceptsNull) {}

    PairDemands(Join plan) {
        sides = plan.inputColumns().stream()
                .map(columns -> new Side(
                        columns.stream().map(NamedExpression::toReference).collect(Collectors.toSet()),
                        new LinkedHashMap<>(),
                        new ArrayList<>(),
                        new ArrayList<>()))
                .toList();
        if (!plan.outer()) {
            Expressions.splitConjuncts(plan.condition()).forEach(this::addEquality);
        }
        // A left row of an outer join that fails the condition still has a result, so that must not clear its mask.
        List<Demand> matches = parsePredicate(plan.condition(), /* acceptsNull= */ true).stream()
                .map(demand -> new Demand(
                        demand.predicates.stream()
                                .filter(predicate -> !sides.getFirst().determinesValue(predicate))
                                .toList(),
                        demand.bounds))
                .toList();
        List<Demand> demands = (plan.demands().isEmpty() ? Stream.<Expression>of(TRUE) : plan.demands().stream())
                .flatMap(demand -> intersectAlternatives(parsePredicate(demand, false), matches).stream())
                .distinct()
                .toList();
        demands = demands.contains(Demand.ALL) ? List.of(Demand.ALL) : demands;
        inequalities = new Inequality[demands.size()][];
        for (int index = 0; index < demands.size(); index++) {
            addDemand(index, demands.get(index));
        }
    }

    Side getSide(int inputIndex) {
        return sides.get(inputIndex);
    }

    /** Returns those bits of {@code mask} whose inequalities the measures at the two indexes may satisfy. */
    long testMeasures(long mask, double[] left, int leftIndex, double[] right, int rightIndex) {
        long remaining = 0;
        for (long bits = mask; bits != 0; bits &= bits - 1) {
            if (meetsDemand(Long.numberOfTrailingZeros(bits), left, leftIndex, right, rightIndex)) {
                remaining |= Long.lowestOneBit(bits);
            }
        }
        return remaining;
    }

    /** Returns true if {@link #testMeasures} would not return 0. */
    boolean meetsAnyDemand(long mask, double[] left, int leftIndex, double[] right, int rightIndex) {
        for (long bits = mask; bits != 0; bits &= bits - 1) {
            if (meetsDemand(Long.numberOfTrailingZeros(bits), left, leftIndex, right, rightIndex)) {
                return true;
            }
        }
        return false;
    }

    private void addEquality(Expression conjunct) {
        if (conjunct instanceof Call call && call.function() == ScalarFunction.EQUAL) {
            List<Expression> operands = isOrdered(call.arguments())
                    ? call.arguments()
                    : call.arguments().reversed();
            sides.getFirst().equatedValues.add(operands.getFirst());
            sides.getLast().equatedValues.add(operands.getLast());
            equalities.add(conjunct);
            equalities.add(new Call(call.function(), call.arguments().reversed(), call.type()));
        }
    }

    private boolean meetsDemand(int bit, double[] left, int leftIndex, double[] right, int rightIndex) {
        for (int demand = bit; demand < inequalities.length; demand += Long.SIZE) {
            boolean violated = false;
            for (Inequality inequality : inequalities[demand]) {
                // The sum of opposite infinities is NaN, which is not negative.
                violated |= inequality.leftFactor * left[leftIndex + inequality.leftMeasure]
                                + inequality.rightFactor * right[rightIndex + inequality.rightMeasure]
                                + inequality.constant
                        < 0;
            }
            if (!violated) {
                return true;
            }
        }
        return false;
    }

    private void addDemand(int index, Demand demand) {
        for (Side side : sides) {
            List<Expression> conjuncts = demand.predicates.stream()
                    .filter(predicate -> sides.stream()
                            .filter(any -> any.determinesValue(predicate))
                            .findFirst()
                            .orElseThrow()
                            .equals(side))
                    .toList();
            side.bitsByPredicate.merge(
                    Expressions.combineConjuncts(conjuncts), 1L << index, (first, second) -> first | second);
        }
        inequalities[index] = demand.bounds.stream().map(this::createInequality).toArray(Inequality[]::new);
    }

    private Inequality createInequality(Bound bound) {
        List<Expression> operands = List.copyOf(bound.form.factorsByOperand().keySet());
        operands = isOrdered(operands) ? operands : operands.reversed();
        int[] measures = new int[2];
        double[] factors = new double[2];
        for (int side = 0; side < 2; side++) {
            double factor = bound.form
                    .factorsByOperand()
                    .getOrDefault(operands.get(side), BigDecimal.ZERO)
                    .doubleValue();
            Measure measure = new Measure(operands.get(side), factor < 0, bound.acceptsNull);
            List<Measure> known = sides.get(side).measures;
            if (!known.contains(measure)) {
                known.add(measure);
            }
            measures[side] = known.indexOf(measure);
            factors[side] = Math.abs(factor);
        }
        double constant = bound.form.constant().doubleValue();
        return new Inequality(
                measures[0], factors[0], measures[1], factors[1], constant + Math.abs(constant) * RELATIVE_MARGIN);
    }

    private boolean isOrdered(List<Expression> operands) {
        return sides.getFirst().determinesValue(operands.getFirst())
                && sides.getLast().determinesValue(operands.getLast());
    }

    private boolean isOneSided(Expression expression) {
        return sides.stream().anyMatch(side -> side.determinesValue(expression));
    }

    /** Returns alternatives of which a pair meets one if {@code predicate} is TRUE, an error or, if {@code acceptsNull}, NULL. */
    private List<Demand> parsePredicate(Expression predicate, boolean acceptsNull) {
        if (predicate.equals(TRUE) || equalities.contains(predicate)) {
            return List.of(Demand.ALL);
        }
        if (isOneSided(predicate)) {
            Expression tested = acceptsNull
                    ? new Call(ScalarFunction.COALESCE, List.of(predicate, TRUE), SqlType.BOOLEAN)
                    : predicate;
            return List.of(new Demand(List.of(tested), List.of()));
        }
        if (!(predicate instanceof Call call)) {
            return List.of(Demand.ALL);
        }
        List<Expression> arguments = call.arguments();
        return switch (call.function()) {
            case AND -> parseConjuncts(arguments, acceptsNull);
            case OR -> {
                List<Demand> alternatives = arguments.stream()
                        .flatMap(argument -> parsePredicate(argument, acceptsNull).stream())
                        .toList();
                yield alternatives.size() <= MAX_ALTERNATIVES ? alternatives : List.of(Demand.ALL);
            }
            case COALESCE ->
                arguments.equals(List.of(arguments.getFirst(), TRUE))
                        ? parsePredicate(arguments.getFirst(), true)
                        : List.of(Demand.ALL);
            case GREATER, GREATER_OR_EQUAL ->
                parseComparison(arguments, call.function() == ScalarFunction.GREATER, acceptsNull);
            case LESS, LESS_OR_EQUAL ->
                parseComparison(arguments.reversed(), call.function() == ScalarFunction.LESS, acceptsNull);
            case EQUAL ->
                intersectAlternatives(
                        parseComparison(arguments, false, acceptsNull),
                        parseComparison(arguments.reversed(), false, acceptsNull));
            default -> List.of(Demand.ALL);
        };
    }

    private List<Demand> parseConjuncts(List<Expression> conjuncts, boolean acceptsNull) {
        return conjuncts.stream()
                .map(conjunct -> parsePredicate(conjunct, acceptsNull))
                .reduce(List.of(Demand.ALL), PairDemands::intersectAlternatives);
    }

    /** Parses {@code operands[0] >= operands[1]}, or {@code >} if {@code strict}. */
    private List<Demand> parseComparison(List<Expression> operands, boolean strict, boolean acceptsNull) {
        if (!operands.stream().allMatch(operand -> isNumber(operand.type()))) {
            return List.of(Demand.ALL);
        }
        // A positive difference of exact numbers is at least one unit of their scale.
        BigDecimal gap =
                strict && operands.stream().noneMatch(operand -> operand.type().kind() == TypeKind.DOUBLE)
                        ? BigDecimal.ONE.movePointLeft(Math.max(
                                operands.getFirst().type().scale(),
                                operands.getLast().type().scale()))
                        : BigDecimal.ZERO;
        LinearForm difference = LinearForm.parse(operands.getFirst(), this::isOneSided)
                .add(LinearForm.parse(operands.getLast(), this::isOneSided).negate())
                .add(new LinearForm(Map.of(), gap.negate()));
        return parseBound(difference, acceptsNull);
    }

    /** Parses {@code form >= 0}. */
    private List<Demand> parseBound(LinearForm form, boolean acceptsNull) {
        for (Map.Entry<Expression, BigDecimal> term : form.factorsByOperand().entrySet()) {
            if (term.getKey() instanceof Call call
                    && call.function() == ScalarFunction.ABS
                    && !isOneSided(call)
                    && !Expressions.canFail(call)) {
                Map<Expression, BigDecimal> otherFactors = new LinkedHashMap<>(form.factorsByOperand());
                otherFactors.remove(call);
                LinearForm rest = new LinearForm(otherFactors, form.constant());
                LinearForm inner = LinearForm.parse(call.arguments().getFirst(), this::isOneSided)
                        .multiply(term.getValue());
                List<Demand> positive = parseLinearBound(rest.add(inner), acceptsNull);
                List<Demand> negative = parseLinearBound(rest.add(inner.negate()), acceptsNull);
                return term.getValue().signum() > 0
                        ? Stream.concat(positive.stream(), negative.stream()).toList()
                        : intersectAlternatives(positive, negative);
            }
        }
        return parseLinearBound(form, acceptsNull);
    }

    private List<Demand> parseLinearBound(LinearForm form, boolean acceptsNull) {
        List<Expression> operands = List.copyOf(form.factorsByOperand().keySet());
        return List.of(
                operands.size() == 2 && (isOrdered(operands) || isOrdered(operands.reversed()))
                        ? new Demand(List.of(), List.of(new Bound(form, acceptsNull)))
                        : Demand.ALL);
    }

    private static List<Demand> intersectAlternatives(List<Demand> first, List<Demand> second) {
        return first.size() * second.size() > MAX_ALTERNATIVES
                ? first
                : first.stream()
                        .flatMap(one -> second.stream().map(one::intersectWith))
                        .toList();
    }

    private static boolean isNumber(SqlType type) {
        return type.isInteger() || type.kind() == TypeKind.DECIMAL || type.kind() == TypeKind.DOUBLE;
    }
}
