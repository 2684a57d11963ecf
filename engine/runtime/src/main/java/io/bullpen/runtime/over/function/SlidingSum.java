package io.bullpen.runtime.over.function;

import io.bullpen.data.Vector;
import io.bullpen.plan.expression.AggregateCall;
import io.bullpen.runtime.BufferPool;
import io.bullpen.runtime.ColumnReader;
import io.bullpen.runtime.Estimates;
import io.bullpen.runtime.over.block.EstimateBuffer;
import io.bullpen.runtime.over.block.KeyRuns;
import io.bullpen.runtime.over.block.ValueArray;
import io.bullpen.runtime.over.block.ValueBounds;
import io.bullpen.runtime.over.frame.FrameBounds;
import io.bullpen.runtime.over.frame.Frames;
import io.bullpen.runtime.over.history.ArgumentValues;
import io.bullpen.runtime.over.history.RingEntries;
import io.bullpen.runtime.over.key.KeyRecords;
import io.bullpen.runtime.over.sum.SumDigits;
import io.bullpen.runtime.over.sum.SumFormat;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * COUNT, SUM or AVG of a bounded frame. A key's state is the sum of its last frame, in a {@link SumFormat}. For each digit,
 * one pass computes what each row changes, and another adds those changes up. Sums are divided and rounded only when read.
 */
final class SlidingSum extends FrameFunction implements ColumnReader {
    private final AggregateCall call;
    private final ArgumentValues argument;
    private final FrameBounds bounds;
    private final SumFormat format;
    private final KeyRecords ownRecords = new KeyRecords();
    private final KeyRecords records;
    private final int[] digitFields;
    private final Supplier<SumDigits> sumBuffer;
    private final Supplier<Vector> resultBuffer;
    private final Supplier<EstimateBuffer> estimateBuffer;
    /** Lends {@code scratchBuffer} for one call only, so that all calls use the same memory. */
    private final BufferPool.Borrower scratchBorrower;

    private final Supplier<Scratch> scratchBuffer;
    private ValueBounds checkedBounds;
    private int checkedSize;
    private int rowCount;
    private boolean hasResults;
    private @Nullable Estimates estimates;

    private static final class Scratch {
        final ValueArray values = new ValueArray();
        final SumDigits digits = new SumDigits();
        int[] leavingEnds = {};
    }

    SlidingSum(
            AggregateCall call, ArgumentValues argument, FrameBounds bounds, SumFormat format, boolean sharesRecords) {
        this.call = call;
        this.argument = argument;
        this.bounds = bounds;
        this.format = format;
        checkedBounds = argument.getHistory().getBounds();
        checkedSize = bounds.getMaxSize();
        records = sharesRecords ? argument.getKeys().getRecords() : ownRecords;
        digitFields = new int[format.getDigitCount()];
        Arrays.setAll(digitFields, _ -> records.allocateField());
        sumBuffer = argument.getKeys().getBorrower().bindBuffer(SumDigits.class, SumDigits::new);
        resultBuffer = argument.bindVector(call.type());
        estimateBuffer = argument.getKeys().getBorrower().bindBuffer(EstimateBuffer.class, EstimateBuffer::new);
        scratchBorrower = argument.getKeys().getPool().createBorrower();
        scratchBuffer = scratchBorrower.bindBuffer(Scratch.class, Scratch::new);
    }

    @Override
    boolean isApplicable() {
        ValueBounds valueBounds = argument.getHistory().getBounds();
        if (checkedBounds.includes(valueBounds) && checkedSize == bounds.getMaxSize()) {
            return true;
        }
        checkedBounds = valueBounds;
        checkedSize = bounds.getMaxSize();
        return format.equals(SumFormat.chooseFormat(call.function(), argument, bounds.getMaxSize()));
    }

    @Override
    void releaseFields() {
        Arrays.stream(digitFields).forEach(records::releaseField);
    }

    @Override
    long getRetainedBytes() {
        return ownRecords.getRetainedBytes();
    }

    @Override
    ColumnReader computeResults(Frames frames) {
        KeyRuns runs = frames.getRuns();
        rowCount = runs.getRowCount();
        hasResults = false;
        estimates = null;
        Scratch scratch = scratchBuffer.get();
        trackKeys(frames, scratch.digits);
        SumDigits sums = sumBuffer.get();
        format.splitValues(frames.getValues(), rowCount, sums);
        if (frames.isRange()) {
            subtractLeavingValues(frames, scratch, sums);
        } else {
            subtractDisplacedValues(frames, scratch, sums);
        }
        scratchBorrower.returnBuffers();
        for (int digit = 0; digit < digitFields.length; digit++) {
            accumulateChanges(runs, digitFields[digit], sums.getLane(digit));
        }
        return this;
    }

    @Override
    public Vector read() {
        Vector results = resultBuffer.get();
        if (!hasResults) {
            hasResults = true;
            results.reset(rowCount);
            format.writeResults(sumBuffer.get(), rowCount, results);
        }
        return results;
    }

