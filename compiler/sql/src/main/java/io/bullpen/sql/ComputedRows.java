package io.bullpen.sql;

import io.bullpen.data.Column;
import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.logical.LogicalPlan;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A table that a {@link BoundedQuery} computes, and then scans like stored rows. Each of its plans has one scan, which can name
 * another such table.
 */
public sealed interface ComputedRows {
    List<Column> listColumns();

    /** Returns the plans over stored rows that it reads. */
    List<LogicalPlan> listInputs();

    /**
     * The results of the streaming {@code plan}, which must bound their event time.
     *
     * @param unboundedMessage the error if it does not
     */
    record Range(LogicalPlan plan, String unboundedMessage) implements ComputedRows {
        @Override
        public List<Column> listColumns() {
            return plan.columns();
        }

        @Override
        public List<LogicalPlan> listInputs() {
            return List.of();
        }
    }

    /** A subquery with {@code ORDER BY} or {@code LIMIT}. */
    record Sorted(BoundedQuery query) implements ComputedRows {
        @Override
        public List<Column> listColumns() {
            return query.columns();
        }

        @Override
        public List<LogicalPlan> listInputs() {
            return List.of(query.plan());
        }
    }

    /** The rows of each branch in turn. All branches have the same columns. */
    record Union(List<LogicalPlan> branches) implements ComputedRows {
        @Override
        public List<Column> listColumns() {
            return branches.getFirst().columns();
        }

        @Override
        public List<LogicalPlan> listInputs() {
            return branches;
        }
    }

    /**
     * The pairs of rows that are equal in their keys and satisfy {@code condition}.
     *
     * @param asOf if not null, a left row is paired only with the last right row that satisfies this
     */
    record Join(
            LogicalPlan left,
            LogicalPlan right,
            List<Expression> leftKeys,
            List<Expression> rightKeys,
            @Nullable Expression condition,
            @Nullable AsOf asOf,
            Kind kind)
            implements ComputedRows {
        /** Which rows without a match remain. */
        public enum Kind {
            INNER,
            LEFT,
            RIGHT,
            FULL,
            /** Is {@code LEFT} for a scalar subquery, which may have at most one row. */
            SCALAR;

            public boolean keepsLeftRows() {
                return this != INNER && this != RIGHT;
            }

            public boolean keepsRightRows() {
                return this == RIGHT || this == FULL;
            }
        }

        /** {@code leftTime >= rightTime}, or {@code >} if {@code strict}. */
        public record AsOf(Expression leftTime, Expression rightTime, boolean strict) {}

        @Override
        public List<Column> listColumns() {
            return Stream.concat(left.columns().stream(), right.columns().stream())
                    .toList();
        }

        @Override
        public List<LogicalPlan> listInputs() {
            return List.of(left, right);
        }
    }

    /** The rows of {@code input} in their order, with a further column for each of {@code calls}. */
    record Frames(LogicalPlan input, List<FrameCall> calls) implements ComputedRows {
        @Override
        public List<Column> listColumns() {
            return Stream.concat(
                            input.columns().stream(),
                            calls.stream()
                                    .map(FrameCall::aggregate)
                                    .map(call -> new Column(call.name(), call.type(), true)))
                    .toList();
        }

        @Override
        public List<LogicalPlan> listInputs() {
            return List.of(input);
        }
    }
}
