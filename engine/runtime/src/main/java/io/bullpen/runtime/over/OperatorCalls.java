package io.bullpen.runtime.over;

import io.bullpen.plan.expression.AggregateCall;
import io.bullpen.plan.expression.AggregateFunction;
import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.expression.Frame;
import io.bullpen.plan.physical.PhysicalOperator;
import io.bullpen.runtime.BufferPool;
import io.bullpen.runtime.ColumnReader;
import io.bullpen.runtime.over.block.FrameRows;
import io.bullpen.runtime.over.block.PartialColumn;
import io.bullpen.runtime.over.block.RowSelection;
import io.bullpen.runtime.over.block.ValueArray;
import io.bullpen.runtime.over.function.CumulativeFunction;
import io.bullpen.runtime.over.function.CursorValue;
import io.bullpen.runtime.over.function.DequeExtreme;
import io.bullpen.runtime.over.function.FrameFunction;
import io.bullpen.runtime.over.function.SlidingAccumulators;
import io.bullpen.runtime.over.function.SlidingSum;
import io.bullpen.runtime.over.history.CumulativeStates;
import io.bullpen.runtime.over.history.ExtremeDeques;
import io.bullpen.runtime.over.history.FrameCursor;
import io.bullpen.runtime.over.history.LaneRings;
import io.bullpen.runtime.over.history.PreviousRowCursor;
import io.bullpen.runtime.over.history.RangeCursor;
import io.bullpen.runtime.over.history.Ranks;
import io.bullpen.runtime.over.history.RowHistory;
import io.bullpen.runtime.over.history.RowsCursor;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The functions of one operator's calls, on the state of its group. */
final class OperatorCalls {
    private final GroupState state;
    private final FrameRows allRows;
    private final Function<GroupCall, FrameRows> demandedRows;
    private final List<FrameFunction> functions = new ArrayList<>();
    /** Append each tile to the deques and the rings, after the functions have read them. */
    private final List<Runnable> appenders = new ArrayList<>();

    private final Map<List<?>, LaneRings> ringsByLaneAndRows = new HashMap<>();
    private final Map<CursorKey, FrameCursor> cursors = new LinkedHashMap<>();
    private final Map<List<?>, ColumnReader> earliestResults = new HashMap<>();
    private final Map<String, ColumnReader> resultsByName = new HashMap<>();

    /** Everything that determines the slots of a cursor. */
    private record CursorKey(
            int historyId,
            int lane,
            Frame frame,
            long rowLimit,
            boolean findsFirstRows,
            long startNanos,
            @Nullable Expression demand,
            boolean sharesFrames,
            @Nullable Expression cachedArgument) {}

    /** Calls that are not in {@code boundNames} only update the stored state. */
    OperatorCalls(
            GroupState state,
            List<GroupCall> calls,
            Set<String> boundNames,
            FrameRows allRows,
            Function<GroupCall, FrameRows> demandedRows) {
        this.state = state;
        this.allRows = allRows;
        this.demandedRows = demandedRows;
        Map<Integer, List<GroupCall>> callsByDequeId = new LinkedHashMap<>();
        for (GroupCall call : calls.stream()
                .sorted(Comparator.comparingLong(GroupCall::getStartNanos))
                .toList()) {
            CallStorage storage = call.getStorage();
            if (storage == CallStorage.DEQUES && !(ownsDeques(call) && boundNames.contains(call.getName()))) {
                callsByDequeId
                        .computeIfAbsent(getStructureId(call), _ -> new ArrayList<>())
                        .add(call);
            }
            if (storage == CallStorage.CUMULATIVE
                    || (storage != CallStorage.NONE && boundNames.contains(call.getName()))) {
                resultsByName.put(call.getName(), addCall(call));
            }
        }
        callsByDequeId.values().forEach(sharing -> appenders.add(bindDequeAppender(sharing)));
        for (GroupLayout.Structure history : state.getLayout().listStructures(CallStorage.HISTORY)) {
            for (List<GroupCall> lane : state.getLayout().listLanes(history)) {
                if (!lane.isEmpty() && calls.contains(lane.getFirst())) {
                    appenders.add(bindRingAppender(history, lane));
                }
            }
        }
    }

    ColumnReader getResults(String callName) {
        return Objects.requireNonNull(resultsByName.get(callName), callName);
    }

    void finishTile() {
        functions.forEach(FrameFunction::finishTile);
        appenders.forEach(Runnable::run);
    }

    long getCacheBytes() {
        long byteCount = 0;
        for (FrameFunction function : functions) {
            byteCount += function.getCacheBytes();
        }
        return byteCount;
    }

    void clearCaches() {
        functions.forEach(FrameFunction::clearCache);
    }

    private boolean ownsDeques(GroupCall call) {
        return state.getLayout().countCalls(getStructureId(call)) == 1;
    }

    private int getStructureId(GroupCall call) {
        return state.getLayout().getAssignment(call).structureId();
    }

