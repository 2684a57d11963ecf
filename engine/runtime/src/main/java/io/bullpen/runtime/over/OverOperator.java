package io.bullpen.runtime.over;

import io.bullpen.data.Decimals;
import io.bullpen.data.TypeKind;
import io.bullpen.plan.expression.AggregateFunction;
import io.bullpen.plan.expression.ColumnReference;
import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.expression.Frame;
import io.bullpen.plan.physical.PhysicalOperator;
import io.bullpen.runtime.BatchConsumer;
import io.bullpen.runtime.ColumnReader;
import io.bullpen.runtime.Operator;
import io.bullpen.runtime.RowMask;
import io.bullpen.runtime.Step;
import io.bullpen.runtime.expression.ExpressionScope;
import io.bullpen.runtime.expression.RowFilter;
import io.bullpen.runtime.over.block.ForwardingColumn;
import io.bullpen.runtime.over.block.FrameRows;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Passes its input through and appends one column per OVER call. Its {@link FrameGroup} has the state. Within a step, the rows of a
 * key must be adjacent and in event order. If there is a RANGE frame, a step must hold all rows of each of its event times.
 */
public final class OverOperator implements Operator {
    private final FrameGroup group;
    private final ExpressionScope input;
    private final BatchConsumer consumer;
    private final Map<String, GroupCall> callsByName = new LinkedHashMap<>();
    private final FrameRows rows;
    private final Map<Expression, FrameRows> rowsByDemand = new HashMap<>();
    private final BatchConsumer maskEvaluation;
    private final Map<String, CallColumn> columnsByName = new HashMap<>();

    /** Null unless a frame includes later peers. */
    private final @Nullable PeerBuffer peers;

    private @Nullable OperatorCalls functions;

    /** Replaces the mask of the input once this operator is stopped. */
    private @Nullable RowMask emptyMask;

    OverOperator(
            FrameGroup group,
            List<GroupCall> calls,
            ExpressionScope input,
            BatchConsumer consumer,
            UnaryOperator<BatchConsumer> guard) {
        this.group = group;
        this.input = input;
        this.consumer = consumer;
        rows = FrameRows.ofOrigin(
                group.getSource(), input.getPool().createBorrower(), this::readMask, input.getOrigin());
        maskEvaluation = guard.apply(_ -> rows.readMask());
        for (GroupCall call : calls) {
            callsByName.put(call.getName(), call);
            bindInputs(call, guard);
        }
        peers = calls.stream().anyMatch(GroupCall::includesLaterPeers) ? new PeerBuffer(rows, consumer) : null;
    }

    /** Returns true if each input batch is passed on, with the same rows, before {@link #acceptBatch} returns. */
    public boolean preservesBatches() {
        return peers == null;
    }

    /** Takes no row of any later tile, whose batches the caller must not pass on. It is called between tiles. */
    public void stop() {
        emptyMask = new RowMask();
    }

    /** Returns the fraction of the memory of its group that this operator causes. */
    public double measureStateFraction() {
        return group.measureFraction(callsByName.values(), getFunctionBytes());
    }

    @Override
    public ColumnReader bindOutput(ColumnReference column) {
        GroupCall call = callsByName.get(column.name());
        ColumnReader reader = call == null
                ? input.bind(column)
                : call.getStorage() == CallStorage.NONE
                        ? input.bind(call.listInputs().getFirst())
                        : columnsByName.computeIfAbsent(column.name(), _ -> new CallColumn(call));
        return peers == null
                ? reader
                : peers.bindColumn(reader, column.type(), call != null && call.includesLaterPeers());
    }

    @Override
    public void acceptBatch(int rowCount) {
        group.requireTile();
        if (peers == null) {
            consumer.acceptBatch(rowCount);
        } else {
            peers.acceptBatch(rowCount);
        }
        Objects.requireNonNull(functions).finishTile();
        rows.getBorrower().returnBuffers();
    }

    @Override
    public void finishStep(Step step) {
        if (peers != null) {
            peers.flushRows();
        }
    }

    @Override
    public long getIdleEndNanos() {
        return peers == null ? Long.MAX_VALUE : Long.MIN_VALUE;
    }

    @Override
    public long getRetainedBytes() {
        return peers == null ? 0 : peers.getRetainedBytes();
    }

    void openCalls(GroupState state) {
        functions = new OperatorCalls(
                state, List.copyOf(callsByName.values()), columnsByName.keySet(), rows, this::getRows);
        columnsByName.forEach((name, column) ->
                column.results = Objects.requireNonNull(functions).getResults(name));
    }

    /** Applies the filters to the tile, so that their failures are attributed to this operator. */
    void evaluateMask(int tileRowCount) {
        maskEvaluation.acceptBatch(tileRowCount);
    }

    /** Returns the rows for which {@code call} needs results. */
    FrameRows getRows(GroupCall call) {
        return call.demand() == null ? rows : Objects.requireNonNull(rowsByDemand.get(call.demand()));
    }

    long getFunctionBytes() {
        return functions == null ? 0 : functions.getCacheBytes();
    }

    void clearFunctionCaches() {
        if (functions != null) {
            functions.clearCaches();
        }
    }

    private long[] readMask() {
        return emptyMask == null ? input.getOrigin().readMask() : emptyMask.getWords();
    }

    private void bindInputs(GroupCall call, UnaryOperator<BatchConsumer> guard) {
        if (call.getStorage() != CallStorage.NONE) {
            call.listInputs().forEach(argument -> group.bindValues(argument, guard));
        }
        boolean isBounded = call.getFrame().preceding() != Frame.UNBOUNDED;
        if (call.getFrame().unit() == Frame.Unit.RANGE || (isBounded && call.getStorage() == CallStorage.DEQUES)) {
            group.bindValues(PhysicalOperator.TIME, guard);
        }
        if (call.demand() != null) {
            rowsByDemand.computeIfAbsent(call.demand(), demand -> {
                RowFilter filter = input.getOriginScope().bindPredicate(demand, (_, error) -> {
                    throw new IllegalStateException("demand %s yielded %s, expected no error".formatted(demand, error));
                });
                return rows.filterRows(mask -> {
                    if (!mask.isEmpty()) {
                        filter.filterRows(mask);
                    }
                });
            });
        }
    }

    /** Consumers bind it before the state is opened. */
    private static final class CallColumn extends ForwardingColumn {
        private final boolean sumsWideValues;
        private @Nullable ColumnReader results;

        CallColumn(GroupCall call) {
            AggregateFunction function = call.getCall().aggregate().function();
            sumsWideValues = (function == AggregateFunction.SUM || function == AggregateFunction.AVG)
                    && call.getStorage() == CallStorage.HISTORY
                    && call.listInputs().getFirst().type().kind() == TypeKind.DECIMAL
                    && call.listInputs().getFirst().type().precision() > Decimals.MAX_WORD_DIGITS;
        }

        @Override
        public boolean canEstimate() {
            return sumsWideValues;
        }

        @Override
        protected ColumnReader getDelegate() {
            return Objects.requireNonNull(results);
        }
    }
}
