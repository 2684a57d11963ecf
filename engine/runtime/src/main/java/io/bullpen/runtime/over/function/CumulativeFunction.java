package io.bullpen.runtime.over.function;

import io.bullpen.data.Vector;
import io.bullpen.plan.expression.AggregateCall;
import io.bullpen.runtime.ColumnReader;
import io.bullpen.runtime.over.block.FrameRows;
import io.bullpen.runtime.over.block.ValueArray;
import io.bullpen.runtime.over.history.CumulativeStates;
import java.util.function.Supplier;

/** A call with an unbounded frame. Unlike other functions it changes stored state, so it must run even if nothing reads it. */
public final class CumulativeFunction extends FrameFunction {
    private final CumulativeStates states;
    private final Supplier<ValueArray[]> arguments;
    private final Supplier<Vector> resultBuffer;

    public CumulativeFunction(AggregateCall call, FrameRows rows, CumulativeStates states) {
        super(rows);
        this.states = states;
        arguments = rows.bindAllValues(call.listInputs());
        resultBuffer = rows.getBorrower().bindVector(call.type());
    }

    @Override
    ColumnReader computeResults() {
        Vector results = resultBuffer.get();
        results.reset(rows.readSelection().getRowCount());
        states.addRows(rows.readSelection(), arguments.get(), results);
        rows.getEncoder().resolveStrings(results, rows.readSelection().getRowCount());
        return () -> results;
    }

    @Override
    void skipResults() {
        states.addRows(rows.readSelection(), arguments.get(), null);
    }
}
