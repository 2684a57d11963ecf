package io.bullpen.runtime.over;

import io.bullpen.data.ByteReader;
import io.bullpen.data.ByteWriter;
import io.bullpen.data.SqlType;
import io.bullpen.data.TypeKind;
import io.bullpen.data.Vector;
import io.bullpen.plan.expression.AggregateFunction;
import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.expression.Frame;
import io.bullpen.plan.expression.OverCall;
import io.bullpen.plan.physical.PhysicalOperator;
import io.bullpen.runtime.ColumnReader;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.SequencedMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The calls with one argument, and the state that they share.
 *
 * <pre>
 * state: | new rows | a section per start time | a section per call with an unbounded frame |
 * </pre>
 */
final class ArgumentSeries {
    private static final long MIN_COMPACTION_BYTES = 1 << 20;

    private final List<PhysicalOperator.StartedCall> calls;
    private final @Nullable ColumnReader input;
    private final KeyRuns runs;
    private final TimeRanges times;
    private final ArgumentValues values;
    private final HistoryCodec codec;
    private final int longestFrameRows;
    private final TimeRanges.@Nullable Range longestRange;
    private final SequencedMap<String, CallStart> starts = new LinkedHashMap<>();
    private final Map<String, AccumulatorTable> unboundedCalls = new LinkedHashMap<>();
    private final List<FrameColumn> columns = new ArrayList<>();
    private long compactionBytes = MIN_COMPACTION_BYTES;

    private record Computation(AggregateFunction function, Frame frame) {}

    /** Takes {@code calls} in order of their start. {@code input} is null for {@code COUNT(*)}. */
    ArgumentSeries(
            List<PhysicalOperator.StartedCall> calls, @Nullable ColumnReader input, KeyRuns runs, TimeRanges times) {
        this.calls = calls;
        this.input = input;
        this.runs = runs;
        this.times = times;
        longestFrameRows =
                Math.toIntExact(findMaxPreceding(calls, Frame.Unit.ROWS).orElse(-1) + 1);
        OptionalLong rangeNanos = findMaxPreceding(calls, Frame.Unit.RANGE);
        longestRange = rangeNanos.isPresent() ? times.getOrCreateRange(rangeNanos.getAsLong()) : null;
        Expression argument = calls.getFirst().call().aggregate().argument();
        values = new ArgumentValues(
                argument == null ? SqlType.BIGINT : argument.type(),
                runs,
                longestRange == null ? longestFrameRows : RowHistory.UNLIMITED);
        codec = new HistoryCodec(runs, values.history, values.createVector(values.type));
        createColumns();
    }

    List<String> listCallNames() {
        return calls.stream().map(started -> started.call().aggregate().name()).toList();
    }

    Vector readColumn(int callIndex) {
        return columns.get(callIndex).read();
    }

    void beginBlock() {
        values.beginBlock(input == null ? null : input.read());
        int minVisibleCount = 0;
        for (CallStart start : starts.sequencedValues().reversed()) {
            minVisibleCount = start.beginBlock(values.history, minVisibleCount);
        }
        columns.forEach(FrameColumn::beginBlock);
    }

    /** Replaces {@link #beginBlock} if no result will be read. */
    void accumulateBlock() {
        values.beginBlock(input == null ? null : input.read());
        unboundedCalls.values().forEach(AccumulatorTable::accumulateBlock);
    }

    void finishBlock() {
        values.history.appendBlock();
        for (int run = 0; longestRange != null && run < runs.runCount; run++) {
            values.history.trimKey(runs.runKeyIds[run], Math.max(longestFrameRows, longestRange.countLastFrame(run)));
        }
    }

    void writeState(ByteWriter target, KeyChanges changes) {
        codec.writeRows(target, changes);
        starts.forEach((name, start) -> NamedSections.writeSection(
                target, List.of(name), () -> start.writeState(target, changes, values.history)));
        unboundedCalls.forEach((name, table) ->
                NamedSections.writeSection(target, List.of(name), () -> table.writeState(target, changes)));
    }

