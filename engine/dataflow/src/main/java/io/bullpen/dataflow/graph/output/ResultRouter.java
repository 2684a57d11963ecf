package io.bullpen.dataflow.graph.output;

import io.bullpen.data.SqlType;
import io.bullpen.dataflow.graph.edge.NodeOutput;
import io.bullpen.exchange.Router;
import io.bullpen.plan.expression.Call;
import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.expression.Expressions;
import io.bullpen.plan.expression.Literal;
import io.bullpen.plan.expression.ScalarFunction;
import io.bullpen.plan.physical.PhysicalOperator;
import io.bullpen.plan.physical.ResultRouting;
import io.bullpen.plan.physical.Routing;
import io.bullpen.runtime.BoundColumns;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Computes the key groups of results. Values of different types can have one record key, so each part of a key is converted
 * through its text to the type in {@link ResultRouting#keyTypes}. A key that those types cannot hold is routed by its text.
 */
final class ResultRouter {
    private final BoundColumns routingKeys;
    private final Router router;
    private final @Nullable TextRouting textRouting;

    /** {@code isConvertible} has one column, which is false for the rows that are routed by {@code texts}. */
    private record TextRouting(BoundColumns isConvertible, BoundColumns texts, Router router) {}

    ResultRouter(PhysicalOperator.Output plan, NodeOutput input, OutputSharing sharing) {
        ResultRouting resultRouting = ResultKeys.findRouting(plan, input.getLineage());
        List<Expression> convertedKeys = new ArrayList<>();
        List<Expression> conditions = new ArrayList<>();
        for (Expression key : plan.keys()) {
            SqlType type = resultRouting.keyTypes().get(convertedKeys.size());
            if (type.equals(key.type()) || (type.isInteger() && key.type().isInteger())) {
                convertedKeys.add(key);
                continue;
            }
            // Equal values of INT and BIGINT have equal hashes.
            Expression converted = new Call(
                    ScalarFunction.TRY_CAST, List.of(formatKey(key)), type.isInteger() ? SqlType.BIGINT : type);
            convertedKeys.add(converted);
            conditions.add(createPredicate(
                    ScalarFunction.COALESCE,
                    createPredicate(ScalarFunction.EQUAL, formatKey(converted), formatKey(key)),
                    createPredicate(ScalarFunction.IS_NULL, key)));
        }
        Routing routing = resultRouting.toRouting(convertedKeys);
        routingKeys = new BoundColumns(routing.keys(), input.getScope());
        router = sharing.getRouter(routing);
        List<Expression> texts =
                plan.keys().stream().map(ResultRouter::formatKey).toList();
        textRouting = conditions.isEmpty()
                ? null
                : new TextRouting(
                        new BoundColumns(List.of(Expressions.combineConjuncts(conditions)), input.getScope()),
                        new BoundColumns(texts, input.getScope()),
                        new Router(new Routing.ByHash(texts)));
    }

    int[] computeKeyGroups(int rowCount) {
        int[] keyGroups = router.computeKeyGroups(routingKeys.readVectors(), rowCount);
        if (textRouting == null) {
            return keyGroups;
        }
        int[] combinedGroups = Arrays.copyOf(keyGroups, rowCount);
        int[] textGroups =
                textRouting.router().computeKeyGroups(textRouting.texts().readVectors(), rowCount);
        long[] isConvertible = textRouting.isConvertible().readVectors()[0].getWords();
        for (int row = 0; row < rowCount; row++) {
            if (isConvertible[row] == 0) {
                combinedGroups[row] = textGroups[row];
            }
        }
        return combinedGroups;
    }

    /** Returns the text that {@code key} has in a record key, without its escapes. */
    private static Expression formatKey(Expression key) {
        Expression text = createTextCall(ScalarFunction.CAST, key);
        return switch (key.type().kind()) {
            case VARCHAR -> key;
            case BOOLEAN -> createTextCall(ScalarFunction.LOWER, text);
            case TIMESTAMP ->
                !key.type().isTimestamp()
                        ? text
                        : createTextCall(
                                ScalarFunction.CONCAT,
                                createTextCall(
                                        ScalarFunction.REPLACE,
                                        text,
                                        new Literal(" ", SqlType.VARCHAR),
                                        new Literal("T", SqlType.VARCHAR)),
                                new Literal("Z", SqlType.VARCHAR));
            default -> text;
        };
    }

    private static Expression createTextCall(ScalarFunction function, Expression... arguments) {
        return new Call(function, List.of(arguments), SqlType.VARCHAR);
    }

    private static Expression createPredicate(ScalarFunction function, Expression... arguments) {
        return new Call(function, List.of(arguments), SqlType.BOOLEAN);
    }
}
