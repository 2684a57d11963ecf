package io.bullpen.runtime.over;

import io.bullpen.data.ByteReader;
import io.bullpen.data.ByteSlice;
import io.bullpen.data.ByteWriter;
import io.bullpen.data.TypeKind;
import io.bullpen.plan.expression.AggregateFunction;
import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.expression.Frame;
import io.bullpen.plan.expression.OverCall;
import io.bullpen.plan.physical.PhysicalOperator;
import io.bullpen.runtime.ColumnReader;
import io.bullpen.runtime.over.block.BlockInput;
import io.bullpen.runtime.over.frame.CallStart;
import io.bullpen.runtime.over.frame.ExtremeFrame;
import io.bullpen.runtime.over.frame.FrameBounds;
import io.bullpen.runtime.over.frame.Frames;
import io.bullpen.runtime.over.frame.RangeFrameSizes;
import io.bullpen.runtime.over.frame.TimeRanges;
import io.bullpen.runtime.over.function.CumulativeState;
import io.bullpen.runtime.over.function.FrameColumn;
import io.bullpen.runtime.over.function.LastPeerColumn;
import io.bullpen.runtime.over.history.ArgumentValues;
import io.bullpen.runtime.over.history.ExtremeHistory;
import io.bullpen.runtime.over.history.HistoryCodec;
import io.bullpen.runtime.over.history.Retention;
import io.bullpen.runtime.over.key.KeyChanges;
import io.bullpen.runtime.over.key.OperatorKeys;
import io.bullpen.runtime.state.NamedSections;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.SequencedMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The calls with the same one or two arguments, and the state that they share.
 *
 * <pre>
 * state: | new rows of each argument | a section per deque | a section per start time | a section per call with an unbounded frame |
 * </pre>
 */
final class ArgumentSeries {
    private static final long MIN_COMPACTION_BYTES = 1 << 20;
    /** More calls keep their sums apart from the key records, because some of them probably track few keys. */
    private static final int MAX_CALLS_IN_RECORD = 2;

    private final List<PhysicalOperator.StartedCall> calls;
    private final BlockInput input;
    private final OperatorKeys keys;
    private final @Nullable TimeRanges times;
    private final List<ArgumentValues> arguments = new ArrayList<>();
    private final List<HistoryCodec> codecs;
    private final Supplier<Frames> frameBuffer;
    private final Retention retention;
    private final @Nullable RangeFrameSizes longestRange;
    private final SequencedMap<String, CallStart> starts = new LinkedHashMap<>();
    private final Map<String, CumulativeState> unboundedCalls = new LinkedHashMap<>();
    private final Map<String, ExtremeHistory> deques = new LinkedHashMap<>();
    private final Map<String, FrameColumn> historyColumns = new LinkedHashMap<>();
    private final List<FrameColumn> columns = new ArrayList<>();
    private final List<ColumnReader> results = new ArrayList<>();
    private long compactionBytes = MIN_COMPACTION_BYTES;

    private record Computation(AggregateFunction function, double constant, Frame frame) {}

    /** Takes {@code calls} in order of their start. {@code times} may be null if none has a RANGE frame. */
    ArgumentSeries(
            List<PhysicalOperator.StartedCall> calls, BlockInput input, OperatorKeys keys, @Nullable TimeRanges times) {
        this.calls = calls;
        this.input = input;
        this.keys = keys;
        this.times = times;
        OptionalLong rangeNanos = findMaxPreceding(calls, Frame.Unit.RANGE, Frame.UNBOUNDED);
        retention = new Retention(
                Math.toIntExact(findMaxPreceding(calls, Frame.Unit.ROWS, Frame.UNBOUNDED)
                                .orElse(-1)
                        + 1),
                (int) findMaxPreceding(calls, Frame.Unit.ROWS, Retention.MAX_RING_ROWS)
                                .orElse(-1)
                        + 1,
                rangeNanos.isPresent());
        longestRange = rangeNanos.isPresent() ? getRange(rangeNanos.getAsLong()) : null;
        List<Expression> inputs = calls.getFirst().call().aggregate().listInputs();
        if (inputs.isEmpty()) {
            addArgument(null);
        }
        inputs.forEach(this::addArgument);
        codecs = arguments.stream().map(HistoryCodec::new).toList();
        frameBuffer = keys.getBorrower().bindBuffer(Frames.class, Frames::new);
        createColumns();
    }

    List<String> listCallNames() {
        return calls.stream().map(started -> started.call().aggregate().name()).toList();
    }

    List<ArgumentValues> getArguments() {
        return arguments;
    }

    ColumnReader getResults(int callIndex) {
        return results.get(callIndex);
    }

    void beginBlock() {
        arguments.forEach(ArgumentValues::beginBlock);
        deques.values().forEach(ExtremeHistory::prefetchDeques);
        starts.values().forEach(CallStart::beginBlock);
        columns.forEach(FrameColumn::updateFunction);
    }

