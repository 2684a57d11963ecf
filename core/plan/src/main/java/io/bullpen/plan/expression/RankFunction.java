package io.bullpen.plan.expression;

import io.bullpen.data.Stored;
import io.bullpen.data.StoredEnums;
import java.util.Arrays;

/** The ways to number sorted rows from 1. Rows with equal sort keys are <em>peers</em>. */
public enum RankFunction {
    @Stored("ROW_NUMBER")
    ROW_NUMBER,
    /** The row number of the first peer. */
    @Stored("RANK")
    RANK,
    /** Numbers the groups of peers. */
    @Stored("DENSE_RANK")
    DENSE_RANK;

    public static boolean hasName(String name) {
        return Arrays.stream(values()).anyMatch(function -> function.name().equals(name));
    }

    /** Returns this function's column in the output of the operator that computes {@code rowNumber}. */
    public ColumnReference deriveColumn(ColumnReference rowNumber) {
        return this == ROW_NUMBER
                ? rowNumber
                : new ColumnReference(rowNumber.name() + "#" + StoredEnums.getName(this), rowNumber.type());
    }
}
