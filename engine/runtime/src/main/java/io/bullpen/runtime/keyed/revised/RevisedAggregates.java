package io.bullpen.runtime.keyed.revised;

import io.bullpen.data.Vector;
import io.bullpen.plan.expression.AggregateCall;
import io.bullpen.plan.expression.SortKey;
import io.bullpen.runtime.InputBinder;
import io.bullpen.runtime.state.OperatorState;
import io.bullpen.runtime.state.RowFormat;
import io.bullpen.runtime.window.aggregate.GroupedRows;
import java.util.ArrayList;
import java.util.List;

/** The state of a list of calls, for groups whose rows can be retracted. A group is a key ID. */
public final class RevisedAggregates {
    private final List<AggregateCall> calls;
    private final List<RevisedState> states = new ArrayList<>();
    private final List<RevisedState> statesByCall = new ArrayList<>();

    /** Has the names of the calls of each state. */
    private final RowFormat format;

    /** {@code eventOrder} is the order of the rows for FIRST_VALUE and LAST_VALUE. */
    public RevisedAggregates(List<AggregateCall> calls, List<SortKey> eventOrder, InputBinder input) {
        this.calls = calls;
        List<Object> stateKeys = new ArrayList<>();
        List<RowFormat.Field> fields = new ArrayList<>();
        for (AggregateCall call : calls) {
            OrderedState.Layout layout = OrderedState.Layout.of(call, eventOrder);
            Object stateKey = layout != null
                    ? layout
                    : List.of(call.function().getDefinition().stateFactory(), call.listInputs());
            if (!stateKeys.contains(stateKey)) {
                stateKeys.add(stateKey);
                states.add(layout != null ? new OrderedState(layout, input) : new InvertibleState(call, input));
                fields.add(new RowFormat.Field(new ArrayList<>(), /* wide= */ false));
            }
            statesByCall.add(states.get(stateKeys.indexOf(stateKey)));
            fields.get(stateKeys.indexOf(stateKey)).names().add(call.name());
        }
        format = new RowFormat(fields);
    }

    public RowFormat getFormat() {
        return format;
    }

    public void openStructures(OperatorState opened) {
        for (int index = 0; index < states.size(); index++) {
            states.get(index).openStructures(opened, deriveName(index));
        }
    }

    /** Adds each row of {@code batch} with a weight of 1, and removes each with -1. The rows of a group are adjacent. */
    public void addRows(GroupedRows batch, long[] weights) {
        states.forEach(state -> state.addRows(batch, weights));
    }

    /** Replaces the rows of {@code target} with the results of one call. */
    public void computeResults(int callIndex, int[] groups, int count, Vector target) {
        target.reset(count);
        statesByCall.get(callIndex).writeResults(calls.get(callIndex), groups, count, target);
    }

    public void removeGroup(int group) {
        for (RevisedState state : states) {
            state.removeGroup(group);
        }
    }

    /** Copies groups from {@code source}, whose writer had {@code sourceFormat} and at least these calls. */
    public void copyGroups(OperatorState source, RowFormat sourceFormat, int[] sourceGroups, int[] targetGroups) {
        for (int index = 0; sourceGroups.length > 0 && index < states.size(); index++) {
            RowFormat.Field field = format.getFields().get(index);
            int sourceIndex = sourceFormat.findField(field);
            if (sourceIndex < 0) {
                throw new IllegalStateException("the stored groups have no state for " + field.names());
            }
            states.get(index).copyGroups(source, deriveName(sourceIndex), sourceGroups, targetGroups);
        }
    }

    private static String deriveName(int stateIndex) {
        return "state" + stateIndex;
    }
}
