package io.bullpen.plan.logical;

import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.expression.SortKey;
import java.util.List;

/**
 * What a keyed node requires of the rows of one input. The planner adds an exchange where the input lacks it.
 *
 * @param groupKeys rows with equal values must meet in one task; if empty, all rows must
 * @param sortKeys the order of a group's rows with equal event times, before event order breaks the ties
 */
public record InputRequirements(List<Expression> groupKeys, Order order, List<SortKey> sortKeys) {
    /** How a node uses the order of a group's rows. */
    public enum Order {
        /** No result depends on it. */
        IGNORED,
        /** The rows may arrive in any order, but must carry their positions in event order. */
        COMPARED,
        /** The rows must arrive in order. */
        SEQUENTIAL
    }
}