    @Override
    public void gatherRows(int[] rows, int count, Vector target) {
        if (hasResults) {
            target.gather(resultBuffer.get(), rows, count);
            return;
        }
        SumDigits sums = scratchBuffer.get().digits;
        sums.gatherRows(sumBuffer.get(), digitFields.length, rows, count);
        target.reset(count);
        format.writeResults(sums, count, target);
        scratchBorrower.returnBuffers();
    }

    @Override
    public @Nullable Estimates readEstimates() {
        if (estimates == null) {
            estimates = format.estimateResults(sumBuffer.get(), rowCount, call.type(), estimateBuffer.get());
        }
        return estimates;
    }

    private void trackKeys(Frames frames, SumDigits scratch) {
        KeyRuns runs = frames.getRuns();
        for (int run = findRun(runs, 0, /* tracked= */ false);
                run < runs.getCount();
                run = findRun(runs, run + 1, /* tracked= */ false)) {
            sumPreviousFrame(frames, run, scratch);
        }
    }

    private void sumPreviousFrame(Frames frames, int run, SumDigits scratch) {
        int keyId = frames.getRuns().getKeyId(run);
        int size = frames.getPreviousSizes()[run];
        trackKey(keyId);
        records.reserveKeys(keyId + 1);
        if (size > 0) {
            format.splitValues(frames.loadPreviousFrame(run), size, scratch);
        }
        for (int digit = 0; digit < digitFields.length; digit++) {
            long[] lane = scratch.getLane(digit);
            long sum = 0;
            for (int i = 0; i < size; i++) {
                sum += lane[i];
            }
            records.setField(keyId, digitFields[digit], sum);
        }
    }

    /** Each row displaces one value from a full ROWS frame, which is in the block or in the history. */
    private void subtractDisplacedValues(Frames frames, Scratch scratch, SumDigits changes) {
        RingEntries displaced = frames.listDisplacedValues(scratch.values);
        format.splitValues(scratch.values, displaced.getCount(), scratch.digits);
        for (int digit = 0; digit < digitFields.length; digit++) {
            long[] lane = changes.getLane(digit);
            subtractWithinRuns(frames.getRuns(), frames.getRowLimit(), lane);
            displaced.subtractAtIndexes(scratch.digits.getLane(digit), lane);
        }
    }

    private static void subtractWithinRuns(KeyRuns runs, int distance, long[] lane) {
        for (int run = 0; run < runs.getCount(); run++) {
            if (runs.getLength(run) > distance) {
                subtractPreceding(runs.getStart(run) + distance, runs.getEnd(run), distance, lane);
            }
        }
    }

    private static void subtractPreceding(int firstRow, int endRow, int distance, long[] lane) {
        for (int row = endRow - 1; row >= firstRow; row--) {
            lane[row] -= lane[row - distance];
        }
    }

    /** Any number of values can leave at a row. A difference of prefix sums adds them up without a branch. */
    private void subtractLeavingValues(Frames frames, Scratch scratch, SumDigits changes) {
        scratch.leavingEnds = IntArrays.grow(scratch.leavingEnds, rowCount, 0);
        int[] ends = scratch.leavingEnds;
        ValueArray leaving = frames.loadLeavingValues(ends);
        int leavingCount = ends[rowCount - 1];
        format.splitValues(leaving, leavingCount, scratch.digits);
        for (int digit = 0; digit < digitFields.length; digit++) {
            long[] prefixSums = scratch.digits.getLane(digit);
            long sum = 0;
            for (int i = 0; i <= leavingCount; i++) {
                long addend = prefixSums[i];
                prefixSums[i] = sum;
                sum += addend;
            }
            long[] lane = changes.getLane(digit);
            long previousSum = 0;
            for (int row = 0; row < rowCount; row++) {
                long nextSum = prefixSums[ends[row]];
                lane[row] -= nextSum - previousSum;
                previousSum = nextSum;
            }
        }
    }

    /** Replaces the change at each row by the sum of its frame, and updates {@code field} of the keys. */
    private void accumulateChanges(KeyRuns runs, int field, long[] lane) {
        for (int run = 0; run < runs.getCount(); run++) {
            lane[runs.getStart(run)] += records.getField(runs.getKeyId(run), field);
        }
        if (runs.areLong()) {
            accumulateByRun(runs, lane);
        } else {
            accumulateByRow(runs.getRunsByRow(), rowCount, lane);
        }
        for (int run = 0; run < runs.getCount(); run++) {
            records.setField(runs.getKeyId(run), field, lane[runs.getEnd(run) - 1]);
        }
    }

    private static void accumulateByRun(KeyRuns runs, long[] lane) {
        for (int run = 0; run < runs.getCount(); run++) {
            int end = runs.getEnd(run);
            long sum = 0;
            for (int row = runs.getStart(run); row < end; row++) {
                sum += lane[row];
                lane[row] = sum;
            }
        }
    }

    private static void accumulateByRow(int[] runsByRow, int rowCount, long[] lane) {
        long sum = lane[0];
        for (int row = 1; row < rowCount; row++) {
            long sameRunMask = runsByRow[row] - runsByRow[row - 1] - 1L;
            sum = (sum & sameRunMask) + lane[row];
            lane[row] = sum;
        }
    }
}
