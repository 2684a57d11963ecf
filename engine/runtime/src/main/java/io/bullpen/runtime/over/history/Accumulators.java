package io.bullpen.runtime.over.history;

import io.bullpen.data.Vector;
import io.bullpen.functions.aggregate.AggregateDefinition;
import io.bullpen.functions.aggregate.AggregateState;
import io.bullpen.functions.aggregate.ArgumentDomain;
import io.bullpen.functions.aggregate.ArgumentRow;
import io.bullpen.functions.aggregate.StateContext;
import io.bullpen.plan.expression.Frame;
import io.bullpen.plan.expression.OverCall;
import io.bullpen.runtime.over.block.ValueArray;
import io.bullpen.runtime.over.block.ValueEncoder;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import org.jspecify.annotations.Nullable;

/** Creates the {@link AggregateState}s of one call, passes rows to them, and caches them by key. */
public final class Accumulators {
    private static final int MAP_ENTRY_BYTES = 16;

    private final AggregateDefinition definition;
    private final StateContext context;
    private final AggregateDefinition.ResultFunction<AggregateState> resultFunction;
    private final ArgumentRow row = new ArgumentRow();
    private final Int2ObjectOpenHashMap<AggregateState> statesByKeyId = new Int2ObjectOpenHashMap<>(0);
    private long cachedBytes;

    public Accumulators(OverCall call, ValueEncoder encoder) {
        definition = call.aggregate().function().getDefinition();
        context = new StateContext(
                call.aggregate().listInputs().stream()
                        .map(input -> encoder.createDomain(input.type()))
                        .toList(),
                call.getConstant(),
                call.frame().preceding() != Frame.UNBOUNDED);
        resultFunction = definition.resultFactory().apply(call.getConstant());
    }

    public AggregateState createState() {
        return definition.stateFactory().apply(context);
    }

    /** Adds the row at {@code index} of {@code arguments}, which has an element per input of the call. */
    public void addRow(AggregateState state, ValueArray[] arguments, int index) {
        if (tryLoadRow(arguments, index)) {
            state.addRow(row);
        } else {
            state.addNullRow();
        }
    }

    /** Is {@link #addRow}, and then writes the result to the row at {@code index} of {@code results}, unless that is null. */
    public void advanceFrame(AggregateState state, ValueArray[] arguments, int index, @Nullable Vector results) {
        addRow(state, arguments, index);
        if (results != null) {
            writeResult(state, results, index);
        }
    }

    public void removeRow(AggregateState state, ValueArray[] arguments, int index) {
        if (tryLoadRow(arguments, index)) {
            state.removeRow(row);
        }
    }

    /** A string is written as its ID. */
    public void writeResult(AggregateState state, Vector target, int targetRow) {
        resultFunction.writeResult(state, target, targetRow);
    }

    /** Returns the cached state of a key, which the caller may change and must pass to {@link #cacheState}. */
    public @Nullable AggregateState borrowState(int keyId) {
        AggregateState state = statesByKeyId.get(keyId);
        cachedBytes -= state == null ? 0 : state.getRetainedBytes();
        return state;
    }

    public void cacheState(int keyId, AggregateState state) {
        statesByKeyId.put(keyId, state);
        cachedBytes += state.getRetainedBytes();
    }

    public void removeState(int keyId) {
        if (borrowState(keyId) != null) {
            statesByKeyId.remove(keyId);
        }
    }

    public long getCacheBytes() {
        return cachedBytes + (long) statesByKeyId.size() * MAP_ENTRY_BYTES;
    }

    public void clearCache() {
        statesByKeyId.clear();
        statesByKeyId.trim();
        cachedBytes = 0;
    }

    ArgumentDomain getFirstDomain() {
        return context.domains().getFirst();
    }

    /** Adds a row whose only argument is row 0 of {@code value}. */
    void addValue(AggregateState state, Vector value) {
        row.setFirst(value.getHighWord(0), value.getWords()[0]);
        state.addRow(row);
    }

    /** Returns false if an argument is NULL. */
    private boolean tryLoadRow(ValueArray[] arguments, int index) {
        if (arguments.length > 0) {
            ValueArray first = arguments[0];
            ValueArray last = arguments[arguments.length - 1];
            if (first.isNull(index) || last.isNull(index)) {
                return false;
            }
            row.setFirst(first.getHighWord(index), first.getWords()[index]);
            if (arguments.length > 1) {
                row.setSecond(last.getHighWord(index), last.getWords()[index]);
            }
        }
        return true;
    }
}
