package io.bullpen.runtime.over;

import io.bullpen.data.ByteSlice;
import io.bullpen.data.ByteWriter;
import io.bullpen.plan.expression.ColumnReference;
import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.physical.PhysicalOperator;
import io.bullpen.runtime.BatchConsumer;
import io.bullpen.runtime.ColumnReader;
import io.bullpen.runtime.KeyFilter;
import io.bullpen.runtime.KeyedOperator;
import io.bullpen.runtime.Step;
import io.bullpen.runtime.expression.ExpressionScope;
import io.bullpen.runtime.over.block.FrameRows;
import io.bullpen.runtime.over.block.Tile;
import io.bullpen.runtime.over.block.TileValues;
import io.bullpen.runtime.over.history.KeyedStructure;
import io.bullpen.runtime.state.KeyMapping;
import io.bullpen.runtime.state.OperatorState;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Has the state of the {@link OverOperator}s with one group ID, whose inputs are subsets of one scope. It must get each batch of that
 * scope after all of them, and produces no rows.
 */
public final class FrameGroup implements KeyedOperator {
    private final List<PhysicalOperator.Over> plans;
    private final List<GroupCall> calls;
    private final ExpressionScope origin;
    private final Tile tile;
    private final Map<Expression, TileValues> values = new HashMap<>();
    private final FrameRows.Source source;
    private final BatchConsumer tileAppender;
    private final List<OverOperator> operators = new ArrayList<>();
    private final List<Runnable> releaseActions = new ArrayList<>();

    /** The keys whose state another shard has lent to this one, until the end of the step. */
    private final IntArrayList borrowedKeyIds = new IntArrayList();

    private List<HistoryAppender> appenders = List.of();
    private @Nullable OperatorState stored;

    /** Is null until it is needed, because a new state takes the layout of the first one from which it copies keys. */
    private @Nullable GroupState state;

    private boolean hasTile;

    /** {@code guard} attributes failures and time to the queries of all {@code plans}. */
    public FrameGroup(List<PhysicalOperator.Over> plans, ExpressionScope origin, UnaryOperator<BatchConsumer> guard) {
        this.plans = plans;
        this.origin = origin;
        calls = GroupCall.listCalls(plans);
        tile = new Tile(origin, plans.getFirst().keys());
        source = new FrameRows.Source(tile, values, () -> getState().getEncoder());
        tileAppender = guard.apply(this::appendTile);
    }

    /** Creates the operator of the next plan. {@code guard} attributes failures and time to its queries. */
    public OverOperator addOperator(ExpressionScope input, BatchConsumer consumer, UnaryOperator<BatchConsumer> guard) {
        if (!input.getOriginScope().equals(origin)) {
            throw new IllegalArgumentException("the operators of group %s have different inputs"
                    .formatted(plans.getFirst().groupId()));
        }
        int index = operators.size();
        List<GroupCall> ownCalls =
                calls.stream().filter(call -> call.operatorIndex() == index).toList();
        operators.add(new OverOperator(this, ownCalls, input, consumer, guard));
        return operators.getLast();
    }

    /** Returns true once each plan has its operator. */
    public boolean isComplete() {
        return operators.size() == plans.size();
    }

    @Override
    public ColumnReader bindOutput(ColumnReference column) {
        throw new UnsupportedOperationException("a group has no column " + column.name());
    }

    @Override
    public boolean tryOpenState(OperatorState newState) {
        stored = newState;
        if (newState.getHeader().length() > 0) {
            openState(newState.getHeader());
        }
        return true;
    }

    @Override
    public void beginStep(Step step) {
        getState().getSweeper().beginStep(step.end().timeNanos());
    }

    @Override
    public void acceptBatch(int rowCount) {
        if (hasTile) {
            hasTile = false;
            appenders.forEach(HistoryAppender::finishTile);
        }
    }

    @Override
    public void finishStep(Step step) {
        getState().removeKeys(borrowedKeyIds.toIntArray());
        borrowedKeyIds.clear();
        getState().getSweeper().finishStep();
    }

    @Override
    public void writeHeader(ByteWriter target) {
        getState().writeHeader(target);
    }

    @Override
    public void copyKeys(OperatorState other, KeyMapping keys) {
        if (state == null) {
            openState(other.getHeader());
        }
        getState()
                .copyKeys(new GroupState(other, GroupState.readLayout(other.getHeader(), calls), Long.MAX_VALUE), keys);
    }

    @Override
    public void markLiveKeys(BitSet keyIds) {
        if (state != null) {
            state.markKeys(keyIds);
        }
    }