    void finishBlock() {
        columns.forEach(FrameColumn::finishBlock);
        frameBuffer.get().releaseHistory();
        for (ExtremeHistory deque : deques.values()) {
            deque.appendBlock(times == null ? null : times.getBlockTimes());
        }
        for (ArgumentValues values : arguments) {
            values.finishBlock(longestRange != null ? longestRange.getLastSizes() : null);
        }
    }

    /** Returns false if sealed rows have codes of strings, which are meaningless without this series. */
    boolean canStoreLogs() {
        return arguments.stream().noneMatch(values -> values.getType().kind() == TypeKind.VARCHAR);
    }

    /** Returns the calls with bounded frames that read a history of rows, by name. */
    Map<String, FrameColumn> getHistoryColumns() {
        return historyColumns;
    }

    void writeState(ByteWriter target, KeyChanges changes, boolean refersToLogs) {
        codecs.forEach(codec -> codec.writeRows(target, changes, refersToLogs && canStoreLogs()));
        deques.forEach((name, deque) ->
                NamedSections.writeSection(target, List.of(name), () -> deque.writeState(target, changes)));
        starts.forEach((name, start) ->
                NamedSections.writeSection(target, List.of(name), () -> start.writeState(target, changes)));
        unboundedCalls.forEach((name, table) ->
                NamedSections.writeSection(target, List.of(name), () -> table.writeState(target, changes)));
    }

    /** {@code timeSection} supplies a new reader of the times that the writer retained. */
    void readState(ByteReader contents, KeyChanges changes, Supplier<Optional<ByteReader>> timeSection) {
        ByteSlice state = contents.readBytes(contents.getRemaining());
        ByteReader source = new ByteReader(state);
        codecs.forEach(codec -> codec.readRows(source, changes));
        NamedSections sections = new NamedSections(source);
        deques.forEach((name, deque) -> sections.findSection(List.of(name))
                .ifPresentOrElse(
                        stored -> deque.readState(stored, changes),
                        () -> deque.importRows(
                                codecs.getFirst().openRows(new ByteReader(state), changes),
                                times == null
                                        ? null
                                        : timeSection
                                                .get()
                                                .map(stored -> times.getCodec().openRows(stored, changes))
                                                .orElse(null),
                                changes)));
        starts.forEach((name, start) -> sections.findSection(List.of(name))
                .ifPresentOrElse(section -> start.readState(section, changes), () -> start.hideAllRows(changes)));
        unboundedCalls.forEach((name, table) ->
                sections.findSection(List.of(name)).ifPresent(section -> table.readState(section, changes)));
    }

    /** Is {@link #writeState} for a series with the same calls, which needs neither names nor lengths of sections. */
    void writeUnnamedState(ByteWriter target, KeyChanges changes) {
        codecs.forEach(codec -> codec.writeRows(target, changes));
        deques.forEach((_, deque) -> deque.writeState(target, changes));
        starts.forEach((_, start) -> start.writeState(target, changes));
        unboundedCalls.forEach((_, table) -> table.writeState(target, changes));
    }

    /** Appends the {@link #writeUnnamedState} of a series that saw only later rows. */
    void appendState(ByteReader source, KeyChanges changes) {
        codecs.forEach(codec -> codec.appendRows(source, changes));
        if (times != null && longestRange != null) {
            for (int keyId : changes.keyIds()) {
                trimKey(keyId, Math.max(retention.rowLimit(), times.countRetainedRows(keyId)));
            }
        }
        deques.forEach((_, deque) -> deque.readState(source, changes));
        starts.forEach((_, start) -> start.readState(source, changes));
        unboundedCalls.forEach((_, table) -> table.appendState(source, changes));
    }

    void clearKey(int keyId) {
        trimKey(keyId, 0);
        deques.values().forEach(deque -> deque.clearKey(keyId));
        starts.values().forEach(start -> start.clearKey(keyId));
        columns.forEach(column -> column.clearKey(keyId));
    }

    /** Raises the element of each key ID to the time of its last entry in a deque. */
    void raiseLastTimes(long[] lastTimes) {
        for (ExtremeHistory deque : deques.values()) {
            Arrays.setAll(lastTimes, keyId -> Math.max(lastTimes[keyId], deque.getLastTime(keyId)));
        }
    }

    /** Returns true if the dictionary has grown enough to amortize a {@link #createCompactCopy}. */
    boolean needsCompaction() {
        return arguments.stream()
                .anyMatch(values -> values.getDictionaryBytes()
                        > compactionBytes
                                + values.getHistory().getOwnedBytes()
                                + values.getHistory().getLogBytes());
    }

    /** Returns an equivalent series without the strings that have left every frame, which replaces this one. */
    ArgumentSeries createCompactCopy(KeyChanges allKeys) {
        ByteWriter state = new ByteWriter();
        writeState(state, allKeys, /* refersToLogs= */ false);
        for (ArgumentValues values : arguments) {
            values.getHistory().releaseFields();
            values.getHistory().closeLog();
        }
        columns.forEach(FrameColumn::releaseFields);
        ArgumentSeries copy = new ArgumentSeries(calls, input, keys, times);
        copy.readState(new ByteReader(state.toSlice()), allKeys, Optional::empty);
        copy.compactionBytes += 2
                * copy.arguments.stream()
                        .mapToLong(ArgumentValues::getDictionaryBytes)
                        .sum();
        return copy;
    }

