package io.bullpen.runtime.over.function;

import io.bullpen.data.Vector;
import io.bullpen.plan.expression.AggregateFunction;
import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.expression.Frame;
import io.bullpen.plan.physical.PhysicalOperator;
import io.bullpen.runtime.BufferPool;
import io.bullpen.runtime.ColumnReader;
import io.bullpen.runtime.over.block.FrameRows;
import io.bullpen.runtime.over.block.RowSelection;
import io.bullpen.runtime.over.block.ValueArray;
import io.bullpen.runtime.over.history.ExtremeDeques;
import io.bullpen.runtime.over.history.Ranks;
import io.bullpen.runtime.over.history.Retention;
import io.bullpen.state.Memory;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * MIN or MAX, from deques that have yet to receive the tile. The extreme of a frame is in the stored deque, in a second deque of
 * earlier rows of the run, or in the run's current <em>segment</em>, of which no row has left. A segment needs only a running
 * maximum, whose branch is predictable. When its first row leaves, one backward pass moves it to the second deque.
 */
public final class DequeExtreme extends FrameFunction {
    /** A run of up to this many rows goes through the stored deque alone. */
    private static final int MAX_SHORT_RUN_LENGTH = 3;

    private final Expression argument;
    private final boolean greatest;
    private final Frame frame;
    private final long startNanos;
    private final ExtremeDeques deques;
    private final boolean appends;
    private final Supplier<ValueArray> values;

    /** Is null if the frame is unbounded. */
    private final @Nullable Supplier<ValueArray> times;

    private final Supplier<Vector> resultBuffer;
    private final BufferPool.Borrower scratchBorrower;
    private final Supplier<Scratch> scratchBuffer;

    private static final class Scratch {
        final Ranks ranks = new Ranks();
        final Ranks extremes = new Ranks();
        long[] rowNumbers = {};

        /** The second deque is the range from {@code front} to {@code end}. */
        int[] queuedRows = {};

        int[] maxima = {};
        int front;
        int end;
    }

    /** If it {@code appends}, the call is the only one of {@code deques}, and appends each run while that key's record is in the cache. */
    public DequeExtreme(PhysicalOperator.StartedCall started, FrameRows rows, ExtremeDeques deques, boolean appends) {
        super(rows);
        this.deques = deques;
        argument = Objects.requireNonNull(started.call().aggregate().argument());
        greatest = started.call().aggregate().function() == AggregateFunction.MAX;
        frame = started.call().frame();
        startNanos = started.startNanos();
        this.appends = appends;
        values = rows.bindValues(argument);
        times = frame.preceding() == Frame.UNBOUNDED ? null : rows.bindValues(PhysicalOperator.TIME);
        resultBuffer = rows.getBorrower().bindVector(argument.type());
        scratchBorrower = rows.createScratchBorrower();
        scratchBuffer = scratchBorrower.bindBuffer(Scratch.class, Scratch::new);
    }

    @Override
    ColumnReader computeResults() {
        RowSelection selection = rows.readSelection();
        int rowCount = selection.getRowCount();
        Scratch scratch = scratchBuffer.get();
        scratch.ranks.encodeValues(values.get(), rowCount, argument.type(), greatest);
        scratch.extremes.reset(rowCount);
        long[] records = deques.findDeques(selection, appends);
        long[] times = readTimes();
        scratch.queuedRows = IntArrays.grow(scratch.queuedRows, rowCount, 0);
        scratch.maxima = IntArrays.grow(scratch.maxima, rowCount, 0);
        scratch.rowNumbers = LongArrays.grow(scratch.rowNumbers, rowCount, 0);
        for (int start = 0; start < selection.getRunCount(); start += RowSelection.BLOCK_RUNS) {
            int end = Math.min(start + RowSelection.BLOCK_RUNS, selection.getRunCount());
            deques.prefetchDeques(start, end);
            for (int run = start; run < end; run++) {
                computeRun(selection, run, records[run], times, scratch);
            }
        }
        Vector results = resultBuffer.get();
        scratch.extremes.decodeValues(rowCount, greatest, results);
        scratchBorrower.returnBuffers();
        return () -> results;
    }

    @Override
    void skipResults() {
        if (appends) {
            Ranks ranks = scratchBuffer.get().ranks;
            ranks.encodeValues(values.get(), rows.readSelection().getRowCount(), argument.type(), greatest);
            deques.appendRuns(rows.readSelection(), ranks, readTimes());
            scratchBorrower.returnBuffers();
        }
    }

    private long[] readTimes() {
        return times == null ? LongArrays.EMPTY_ARRAY : times.get().getWords();
    }

