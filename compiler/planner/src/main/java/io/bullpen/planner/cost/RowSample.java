package io.bullpen.planner.cost;

import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.physical.PhysicalOperator;
import java.util.List;
import java.util.Optional;

/** The sampled source rows that have passed some filters and joins. Any thread may call it. */
public interface RowSample {
    /** Answers nothing, so that every estimate is an assumption. */
    RowSample NONE = new RowSample() {
        @Override
        public double getSourceShare() {
            return 1;
        }

        @Override
        public Optional<RowSample> applyOperator(PhysicalOperator operator) {
            return Optional.empty();
        }

        @Override
        public Optional<KeyDistribution> describeKeys(List<Expression> keys) {
            return Optional.empty();
        }
    };

    /** Returns the positive fraction of the source rows that this sample stands for. */
    double getSourceShare();

    /** Returns the output of a filter or a lookup join, unless it needs a column that the sample lacks. */
    Optional<RowSample> applyOperator(PhysicalOperator operator);

    /** Returns the distribution of {@code keys}, unless the sample lacks a column or has too few rows. */
    Optional<KeyDistribution> describeKeys(List<Expression> keys);
}
