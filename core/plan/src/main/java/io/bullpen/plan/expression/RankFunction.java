package io.bullpen.plan.expression;

import io.bullpen.data.Stored;
import io.bullpen.data.StoredEnums;
import io.bullpen.data.TypeKind;
import java.util.Arrays;
import java.util.List;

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

    /** Returns true if source rows that tie in {@code order} are numbered in reverse event order. */
    public boolean ranksLatestFirst(List<SortKey> order) {
        return this == ROW_NUMBER
                && !order.isEmpty()
                && order.getLast().descending()
                && order.getLast().expression().type().kind() == TypeKind.TIMESTAMP;
    }
}
