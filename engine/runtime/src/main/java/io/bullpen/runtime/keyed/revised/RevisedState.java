package io.bullpen.runtime.keyed.revised;

import io.bullpen.data.StringDictionary;
import io.bullpen.data.Vector;
import io.bullpen.functions.aggregate.ArgumentDomain;
import io.bullpen.functions.aggregate.StateContext;
import io.bullpen.plan.expression.AggregateCall;
import io.bullpen.runtime.state.OperatorState;
import io.bullpen.runtime.state.ValueDomain;
import io.bullpen.runtime.window.aggregate.GroupedRows;

/** The state of all groups for the calls that have the same inputs and need the same of them. A group is a key ID. */
interface RevisedState {
    /** Opens the structures, whose names begin with {@code name}. */
    void openStructures(OperatorState state, String name);

    /** Adds each row of {@code batch} with a weight of 1, and removes each with -1. The rows of a group are adjacent. */
    void addRows(GroupedRows batch, long[] weights);

    /** Stores the results of {@code call} for {@code count} groups in the empty {@code target}. */
    void writeResults(AggregateCall call, int[] groups, int count, Vector target);

    void removeGroup(int group);

    /** Copies the groups of the structures with {@code name} in {@code source}. */
    void copyGroups(OperatorState source, String name, int[] sourceGroups, int[] targetGroups);

    /** Returns what the {@link AggregateState}s of {@code call} share. They hold no strings. */
    static StateContext createContext(AggregateCall call) {
        return new StateContext(
                call.listInputs().stream()
                        .<ArgumentDomain>map(input -> new ValueDomain(input.type(), new StringDictionary()))
                        .toList(),
                call.getConstant(),
                /* bounded= */ false);
    }

    static boolean hasNull(Vector[] arguments, int row) {
        for (Vector argument : arguments) {
            if (argument.getMark(row) != Vector.PRESENT) {
                return true;
            }
        }
        return false;
    }
}