    @Override
    public void importSnapshot(List<ByteSlice> snapshotAndDeltas, KeyFilter filter) {
        new SnapshotImporter(getState(), calls, snapshotAndDeltas, filter).importState();
    }

    @Override
    public long getRetainedBytes() {
        return getCacheBytes();
    }

    @Override
    public long getCacheBytes() {
        long byteCount = state == null ? 0 : state.getCacheBytes();
        for (OverOperator operator : operators) {
            byteCount += operator.getFunctionBytes();
        }
        return byteCount;
    }

    @Override
    public void clearCaches() {
        if (state != null && !hasTile) {
            state.clearCaches();
            operators.forEach(OverOperator::clearFunctionCaches);
        }
    }

    @Override
    public void releaseSharedState() {
        releaseActions.forEach(Runnable::run);
        releaseActions.clear();
    }

    /** Releases the addresses of the state after a failure, which can interrupt a tile between two operators. */
    public void abandonAddresses() {
        if (stored != null) {
            stored.abandonAddresses();
        }
    }

    GroupState getState() {
        return state != null ? state : openState(ByteSlice.EMPTY);
    }

    /** Returns a header from which an empty state gets the layout of this one. */
    ByteSlice describeLayout() {
        ByteWriter header = new ByteWriter();
        getState().writeLayout(header);
        return header.toSlice();
    }

    /** Returns an empty state with the layout of this one, which no operator uses. */
    GroupState openCopy(OperatorState empty) {
        return new GroupState(empty, GroupState.readLayout(describeLayout(), calls), getKeyTimeoutNanos());
    }

    void addReleaseAction(Runnable action) {
        releaseActions.add(action);
    }

    /** Makes the end of the step remove {@code keyIds}. */
    void markBorrowed(int[] keyIds) {
        borrowedKeyIds.addElements(borrowedKeyIds.size(), keyIds);
    }

    FrameRows.Source getSource() {
        return source;
    }

    void bindValues(Expression expression, UnaryOperator<BatchConsumer> guard) {
        values.computeIfAbsent(expression, _ -> new TileValues(tile, expression, guard));
    }

    /** Appends the current batch of the origin, unless another operator has caused that. */
    void requireTile() {
        if (!hasTile) {
            hasTile = true;
            tileAppender.acceptBatch(origin.getRowCount());
        }
    }

    /** Divides the size of each structure equally among its calls, and returns the fraction of an operator with {@code ownCalls}. */
    double measureFraction(Collection<GroupCall> ownCalls, long functionBytes) {
        GroupState current = state;
        if (current == null) {
            return 1.0 / operators.size();
        }
        double byteCount = 1 + functionBytes;
        for (GroupCall call : ownCalls) {
            if (call.getStorage() != CallStorage.NONE) {
                int id = current.getLayout().getAssignment(call).structureId();
                KeyedStructure structure = current.getStructure(id, KeyedStructure.class);
                byteCount += (double) (structure.getLiveBytes() + structure.getCacheBytes())
                        / current.getLayout().countCalls(id);
            }
        }
        return byteCount / (operators.size() + current.getLiveBytes() + getCacheBytes());
    }

    private GroupState openState(ByteSlice header) {
        GroupLayout layout = GroupState.readLayout(header, calls).addCalls(calls);
        GroupState opened = new GroupState(Objects.requireNonNull(stored), layout, getKeyTimeoutNanos());
        state = opened;
        operators.forEach(operator -> operator.openCalls(opened));
        appenders = layout.listStructures(CallStorage.HISTORY).stream()
                .map(history -> new HistoryAppender(
                        opened,
                        history,
                        call -> operators.get(call.operatorIndex()).getRows(call),
                        origin.getPool()))
                .toList();
        return opened;
    }

    /** Returns {@code Long.MAX_VALUE} unless keys time out before their rows leave all frames. */
    private long getKeyTimeoutNanos() {
        long timeoutNanos = plans.getFirst().keyTimeoutNanos();
        return plans.stream().anyMatch(plan -> timeoutNanos < plan.getLongestFrameNanos())
                ? timeoutNanos
                : Long.MAX_VALUE;
    }

    private void appendTile(int rowCount) {
        tile.loadBatch(getState().getStored().getKeys());
        getState().getSweeper().restartTimeouts(tile.getKeyIds(), tile.getRunCount());
        for (OverOperator operator : operators) {
            operator.evaluateMask(rowCount);
        }
        appenders.forEach(HistoryAppender::appendTile);
    }
}
