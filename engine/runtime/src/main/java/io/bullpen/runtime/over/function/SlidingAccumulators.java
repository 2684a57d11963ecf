package io.bullpen.runtime.over.function;

import io.bullpen.data.Vector;
import io.bullpen.functions.aggregate.AggregateState;
import io.bullpen.plan.expression.OverCall;
import io.bullpen.runtime.BufferPool;
import io.bullpen.runtime.ColumnReader;
import io.bullpen.runtime.over.block.RowSelection;
import io.bullpen.runtime.over.block.ValueArray;
import io.bullpen.runtime.over.history.Accumulators;
import io.bullpen.runtime.over.history.FrameCursor;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Computes any call with a bounded frame, with an {@link AggregateState} per key that is only a cache of the history. */
public final class SlidingAccumulators extends FrameFunction {
    private final FrameCursor cursor;
    private final List<Integer> columns;
    private final Accumulators accumulators;
    private final Supplier<ValueArray[]> arguments;
    private final Supplier<Vector> resultBuffer;
    private final BufferPool.Borrower scratchBorrower;
    private final List<Supplier<ValueArray>> leavingBuffers;
    private final List<Supplier<ValueArray>> pieceBuffers;

    /** {@code columns} has the column of the cursor's history for each input of the call. */
    public SlidingAccumulators(OverCall call, FrameCursor cursor, List<Integer> columns) {
        super(cursor.getRows());
        this.cursor = cursor;
        this.columns = columns;
        accumulators = new Accumulators(call, rows.getEncoder());
        cursor.getHistory().addRemovalListener(accumulators::removeState);
        arguments = rows.bindAllValues(call.aggregate().listInputs());
        resultBuffer = rows.getBorrower().bindVector(call.aggregate().type());
        scratchBorrower = rows.createScratchBorrower();
        leavingBuffers = bindColumnBuffers();
        pieceBuffers = bindColumnBuffers();
    }

    @Override
    public long getCacheBytes() {
        return accumulators.getCacheBytes();
    }

    @Override
    public void clearCache() {
        accumulators.clearCache();
    }

    @Override
    ColumnReader computeResults() {
        Vector results = resultBuffer.get();
        results.reset(rows.readSelection().getRowCount());
        slideFrames(results);
        rows.getEncoder().resolveStrings(results, rows.readSelection().getRowCount());
        return () -> results;
    }

    @Override
    void skipResults() {
        slideFrames(null);
    }

    private List<Supplier<ValueArray>> bindColumnBuffers() {
        return columns.stream()
                .map(_ -> scratchBorrower.bindBuffer(ValueArray.class, ValueArray::new))
                .toList();
    }

    private void slideFrames(@Nullable Vector results) {
        RowSelection selection = rows.readSelection();
        int[] keyIds = selection.getKeyIds();
        int[] starts = selection.getStarts();
        cursor.listResetRuns().forEach(run -> accumulators.removeState(keyIds[run]));
        ValueArray[] entering = arguments.get();
        ValueArray[] leaving = leavingBuffers.stream().map(Supplier::get).toArray(ValueArray[]::new);
        for (int index = 0; index < leaving.length; index++) {
            cursor.readLeavingValues(columns.get(index), entering[index], leaving[index]);
        }
        int[] leavingEnds = cursor.getLeavingEnds();
        int leftCount = 0;
        for (int run = 0; run < selection.getRunCount(); run++) {
            AggregateState cached = accumulators.borrowState(keyIds[run]);
            AggregateState state = cached != null ? cached : readPreviousFrame(run);
            for (int row = starts[run]; row < starts[run + 1]; row++) {
                for (int end = leavingEnds == null ? row + 1 : leavingEnds[row]; leftCount < end; leftCount++) {
                    accumulators.removeRow(state, leaving, leftCount);
                }
                accumulators.advanceFrame(state, entering, row, results);
            }
            accumulators.cacheState(keyIds[run], state);
        }
        scratchBorrower.returnBuffers();
    }

    private AggregateState readPreviousFrame(int run) {
        AggregateState state = accumulators.createState();
        cursor.visitPreviousFrame(run, count -> {
            ValueArray[] values = new ValueArray[columns.size()];
            for (int index = 0; index < values.length; index++) {
                values[index] = pieceBuffers.get(index).get();
                cursor.readPiece(columns.get(index), count, values[index]);
            }
            for (int row = 0; row < count; row++) {
                accumulators.addRow(state, values, row);
            }
        });
        return state;
    }
}