    long getOwnedBytes() {
        long byteCount = 0;
        for (ArgumentValues values : arguments) {
            byteCount += values.getOwnedBytes();
        }
        for (ExtremeHistory deque : deques.values()) {
            byteCount += deque.getRetainedBytes();
        }
        for (CallStart start : starts.values()) {
            byteCount += start.getRetainedBytes();
        }
        for (FrameColumn column : columns) {
            byteCount += column.getRetainedBytes();
        }
        return byteCount;
    }

    private void addArgument(@Nullable Expression argument) {
        arguments.add(new ArgumentValues(argument, input, keys, retention));
    }

    private void trimKey(int keyId, int retainedCount) {
        for (ArgumentValues values : arguments) {
            values.getHistory().trimKey(keyId, retainedCount);
        }
    }

    private void createColumns() {
        // All arguments retain the same rows, so any of them determines the frames.
        ArgumentValues values = arguments.getFirst();
        Map<Computation, FrameColumn> earliestColumns = new HashMap<>();
        for (PhysicalOperator.StartedCall started : calls) {
            OverCall call = started.call();
            CallStart start = starts.computeIfAbsent(
                    "$start" + started.startNanos(), _ -> new CallStart(values, this::countRetainedRows));
            if (readsEarlierRows(call)) {
                results.add(addColumn(call, createBounds(call, start), earliestColumns));
            } else {
                results.add(input.bind(Objects.requireNonNull(call.aggregate().argument())));
            }
        }
    }

    private FrameBounds createBounds(OverCall call, CallStart start) {
        Frame frame = call.frame();
        ArgumentValues values = arguments.getFirst();
        boolean hasRange = frame.unit() == Frame.Unit.RANGE && frame.preceding() != Frame.UNBOUNDED;
        if (!ExtremeFrame.supportsCall(call)) {
            RangeFrameSizes range = hasRange ? Objects.requireNonNull(times).getOrCreateRange(frame) : null;
            return new FrameBounds(frame, range, null, values, start, frameBuffer);
        }
        boolean keepsLargest = call.aggregate().function() == AggregateFunction.MAX;
        ExtremeHistory deque =
                deques.computeIfAbsent(keepsLargest ? "$max" : "$min", _ -> new ExtremeHistory(values, keepsLargest));
        if (hasRange) {
            deque.coverRange(frame.preceding());
        } else {
            deque.coverRows(frame.preceding());
        }
        Supplier<long[]> blockTimes =
                hasRange ? Objects.requireNonNull(times)::getBlockTimes : () -> LongArrays.EMPTY_ARRAY;
        return new FrameBounds(
                frame, null, new ExtremeFrame(frame, deque, start, blockTimes), values, start, frameBuffer);
    }

    private long countRetainedRows(int keyId) {
        long rowCount = arguments.getFirst().getHistory().getSize(keyId);
        for (ExtremeHistory deque : deques.values()) {
            rowCount = Math.max(rowCount, deque.countSpannedRows(keyId));
        }
        return rowCount;
    }

    private ColumnReader addColumn(OverCall call, FrameBounds bounds, Map<Computation, FrameColumn> earliestColumns) {
        Computation computation = new Computation(call.aggregate().function(), call.getConstant(), call.frame());
        FrameColumn column = new FrameColumn(
                call, arguments, bounds, calls.size() <= MAX_CALLS_IN_RECORD, earliestColumns.get(computation));
        columns.add(column);
        if (bounds.isUnbounded()) {
            unboundedCalls.put(call.aggregate().name(), column.getCumulativeState());
        } else {
            earliestColumns.putIfAbsent(computation, column);
            if (bounds.getExtremeFrame() == null) {
                historyColumns.put(call.aggregate().name(), column);
            }
        }
        return call.frame().includesLaterPeers()
                ? new LastPeerColumn(column, call.aggregate().type(), keys, Objects.requireNonNull(times))
                : column;
    }

    private RangeFrameSizes getRange(long precedingNanos) {
        return Objects.requireNonNull(times).getOrCreateRange(precedingNanos);
    }

    private static boolean readsEarlierRows(OverCall call) {
        return call.aggregate().function() != AggregateFunction.LAST_VALUE;
    }

    private static OptionalLong findMaxPreceding(
            List<PhysicalOperator.StartedCall> calls, Frame.Unit unit, long limit) {
        return calls.stream()
                .map(PhysicalOperator.StartedCall::call)
                .filter(call -> readsEarlierRows(call)
                        && !ExtremeFrame.supportsCall(call)
                        && call.frame().unit() == unit)
                .mapToLong(call -> call.frame().preceding())
                .filter(preceding -> preceding < limit)
                .max();
    }
}