    void readState(ByteReader source, KeyChanges changes) {
        codec.readRows(source, changes);
        NamedSections sections = new NamedSections(source);
        starts.forEach((name, start) -> sections.findSection(List.of(name))
                .ifPresentOrElse(section -> start.readState(section, changes), () -> start.hideAllRows(changes)));
        unboundedCalls.forEach((name, table) -> sections.findSection(List.of(name))
                .ifPresent(section -> table.readState(section, changes, FrameAccumulator.Persistent::readState)));
    }

    /** Is {@link #writeState} for a series with the same calls, which needs neither names nor lengths of sections. */
    void writeUnnamedState(ByteWriter target, KeyChanges changes) {
        codec.writeRows(target, changes);
        starts.forEach((_, start) -> start.writeState(target, changes, values.history));
        unboundedCalls.forEach((_, table) -> table.writeState(target, changes));
    }

    /** Appends the {@link #writeUnnamedState} of a series that saw only later rows. */
    void appendState(ByteReader source, KeyChanges changes) {
        codec.appendRows(source, changes);
        if (longestRange != null) {
            for (int keyId : changes.keyIds()) {
                values.history.trimKey(keyId, Math.max(longestFrameRows, times.countRetainedRows(keyId)));
            }
        }
        starts.forEach((_, start) -> start.readState(source, changes));
        unboundedCalls.forEach(
                (_, table) -> table.readState(source, changes, FrameAccumulator.Persistent::appendState));
    }

    void clearKey(int keyId) {
        values.history.trimKey(keyId, 0);
        starts.values().forEach(start -> start.clearKey(keyId));
        columns.forEach(column -> column.accumulators.removeKey(keyId));
    }

    /** Returns true if the dictionary has grown enough to amortize a {@link #createCompactCopy}. */
    boolean needsCompaction() {
        return values.type.kind() == TypeKind.VARCHAR
                && values.getDictionaryBytes() > compactionBytes + values.history.getRetainedBytes();
    }

    /** Returns an equivalent series without the strings that have left every frame, which replaces this one. */
    ArgumentSeries createCompactCopy(KeyChanges allKeys) {
        ByteWriter state = new ByteWriter();
        writeState(state, allKeys);
        values.history.releaseFields();
        ArgumentSeries copy = new ArgumentSeries(calls, input, runs, times);
        copy.readState(new ByteReader(state.toSlice()), allKeys);
        copy.compactionBytes += 2 * copy.values.getDictionaryBytes();
        return copy;
    }

    long getRetainedBytes() {
        long byteCount = values.getRetainedBytes();
        for (CallStart start : starts.values()) {
            byteCount += start.getRetainedBytes();
        }
        for (FrameColumn column : columns) {
            byteCount += column.accumulators.getRetainedBytes();
        }
        return byteCount;
    }

    private void createColumns() {
        Supplier<FrameBounds.Buffers> buffers =
                runs.borrower.bindBuffer(FrameBounds.Buffers.class, FrameBounds.Buffers::new);
        PrefixAggregates aggregates = new PrefixAggregates(values);
        Map<Computation, FrameColumn> earliestColumns = new HashMap<>();
        for (PhysicalOperator.StartedCall started : calls) {
            OverCall call = started.call();
            CallStart start = starts.computeIfAbsent("$start" + started.startNanos(), _ -> new CallStart(runs));
            FrameBounds bounds = new FrameBounds(call.frame(), values, times, start, buffers);
            Computation computation = new Computation(call.aggregate().function(), call.frame());
            FrameColumn column = new FrameColumn(call, values, aggregates, bounds, earliestColumns.get(computation));
            columns.add(column);
            if (!bounds.isUnbounded()) {
                earliestColumns.putIfAbsent(computation, column);
            } else if (readsEarlierRows(call)) {
                unboundedCalls.put(call.aggregate().name(), column.accumulators);
            }
        }
    }

    private static boolean readsEarlierRows(OverCall call) {
        return call.aggregate().function() != AggregateFunction.LAST_VALUE;
    }

    private static OptionalLong findMaxPreceding(List<PhysicalOperator.StartedCall> calls, Frame.Unit unit) {
        return calls.stream()
                .map(PhysicalOperator.StartedCall::call)
                .filter(call -> readsEarlierRows(call) && call.frame().unit() == unit)
                .mapToLong(call -> call.frame().preceding())
                .filter(preceding -> preceding != Frame.UNBOUNDED)
                .max();
    }
}
