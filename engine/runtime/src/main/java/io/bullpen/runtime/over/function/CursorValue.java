package io.bullpen.runtime.over.function;

import io.bullpen.data.Vector;
import io.bullpen.plan.expression.AggregateCall;
import io.bullpen.plan.expression.AggregateFunction;
import io.bullpen.runtime.BufferPool;
import io.bullpen.runtime.ColumnReader;
import io.bullpen.runtime.over.block.ValueArray;
import io.bullpen.runtime.over.history.FrameCursor;
import java.util.List;
import java.util.function.Supplier;

/** The calls that need nothing but their cursor: LAG, and FIRST_VALUE and {@code COUNT(*)} of a bounded frame. */
public final class CursorValue extends FrameFunction {
    private final AggregateFunction function;
    private final FrameCursor cursor;
    private final List<Integer> columns;
    private final Supplier<ValueArray[]> arguments;
    private final Supplier<Vector> resultBuffer;
    private final BufferPool.Borrower scratchBorrower;
    private final Supplier<ValueArray> valueBuffer;

    /** {@code columns} has the column of the cursor's history for the argument, if there is one. */
    public CursorValue(AggregateCall call, FrameCursor cursor, List<Integer> columns) {
        super(cursor.getRows());
        function = call.function();
        this.cursor = cursor;
        this.columns = columns;
        arguments = rows.bindAllValues(call.listInputs());
        resultBuffer = rows.getBorrower().bindVector(call.type());
        scratchBorrower = rows.createScratchBorrower();
        valueBuffer = scratchBorrower.bindBuffer(ValueArray.class, ValueArray::new);
    }

    public static boolean supportsCall(AggregateCall call) {
        return call.function() == AggregateFunction.LAG
                || call.function() == AggregateFunction.FIRST_VALUE
                || call.argument() == null;
    }

    @Override
    ColumnReader computeResults() {
        int rowCount = rows.readSelection().getRowCount();
        Vector results = resultBuffer.get();
        if (columns.isEmpty()) {
            results.reset(rowCount);
            cursor.computeSizes(results.getWords());
            return () -> results;
        }
        if (function == AggregateFunction.LAG) {
            cursor.readLeavingValues(columns.getFirst(), arguments.get()[0], valueBuffer.get());
        } else {
            cursor.readFirstValues(columns.getFirst(), arguments.get()[0], valueBuffer.get());
        }
        rows.getEncoder().decodeValues(valueBuffer.get(), rowCount, results);
        scratchBorrower.returnBuffers();
        return () -> results;
    }

    @Override
    void skipResults() {
        cursor.advanceTile();
    }
}
