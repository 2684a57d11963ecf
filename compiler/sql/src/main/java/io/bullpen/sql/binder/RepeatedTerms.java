package io.bullpen.sql.binder;

import io.bullpen.plan.expression.Call;
import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.expression.Lambda;
import io.bullpen.plan.expression.Literal;
import io.bullpen.plan.expression.ScalarFunction;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;

/**
 * Names a large operand that an expression repeats, such as the argument of a function or the column of a subquery. An iteration
 * then grows linearly. Small expressions stay inlined, where the planner sees all of their terms.
 */
final class RepeatedTerms {
    private static final int MIN_TERM_SIZE = 50;
    private static final int MIN_SAVED_SIZE = 1000;

    private final Map<Object, Term> termsByStructure = new HashMap<>();
    private final List<Term> terms = new ArrayList<>();

    /** One instance stands for all equal subexpressions. */
    private static final class Term {
        final Expression expression;
        final List<Term> operands;
        final long size;
        int occurrenceCount;

        Term(Expression expression, List<Term> operands) {
            this.expression = expression;
            this.operands = operands;
            size = operands.stream().mapToLong(operand -> operand.size).sum()
                    + (expression instanceof Lambda lambda ? ExpressionLimits.countNodes(lambda.body()) : 1);
        }
    }

    private RepeatedTerms() {}

    static Expression factorExpression(Expression expression) {
        if (ExpressionLimits.countNodes(expression) <= MIN_SAVED_SIZE) {
            return expression;
        }
        RepeatedTerms index = new RepeatedTerms();
        Term root = index.addTerm(expression);
        Optional<Term> repeated = index.terms.stream()
                .filter(term -> term.expression instanceof Call
                        && term.size >= MIN_TERM_SIZE
                        && term.size * (term.occurrenceCount - 1) >= MIN_SAVED_SIZE)
                .max(Comparator.comparingLong(term -> term.size));
        return repeated.map(term -> factorExpression(index.buildApplication(root, term)))
                .orElse(expression);
    }

    private Term addTerm(Expression expression) {
        List<Term> operands = expression instanceof Call call
                ? call.arguments().stream().map(this::addTerm).toList()
                : List.of();
        Object structure =
                expression instanceof Call call ? List.of(call.function(), call.type(), operands) : expression;
        Term term = termsByStructure.computeIfAbsent(structure, _ -> {
            terms.add(new Term(expression, operands));
            return terms.getLast();
        });
        term.occurrenceCount++;
        return term;
    }

    /** The body has only the calls above {@code repeated}, so that a grouping key beside it stays an argument. */
    private Expression buildApplication(Term root, Term repeated) {
        Map<Term, Expression> bodies = new HashMap<>();
        SequencedMap<Term, Expression> parameters = new LinkedHashMap<>();
        bodies.put(repeated, findParameter(repeated, parameters));
        for (Term term : terms) {
            if (term.expression instanceof Call call && term.operands.stream().anyMatch(bodies::containsKey)) {
                List<Expression> operands = term.operands.stream()
                        .map(operand ->
                                bodies.containsKey(operand) ? bodies.get(operand) : findParameter(operand, parameters))
                        .toList();
                bodies.put(term, new Call(call.function(), operands, call.type()));
            }
        }
        List<Expression> arguments = new ArrayList<>(List.of(new Lambda(bodies.getOrDefault(root, root.expression))));
        parameters.keySet().forEach(term -> arguments.add(term.expression));
        return new Call(ScalarFunction.APPLY, arguments, root.expression.type());
    }

    private static Expression findParameter(Term term, Map<Term, Expression> parameters) {
        return term.expression instanceof Literal || term.expression instanceof Lambda
                ? term.expression
                : parameters.computeIfAbsent(
                        term, _ -> Lambda.createParameter(parameters.size() + 1, term.expression.type()));
    }
}
