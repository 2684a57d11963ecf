package io.bullpen.session.select;

import io.bullpen.data.Vector;
import io.bullpen.data.VectorRows;
import io.bullpen.functions.aggregate.AggregateDefinition;
import io.bullpen.functions.aggregate.AggregateState;
import io.bullpen.functions.aggregate.ArgumentDomain;
import io.bullpen.functions.aggregate.ArgumentRow;
import io.bullpen.functions.aggregate.StateContext;
import io.bullpen.plan.expression.AggregateFunction;
import io.bullpen.plan.expression.Frame;
import io.bullpen.plan.expression.SortKey;
import io.bullpen.runtime.state.ValueDomain;
import io.bullpen.session.value.MemoryCharge;
import io.bullpen.session.value.ResultCursor;
import io.bullpen.sql.FrameCall;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.ints.IntComparator;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Computes one {@link FrameCall}. Both ends of a frame only move forward, so each row enters and leaves its state once. */
final class FrameEvaluator {
    private static final int ROWS_PER_CHECK = 1 << 14;

    private final FrameCall call;
    private final Vector[] arguments;
    private final @Nullable Vector rangeValues;
    private final IntComparator order;
    private final StateContext context;
    private final AggregateDefinition.ResultFunction<AggregateState> resultFunction;
    private final ArgumentRow argumentRow = new ArgumentRow();
    private final Vector results;
    private final MemoryCharge memory;
    private long evaluatedCount;

    FrameEvaluator(FrameCall call, ColumnStore store, LongConsumer reservation) {
        this.call = call;
        List<SortKey> sortKeys = call.order().sortKeys();
        arguments = store.getVectors(call.aggregate().listInputs());
        rangeValues =
                sortKeys.isEmpty() ? null : store.getVector(sortKeys.getFirst().expression());
        order = store.createComparator(sortKeys);
        context = new StateContext(
                Arrays.stream(arguments)
                        .<ArgumentDomain>map(argument -> new ValueDomain(argument.getType(), argument.getDictionary()))
                        .toList(),
                call.constant(),
                call.bounds().start() != FrameCall.Bounds.UNBOUNDED_PRECEDING);
        resultFunction =
                call.aggregate().function().getDefinition().resultFactory().apply(call.constant());
        results = new Vector(call.aggregate().type());
        results.reset(store.getRowCount());
        Arrays.stream(arguments).limit(1).forEach(argument -> results.setDictionary(argument.getDictionary()));
        memory = new MemoryCharge(ColumnStore.MAX_MEBIBYTES, "the values of one frame", reservation);
    }

    FrameCall getCall() {
        return call;
    }

    Vector getResults() {
        return results;
    }

    /** Stores the result of each of the sorted {@code rows}, which it may reorder. */
    void evaluatePartition(int[] rows) throws InterruptedException {
        if (call.reversed()) {
            IntArrays.reverse(rows);
        }
        AggregateFunction function = call.aggregate().function();
        if (function == AggregateFunction.RANK || function == AggregateFunction.DENSE_RANK) {
            rankRows(rows, function == AggregateFunction.DENSE_RANK);
            return;
        }
        boolean selectsRow = function == AggregateFunction.LAG
                || function == AggregateFunction.FIRST_VALUE
                || function == AggregateFunction.LAST_VALUE;
        AggregateState state =
                selectsRow ? null : function.getDefinition().stateFactory().apply(context);
        for (int current = 0, start = 0, end = 0; current < rows.length; current++) {
            for (;
                    end < rows.length
                            && compareWithBound(
                                            rows, end, current, call.bounds().end())
                                    <= 0;
                    end++) {
                if (state != null) {
                    addRow(state, rows[end]);
                }
            }
            for (;
                    start < end
                            && compareWithBound(
                                            rows, start, current, call.bounds().start())
                                    < 0;
                    start++) {
                if (state != null && loadArguments(rows[start])) {
                    state.removeRow(argumentRow);
                }
            }
            if (state != null) {
                resultFunction.writeResult(state, results, rows[current]);
            } else if (start == end
                    || (function == AggregateFunction.LAG
                            && current + call.bounds().start() < 0)) {
                results.setMark(rows[current], Vector.NULL);
            } else {
                VectorRows.copyRow(
                        arguments[0],
                        rows[function == AggregateFunction.LAST_VALUE ? end - 1 : start],
                        results,
                        rows[current]);
            }
        }
    }

    private void rankRows(int[] rows, boolean dense) {
        long rank = 1;
        for (int index = 0; index < rows.length; index++) {
            if (index > 0 && order.compare(rows[index - 1], rows[index]) != 0) {
                rank = dense ? rank + 1 : index + 1L;
            }
            results.getWords()[rows[index]] = rank;
        }
    }

    private void addRow(AggregateState state, int row) throws InterruptedException {
        if (loadArguments(row)) {
            state.addRow(argumentRow);
        } else {
            state.addNullRow();
        }
        if (++evaluatedCount % ROWS_PER_CHECK == 0) {
            memory.setBytes(state.getRetainedBytes());
            if (Thread.interrupted()) {
                throw new InterruptedException();
            }
            ResultCursor.yieldThread();
        }
    }

    /** Returns false if an argument of {@code row} is NULL. */
    private boolean loadArguments(int row) {
        if (arguments.length == 0) {
            return true;
        }
        Vector last = arguments[arguments.length - 1];
        argumentRow.setFirst(arguments[0].getHighWord(row), arguments[0].getWords()[row]);
        argumentRow.setSecond(last.getHighWord(row), last.getWords()[row]);
        return arguments[0].getMark(row) == Vector.PRESENT && last.getMark(row) == Vector.PRESENT;
    }

    /** Compares the row at {@code index} with the bound at {@code distance} from the row at {@code current}. */
    private int compareWithBound(int[] rows, int index, int current, long distance) {
        if (distance == FrameCall.Bounds.UNBOUNDED_PRECEDING || distance == FrameCall.Bounds.UNBOUNDED_FOLLOWING) {
            return -Long.signum(distance);
        }
        if (call.bounds().unit() == Frame.Unit.ROWS) {
            return Long.compare((long) index - current, distance);
        }
        Vector values = rangeValues;
        // The frame of a NULL is its peers, and a NULL is in no other frame with a distance.
        if (distance == 0
                || values == null
                || values.getMark(rows[index]) != Vector.PRESENT
                || values.getMark(rows[current]) != Vector.PRESENT) {
            return order.compare(rows[index], rows[current]);
        }
        boolean descending = call.order().sortKeys().getFirst().descending();
        long minuend = values.getWords()[rows[descending ? current : index]];
        long subtrahend = values.getWords()[rows[descending ? index : current]];
        long difference = minuend - subtrahend;
        boolean overflows = (minuend < subtrahend) != (difference < 0);
        return overflows ? Long.compare(minuend, subtrahend) : Long.compare(difference, distance);
    }
}
