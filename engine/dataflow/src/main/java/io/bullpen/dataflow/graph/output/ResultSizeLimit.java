package io.bullpen.dataflow.graph.output;

import io.bullpen.data.EvaluationError;
import io.bullpen.data.TypeKind;
import io.bullpen.data.Vector;
import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.physical.PhysicalOperator;
import io.bullpen.plan.physical.StandingQuery;
import io.bullpen.runtime.BoundColumns;
import io.bullpen.runtime.InputBinder;
import io.bullpen.runtime.expression.RowErrorListener;
import io.bullpen.runtime.stateless.SelectedRows;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.List;
import java.util.stream.Stream;

/** Enforces {@link StandingQuery#MAX_RESULT_STRING_BYTES}. Kafka would refuse a larger record in every replay. It also
 * divides a batch of large rows into slices, which are encoded one at a time. */
public final class ResultSizeLimit {
    private static final long MAX_UNSLICED_BYTES = 8 << 20;
    private static final long SLICE_BYTES = 1 << 20;
    private static final int FIELD_BYTES = 16;

    /** An estimate of a row without its strings. */
    private final long fixedRowBytes;

    private final BoundColumns strings;
    private int[] keptRows = {};

    ResultSizeLimit(PhysicalOperator.Output plan, InputBinder input) {
        strings = new BoundColumns(listStrings(plan), input);
        fixedRowBytes = plan.query().plan().columns().stream()
                .mapToInt(column -> column.name().length() + FIELD_BYTES)
                .sum();
    }

    /** Returns the keys and columns that count toward the limit. */
    public static List<Expression> listStrings(PhysicalOperator.Output plan) {
        return Stream.concat(plan.keys().stream(), plan.columns().stream())
                .filter(column -> column.type().kind() == TypeKind.VARCHAR)
                .toList();
    }

    /** Returns false if the dictionaries alone show that every row of the current batch is within the limit. */
    boolean canBeExceeded() {
        return getMaxStringBytes() > StandingQuery.MAX_RESULT_STRING_BYTES;
    }

    /** Returns false if the dictionaries alone show that {@code rowCount} rows of the current batch are one slice. */
    boolean mayNeedSlices(int rowCount) {
        return rowCount * (fixedRowBytes + getMaxStringBytes()) > MAX_UNSLICED_BYTES;
    }

    /** Returns the index in {@code selection} at which the slice that begins at {@code start} ends. */
    int findSliceEnd(SelectedRows selection, int start) {
        if (!mayNeedSlices(selection.count() - start)) {
            return selection.count();
        }
        Vector[] columns = strings.readVectors();
        int end = start;
        for (long byteCount = 0; byteCount < SLICE_BYTES && end < selection.count(); end++) {
            byteCount += fixedRowBytes + countBytes(columns, selection.rows()[end]);
        }
        return end;
    }

    /** Returns the rows of {@code selection} that are within the limit, and reports the others. */
    SelectedRows removeOversizedRows(SelectedRows selection, RowErrorListener errorListener) {
        if (!canBeExceeded()) {
            return selection;
        }
        Vector[] columns = strings.readVectors();
        int[] rows = selection.rows();
        keptRows = IntArrays.grow(keptRows, selection.count(), 0);
        int keptCount = 0;
        for (int i = 0; i < selection.count(); i++) {
            if (countBytes(columns, rows[i]) > StandingQuery.MAX_RESULT_STRING_BYTES) {
                errorListener.onRowError(rows[i], EvaluationError.RESULT_TOO_LARGE);
            } else {
                keptRows[keptCount++] = rows[i];
            }
        }
        return new SelectedRows(keptRows, keptCount);
    }

    private long getMaxStringBytes() {
        long maxBytes = 0;
        for (Vector column : strings.readVectors()) {
            maxBytes += column.getDictionary().getMaxLength();
        }
        return maxBytes;
    }

    private static long countBytes(Vector[] columns, int row) {
        long byteCount = 0;
        for (Vector column : columns) {
            if (column.getMark(row) == Vector.PRESENT) {
                byteCount += column.getDictionary().getLength((int) column.getWords()[row]);
            }
        }
        return byteCount;
    }
}
