package io.bullpen.plan.physical;

import io.bullpen.plan.expression.ColumnReference;
import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.expression.NamedExpression;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the last result of each of the {@link RunningGroups}, and emits those that differ. It emits a row with an error, or an
 * oversized one, when a result starts to fail.
 *
 * @param keys the key columns of the groups, which it passes on
 * @param condition a group has a result only if this is TRUE
 * @param values are NULL in the row of a deleted group
 * @param strings the keys and columns that count toward {@link StandingQuery#MAX_RESULT_STRING_BYTES}
 * @param provisional if it is TRUE for a row, that row counts only if its group has had no other. Null if no row is provisional
 * @param deleted has the error of {@code condition}, if there is one
 */
public record ResultChanges(
        List<Expression> keys,
        Expression condition,
        List<NamedExpression> values,
        List<Expression> strings,
        @Nullable Expression provisional,
        ColumnReference changeTime,
        ColumnReference deleted,
        @Nullable GroupExpiry expiry,
        Routing placement)
        implements PhysicalOperator.WholeKey {
    @Override
    public List<ColumnReference> listStateParts() {
        return Stream.concat(values.stream().map(NamedExpression::toReference), Stream.of(deleted))
                .toList();
    }

    @Override
    public ResultChanges addColumnsOf(WholeKey other) {
        return this;
    }
}
