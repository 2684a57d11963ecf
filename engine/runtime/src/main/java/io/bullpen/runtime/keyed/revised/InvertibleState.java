package io.bullpen.runtime.keyed.revised;

import io.bullpen.data.ByteReader;
import io.bullpen.data.ByteWriter;
import io.bullpen.data.Vector;
import io.bullpen.functions.aggregate.AggregateState;
import io.bullpen.functions.aggregate.ArgumentRow;
import io.bullpen.functions.aggregate.StateContext;
import io.bullpen.plan.expression.AggregateCall;
import io.bullpen.runtime.BoundColumns;
import io.bullpen.runtime.InputBinder;
import io.bullpen.runtime.state.OperatorState;
import io.bullpen.runtime.state.RecordBytes;
import io.bullpen.runtime.window.aggregate.GroupedRows;
import io.bullpen.state.Memory;
import io.bullpen.state.RecordTable;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A count, a sum or moments, from which any row can be subtracted. The record of a group is the stored form of its {@link AggregateState}. */
final class InvertibleState implements RevisedState {
    private final BoundColumns inputs;
    private final Supplier<AggregateState> factory;
    private final ArgumentRow argumentRow = new ArgumentRow();
    private final ByteWriter bytes = new ByteWriter();
    private @Nullable RecordTable records;

    InvertibleState(AggregateCall call, InputBinder input) {
        inputs = new BoundColumns(call.listInputs(), input);
        StateContext context = RevisedState.createContext(call);
        factory = () -> call.function().getDefinition().stateFactory().apply(context);
    }

    @Override
    public void openStructures(OperatorState state, String name) {
        records = state.openTable(name);
    }

    @Override
    public void addRows(GroupedRows batch, long[] weights) {
        Vector[] arguments = inputs.readVectors();
        for (int index = 0; index < batch.size(); ) {
            int group = batch.groups()[index];
            AggregateState state = readState(group);
            for (; index < batch.size() && batch.groups()[index] == group; index++) {
                addRow(state, arguments, batch.rows()[index], weights);
            }
            bytes.setLength(0);
            state.writeTo(bytes);
            if (bytes.getLength() > getRecords().getRecordBytes(group)) {
                RecordBytes.replaceRecord(getRecords(), group, bytes);
            } else {
                Memory.writeBytes(bytes.getArray(), 0, getRecords().writeRecord(group, 0), bytes.getLength());
            }
        }
    }

    @Override
    public void writeResults(AggregateCall call, int[] groups, int count, Vector target) {
        var function = call.function().getDefinition().resultFactory().apply(call.getConstant());
        for (int index = 0; index < count; index++) {
            function.writeResult(readState(groups[index]), target, index);
        }
    }

    @Override
    public void removeGroup(int group) {
        getRecords().removeRecord(group);
    }

    @Override
    public void copyGroups(OperatorState source, String name, int[] sourceGroups, int[] targetGroups) {
        getRecords().copyRecords(source.openTable(name), sourceGroups, targetGroups, sourceGroups.length);
    }

    private void addRow(AggregateState state, Vector[] arguments, int row, long[] weights) {
        if (RevisedState.hasNull(arguments, row)) {
            return;
        }
        if (arguments.length > 0) {
            argumentRow.setFirst(arguments[0].getHighWord(row), arguments[0].getWords()[row]);
        }
        if (arguments.length > 1) {
            argumentRow.setSecond(arguments[1].getHighWord(row), arguments[1].getWords()[row]);
        }
        if (weights[row] > 0) {
            state.addRow(argumentRow);
        } else {
            state.removeRow(argumentRow);
        }
    }

    private AggregateState readState(int group) {
        AggregateState state = factory.get();
        int byteCount = getRecords().getRecordBytes(group);
        if (byteCount > 0) {
            bytes.setLength(0);
            RecordBytes.appendBytes(getRecords().readRecord(group), byteCount, bytes);
            state.addFrom(new ByteReader(bytes.toSlice()));
        }
        return state;
    }

    private RecordTable getRecords() {
        return Objects.requireNonNull(records);
    }
}