    private void computeRun(RowSelection selection, int run, long record, long[] rowTimes, Scratch scratch) {
        int start = selection.getStarts()[run];
        int end = selection.getStarts()[run + 1];
        if (times == null) {
            extendFrame(record, start, end, scratch);
        } else if (appends && end - start <= MAX_SHORT_RUN_LENGTH) {
            deques.slideRun(selection, run, scratch.ranks, rowTimes, startNanos, scratch.extremes);
            return;
        } else if (frame.unit() == Frame.Unit.ROWS) {
            long numberOffset = ExtremeDeques.getRowCount(record) - start;
            for (int row = start; row < end; row++) {
                scratch.rowNumbers[row] = numberOffset + row;
            }
            slideFrame(record, start, end, scratch.rowNumbers, scratch);
        } else {
            slideFrame(record, start, end, rowTimes, scratch);
        }
        if (appends) {
            deques.appendRun(selection, run, scratch.ranks, rowTimes);
        }
    }

    private static void extendFrame(long record, int start, int end, Scratch scratch) {
        long[] highWords = scratch.ranks.getHighWords();
        long[] lowWords = scratch.ranks.getLowWords();
        long entry = ExtremeDeques.getFront(record);
        boolean empty = entry == ExtremeDeques.getEnd(record);
        long high = empty ? Ranks.NONE : Memory.getLong(entry + ExtremeDeques.HIGH_WORD);
        long low = empty ? Ranks.NONE : Memory.getLong(entry + ExtremeDeques.LOW_WORD);
        for (int row = start; row < end; row++) {
            if (Ranks.exceeds(highWords[row], lowWords[row], high, low)) {
                high = highWords[row];
                low = lowWords[row];
            }
            scratch.extremes.getHighWords()[row] = high;
            scratch.extremes.getLowWords()[row] = low;
        }
    }

    private void slideFrame(long record, int start, int end, long[] ordinals, Scratch scratch) {
        long[] highWords = scratch.ranks.getHighWords();
        long[] lowWords = scratch.ranks.getLowWords();
        long[] extremeHighWords = scratch.extremes.getHighWords();
        long[] extremeLowWords = scratch.extremes.getLowWords();
        long preceding = frame.preceding();
        long entry = ExtremeDeques.getFront(record);
        long endEntry = ExtremeDeques.getEnd(record);
        scratch.front = 0;
        scratch.end = 0;
        int segmentStart = start;
        long segmentHigh = Ranks.NONE;
        long segmentLow = Ranks.NONE;
        for (int row = start; row < end; ) {
            long firstOrdinal = Retention.subtractRange(ordinals[row], preceding);
            if (ordinals[segmentStart] < firstOrdinal) {
                queueSegment(segmentStart, row, scratch);
                segmentStart = row;
                segmentHigh = Ranks.NONE;
                segmentLow = Ranks.NONE;
            }
            while (scratch.front < scratch.end && ordinals[scratch.queuedRows[scratch.front]] < firstOrdinal) {
                scratch.front++;
            }
            entry = deques.findEntry(entry, endEntry, firstOrdinal, startNanos);
            long high = segmentHigh;
            long low = segmentLow;
            long oldestOrdinal = ordinals[segmentStart];
            if (scratch.front < scratch.end) {
                int queued = scratch.queuedRows[scratch.front];
                if (Ranks.exceeds(highWords[queued], lowWords[queued], high, low)) {
                    high = highWords[queued];
                    low = lowWords[queued];
                    oldestOrdinal = ordinals[queued];
                }
            }
            if (entry < endEntry) {
                long entryHigh = Memory.getLong(entry + ExtremeDeques.HIGH_WORD);
                long entryLow = Memory.getLong(entry + ExtremeDeques.LOW_WORD);
                if (Ranks.exceeds(entryHigh, entryLow, high, low)) {
                    high = entryHigh;
                    low = entryLow;
                    oldestOrdinal = deques.getOrdinal(entry);
                }
            }
            // Until then, neither the extreme nor a row of the segment leaves.
            long lastOrdinal = Math.min(oldestOrdinal, Long.MAX_VALUE - preceding) + preceding;
            do {
                if (Ranks.exceeds(highWords[row], lowWords[row], segmentHigh, segmentLow)) {
                    segmentHigh = highWords[row];
                    segmentLow = lowWords[row];
                    if (Ranks.exceeds(segmentHigh, segmentLow, high, low)) {
                        high = segmentHigh;
                        low = segmentLow;
                    }
                }
                extremeHighWords[row] = high;
                extremeLowWords[row] = low;
            } while (++row < end && ordinals[row] <= lastOrdinal);
        }
    }

    private static void queueSegment(int start, int end, Scratch scratch) {
        long[] highWords = scratch.ranks.getHighWords();
        long[] lowWords = scratch.ranks.getLowWords();
        int[] queuedRows = scratch.queuedRows;
        for (int index = scratch.ranks.listSuffixMaxima(start, end, scratch.maxima) - 1; index >= 0; index--) {
            int row = scratch.maxima[index];
            while (scratch.end > scratch.front) {
                int last = queuedRows[scratch.end - 1];
                if (Ranks.exceeds(highWords[last], lowWords[last], highWords[row], lowWords[row])) {
                    break;
                }
                scratch.end--;
            }
            queuedRows[scratch.end++] = row;
        }
    }
}