    /** A call that differs from an earlier one only in its start has the same results, except for keys whose frames reach back that far. */
    private ColumnReader addCall(GroupCall call) {
        AggregateCall aggregate = call.getCall().aggregate();
        FrameRows rows = demandedRows.apply(call);
        List<?> computation = List.of(
                state.getLayout().getAssignment(call),
                aggregate.function(),
                call.getCall().getConstant(),
                call.getFrame());
        boolean canShare = call.getStorage() == CallStorage.HISTORY && call.demand() == null;
        ColumnReader earliest = canShare ? earliestResults.get(computation) : null;
        FrameFunction function = switch (call.getStorage()) {
            case HISTORY -> createHistoryFunction(call, earliest != null);
            case DEQUES ->
                new DequeExtreme(
                        call.started(),
                        rows,
                        state.getStructure(getStructureId(call), ExtremeDeques.class),
                        ownsDeques(call));
            case CUMULATIVE ->
                new CumulativeFunction(
                        aggregate, rows, state.getStructure(getStructureId(call), CumulativeStates.class));
            case NONE -> throw new IllegalArgumentException("call " + call.getName() + " needs no function");
        };
        functions.add(function);
        if (canShare) {
            earliestResults.putIfAbsent(computation, function);
        }
        return function.getRows().equals(allRows)
                ? function
                : new PartialColumn(aggregate.type(), allRows, function.getRows(), function, earliest);
    }

    private FrameFunction createHistoryFunction(GroupCall call, boolean sharesFrames) {
        AggregateCall aggregate = call.getCall().aggregate();
        GroupLayout.Assignment assignment = state.getLayout().getAssignment(call);
        CursorKey key = new CursorKey(
                assignment.structureId(),
                assignment.lane(),
                call.getFrame(),
                call.getFrame().unit() == Frame.Unit.ROWS ? CallStorage.countRetainedRows(call.getCall()) : 0,
                aggregate.function() == AggregateFunction.FIRST_VALUE,
                call.getStartNanos(),
                call.demand(),
                sharesFrames,
                aggregate.function() == AggregateFunction.LAG && call.getFrame().preceding() == 1
                        ? aggregate.argument()
                        : null);
        FrameCursor cursor = cursors.computeIfAbsent(key, _ -> createCursor(key, call));
        if (CursorValue.supportsCall(aggregate)) {
            return new CursorValue(aggregate, cursor, assignment.columns());
        }
        return SlidingSum.supportsCall(aggregate)
                ? new SlidingSum(
                        key + " " + call.getName(),
                        call.getCall(),
                        cursor,
                        assignment.columns().getFirst())
                : new SlidingAccumulators(call.getCall(), cursor, assignment.columns());
    }

    private FrameCursor createCursor(CursorKey key, GroupCall call) {
        var source = new FrameCursor.Source(
                key.toString(),
                state.getStructure(key.historyId(), RowHistory.class),
                key.lane(),
                key.startNanos(),
                demandedRows.apply(call),
                key.sharesFrames(),
                rows -> getRings(key.historyId(), key.lane(), rows));
        if (key.cachedArgument() != null) {
            return new PreviousRowCursor(source, key.cachedArgument());
        }
        return key.frame().unit() == Frame.Unit.ROWS
                ? new RowsCursor(source, Math.toIntExact(key.rowLimit()), key.findsFirstRows())
                : new RangeCursor(source, key.frame(), key.findsFirstRows());
    }

    private LaneRings getRings(int historyId, int lane, FrameRows rows) {
        return ringsByLaneAndRows.computeIfAbsent(
                List.of(historyId, lane, rows),
                _ -> new LaneRings(state.getStructure(historyId, RowHistory.class), lane, rows));
    }

    private Runnable bindRingAppender(GroupLayout.Structure history, List<GroupCall> calls) {
        FrameRows rows = FrameRows.uniteRows(calls.stream().map(demandedRows).toList(), allRows.getBorrower());
        return getRings(
                history.id, state.getLayout().getAssignment(calls.getFirst()).lane(), rows)::appendRows;
    }

    private Runnable bindDequeAppender(List<GroupCall> calls) {
        GroupCall first = calls.getFirst();
        ExtremeDeques deques = state.getStructure(getStructureId(first), ExtremeDeques.class);
        FrameRows rows = FrameRows.uniteRows(calls.stream().map(demandedRows).toList(), allRows.getBorrower());
        Expression argument = first.listInputs().getFirst();
        boolean greatest = first.getCall().aggregate().function() == AggregateFunction.MAX;
        Supplier<ValueArray> values = rows.bindValues(argument);
        Supplier<ValueArray> times =
                first.getFrame().preceding() == Frame.UNBOUNDED ? null : rows.bindValues(PhysicalOperator.TIME);
        BufferPool.Borrower borrower = rows.createScratchBorrower();
        Supplier<Ranks> ranks = borrower.bindBuffer(Ranks.class, Ranks::new);
        return () -> {
            RowSelection selection = rows.readSelection();
            if (selection.getRowCount() > 0) {
                ranks.get().encodeValues(values.get(), selection.getRowCount(), argument.type(), greatest);
                deques.appendRuns(
                        selection,
                        ranks.get(),
                        times == null ? LongArrays.EMPTY_ARRAY : times.get().getWords());
                borrower.returnBuffers();
            }
        };
    }
}
