package io.bullpen.session.group;

import io.bullpen.data.ByteReader;
import io.bullpen.data.ByteWriter;
import io.bullpen.data.SqlType;
import io.bullpen.data.StringDictionary;
import io.bullpen.data.TypeKind;
import io.bullpen.data.Vector;
import io.bullpen.functions.aggregate.AggregateDefinition;
import io.bullpen.functions.aggregate.AggregateState;
import io.bullpen.functions.aggregate.ArgumentDomain;
import io.bullpen.functions.aggregate.ArgumentRow;
import io.bullpen.functions.aggregate.StateContext;
import io.bullpen.plan.expression.AggregateCall;
import io.bullpen.plan.expression.AggregateFunction;
import io.bullpen.runtime.state.StringInterner;
import io.bullpen.runtime.state.ValueDomain;
import it.unimi.dsi.fastutil.objects.ObjectArrays;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The state of one aggregate for each group. {@code FIRST_VALUE} and {@code LAST_VALUE} select by the position of a row, so rows can come in any order. */
final class CallStates {
    /** Holds the time and the sequence of a row as one 128-bit number. */
    private static final SqlType POSITION_TYPE = SqlType.ofDecimal(SqlType.MAX_DECIMAL_PRECISION, 0);

    private final AggregateCall call;
    private final AggregateDefinition definition;
    private final List<StringInterner> interners;
    private final StateContext context;
    private final Class<? extends AggregateState> stateClass;
    private final boolean growsWithValues;
    private final ArgumentRow arguments = new ArgumentRow();
    private AggregateState[] states = {};
    private int groupCount;
    private long stateBytes;

    CallStates(AggregateCall call) {
        this.call = call;
        AggregateFunction function = switch (call.function()) {
            case FIRST_VALUE -> AggregateFunction.ARG_MIN;
            case LAST_VALUE -> AggregateFunction.ARG_MAX;
            default -> call.function();
        };
        definition = function.getDefinition();
        growsWithValues = function.hasTrait(AggregateDefinition.Trait.RETAINS_VALUES);
        interners = Stream.generate(StringInterner::new)
                .limit(call.listInputs().size())
                .toList();
        List<ArgumentDomain> domains = new ArrayList<>();
        call.listInputs()
                .forEach(input -> domains.add(new ValueDomain(
                        input.type(), interners.get(domains.size()).getDictionary())));
        if (call.dependsOnOrder()) {
            domains.add(new ValueDomain(POSITION_TYPE, new StringDictionary()));
        }
        context = new StateContext(domains, call.getConstant(), /* bounded= */ false);
        stateClass = definition.stateFactory().apply(context).getClass();
    }

    int getArgumentCount() {
        return interners.size();
    }

    void addGroups(int newGroupCount) {
        states = ObjectArrays.grow(states, newGroupCount);
        for (; groupCount < newGroupCount; groupCount++) {
            states[groupCount] = definition.stateFactory().apply(context);
            stateBytes += states[groupCount].getRetainedBytes();
        }
    }

    void addRows(int[] groupIds, Vector[] inputs, int rowCount, long[] times, long[] sequences) {
        Vector first = inputs.length > 0 ? internStrings(0, inputs[0], rowCount) : null;
        Vector second = inputs.length > 1 ? internStrings(1, inputs[1], rowCount) : null;
        boolean readsPositions = call.dependsOnOrder();
        AggregateState[] selected = selectStates(groupIds, rowCount);
        for (int row = 0; row < rowCount; row++) {
            if (first != null) {
                if (first.getMark(row) != Vector.PRESENT) {
                    continue;
                }
                arguments.setFirst(first.getHighWord(row), first.getWords()[row]);
            }
            if (second != null) {
                if (second.getMark(row) != Vector.PRESENT) {
                    continue;
                }
                arguments.setSecond(second.getHighWord(row), second.getWords()[row]);
            } else if (readsPositions) {
                arguments.setSecond(times[row], sequences[row]);
            }
            AggregateState state = selected[row];
            long previousBytes = measureGrowingState(state);
            state.addRow(arguments);
            stateBytes += measureGrowingState(state) - previousBytes;
        }
    }

    void writeStates(int[] groupIds, int count, ByteWriter target) {
        for (int index = 0; index < count; index++) {
            states[groupIds[index]].writeTo(target);
        }
    }

    void addStates(int[] groupIds, int count, ByteReader source) {
        for (AggregateState state : selectStates(groupIds, count)) {
            long previousBytes = state.getRetainedBytes();
            state.addFrom(source);
            stateBytes += state.getRetainedBytes() - previousBytes;
        }
    }

    /** Returns equal states, whose dictionaries have only the strings that they refer to. */
    CallStates copyStates() {
        int[] groupIds = IntStream.range(0, groupCount).toArray();
        ByteWriter stored = new ByteWriter();
        writeStates(groupIds, groupCount, stored);
        CallStates copy = new CallStates(call);
        copy.addGroups(groupCount);
        copy.addStates(groupIds, groupCount, new ByteReader(stored.toSlice()));
        return copy;
    }

    Vector computeResults(int[] groupIds, int count) {
        Vector results = new Vector(call.type());
        results.reset(count);
        interners.stream().limit(1).forEach(interner -> results.setDictionary(interner.getDictionary()));
        var function = definition.resultFactory().apply(call.getConstant());
        for (int index = 0; index < count; index++) {
            function.writeResult(states[groupIds[index]], results, index);
        }
        return results;
    }

    long getStateBytes() {
        return stateBytes;
    }

    long getStringBytes() {
        return interners.stream().mapToLong(StringInterner::getRetainedBytes).sum();
    }

    /** Reads each state in a loop without dependent branches, so that the cache misses of many groups overlap. */
    private AggregateState[] selectStates(int[] groupIds, int count) {
        AggregateState[] selected = new AggregateState[count];
        for (int index = 0; index < count; index++) {
            selected[index] = stateClass.cast(states[groupIds[index]]);
        }
        return selected;
    }

    private long measureGrowingState(AggregateState state) {
        return growsWithValues ? state.getRetainedBytes() : 0;
    }

    /** Returns {@code input} with the codes of the dictionary that outlives the batch. */
    private Vector internStrings(int argumentIndex, Vector input, int rowCount) {
        if (input.getType().kind() != TypeKind.VARCHAR || call.function() == AggregateFunction.COUNT) {
            return input;
        }
        int[] codes = new int[rowCount];
        interners.get(argumentIndex).internStrings(input, rowCount, codes);
        Vector interned = new Vector(input.getType());
        interned.copyFrom(input, rowCount);
        for (int row = 0; row < rowCount; row++) {
            interned.getWords()[row] = codes[row];
        }
        return interned;
    }
}
