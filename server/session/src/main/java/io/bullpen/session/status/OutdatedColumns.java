package io.bullpen.session.status;

import io.bullpen.catalog.StreamEntry;
import io.bullpen.data.ZoneDatabase;
import io.bullpen.plan.expression.Call;
import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.expression.Expressions;
import io.bullpen.plan.expression.Literal;
import io.bullpen.plan.expression.ScalarFunction;
import io.bullpen.plan.logical.LogicalPlan;
import io.bullpen.plan.table.ColumnSource;
import io.bullpen.plan.table.StreamTable;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/**
 * Finds the computed columns that have an earlier release's translation of a corrected function. The catalog lacks their SQL, so
 * a column whose SQL spelled out that translation is included.
 */
final class OutdatedColumns {
    private OutdatedColumns() {}

    /** Returns the names of those columns of {@code stream} on which the results of {@code plan} can depend. */
    static List<String> listNames(StreamEntry stream, LogicalPlan plan) {
        StreamTable table = stream.table();
        boolean isUpgraded = !List.of().equals(stream.schemaHistory().lenientEndOffsets());
        Map<String, Set<String>> outdatedNamesByColumn = new HashMap<>();
        Set<String> names = new TreeSet<>();
        for (int index = 0; index < table.columns().size(); index++) {
            if (table.sources().get(index) instanceof ColumnSource.Computed(Expression expression)) {
                String name = table.columns().get(index).name();
                Set<String> outdatedNames = new TreeSet<>();
                if (isOutdated(expression, isUpgraded)) {
                    outdatedNames.add(name);
                }
                Expressions.collectColumns(expression)
                        .forEach(input ->
                                outdatedNames.addAll(outdatedNamesByColumn.getOrDefault(input.name(), Set.of())));
                outdatedNamesByColumn.put(name, outdatedNames);
                if (!outdatedNames.isEmpty() && (index == table.timeColumnIndex() || plan.readsColumn(name))) {
                    names.addAll(outdatedNames);
                }
            }
        }
        return List.copyOf(names);
    }

    private static boolean isOutdated(Expression expression, boolean isUpgraded) {
        if (!(expression instanceof Call call)) {
            return false;
        }
        List<Expression> arguments = call.arguments();
        boolean outdated = switch (call.function()) {
            case LEGACY_REGEXP_REPLACE -> true;
            case FROM_UTC_TIMESTAMP ->
                arguments.getLast() instanceof Literal literal
                        && literal.toValue() instanceof String zone
                        && !ZoneDatabase.qualifyId(zone).equals(zone);
            case LIKE -> isUpgraded && isCall(arguments.getFirst(), ScalarFunction.LOWER);
            case DIVIDE ->
                isUpgraded
                        && arguments.stream()
                                .allMatch(
                                        argument -> argument instanceof Literal || isCall(argument, ScalarFunction.LN));
            default -> false;
        };
        return outdated || arguments.stream().anyMatch(argument -> isOutdated(argument, isUpgraded));
    }

    private static boolean isCall(Expression expression, ScalarFunction function) {
        return expression instanceof Call call && call.function() == function;
    }
}
