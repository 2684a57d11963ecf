package io.bullpen.plan.physical;

import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.table.ReferenceTable;
import io.bullpen.plan.table.SecondaryIndex;
import java.util.List;

/**
 * How an input row finds the reference rows for which the condition of a join is evaluated. All expressions read only the input.
 *
 * @param keys the values of the key columns of {@code index}
 * @param lowerBounds the condition is FALSE if the range column of {@code index} is below one of them
 * @param guard the condition is FALSE if this is
 * @param fallible true if the condition can be an error. A NULL bound, guard or range column then excludes no pair, because
 *     {@code NULL AND error} is an error
 */
public record TableSearch(
        ReferenceTable table,
        SecondaryIndex.Columns index,
        List<Expression> keys,
        List<Expression> lowerBounds,
        List<Expression> upperBounds,
        Expression guard,
        boolean fallible) {}
