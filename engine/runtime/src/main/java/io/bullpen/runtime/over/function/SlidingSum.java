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
import io.bullpen.runtime.over.key.KeyRecords;
import io.bullpen.runtime.over.sum.FrameSum;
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
    /** A frame is summed in pieces of this many rows, which stay in the cache. */
    private static final int PIECE_ROWS = 1 << 10;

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

        final SumDigits digits = new SumDigits();
        final SumDigits runSums = new SumDigits();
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
        if (checkedBounds.coversMagnitudes(valueBounds) && checkedSize == bounds.getMaxSize()) {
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
    void removeKey(int keyId) {
        if (tracksKey(keyId)) {
            super.removeKey(keyId);
            records.setField(keyId, digitFields[0], 0);
        }
    }

    @Override
    @Nullable
    FrameSum exportSum(int keyId) {
        return tracksKey(keyId)
                ? format.joinDigits(
                        records.getField(keyId, digitFields[0]) ^ Long.MIN_VALUE,
                        records.getField(keyId, digitFields[digitFields.length - 1]) ^ Long.MIN_VALUE)
                : null;
    }

    @Override
    void importSum(int keyId, FrameSum sum) {
        trackKey(keyId);
        records.reserveKeys(keyId + 1);
        for (int digit = 0; digit < digitFields.length; digit++) {
            records.setField(keyId, digitFields[digit], format.extractDigit(sum, digit) ^ Long.MIN_VALUE);
        }
    }

    @Override
    boolean hasOwnRecords() {
        return records.equals(ownRecords);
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
        loadPreviousSums(frames, scratch);
        SumDigits sums = sumBuffer.get();
        if (frames.isRange()) {
            format.splitValues(frames.getValues(), rowCount, sums);
            subtractLeavingValues(frames, scratch, sums);
        } else {
            // Each row displaces one value from a full ROWS frame.
            format.splitDifferences(
                    frames.getValues(),
                    frames.loadPrecedingValues(frames.getRowLimit()),
                    rowCount,
                    sums,
                    scratch.digits);
        }
        for (int digit = 0; digit < digitFields.length; digit++) {
            long[] runSums = scratch.runSums.getLane(digit);
            accumulateChanges(runs, runSums, sums.getLane(digit));
            flipSigns(runSums, runs.getCount());
            records.scatterField(runSums, runs.getKeyIds(), runs.getCount(), digitFields[digit]);
        }
        scratchBorrower.returnBuffers();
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

    /** Loads the sum of the frame before each run, and computes those of the keys that are not tracked. */
    private void loadPreviousSums(Frames frames, Scratch scratch) {
        KeyRuns runs = frames.getRuns();
        int[] keyIds = runs.getKeyIds();
        int runCount = runs.getCount();
        if (records.size() < argument.getKeys().size()) {
            records.reserveKeys(Arrays.stream(keyIds, 0, runCount).max().orElse(0) + 1);
        }
        boolean hasUntrackedKeys = false;
        for (int digit = digitFields.length - 1; digit >= 0; digit--) {
            long[] sums = scratch.runSums.reserveLane(digit, runCount);
            records.gatherField(keyIds, runCount, digitFields[digit], sums);
            hasUntrackedKeys = flipSigns(sums, runCount);
        }
        long[] lowerSums = scratch.runSums.getLane(0);
        for (int run = 0; hasUntrackedKeys && run < runCount; run++) {
            if (lowerSums[run] == Long.MIN_VALUE) {
                sumPreviousFrame(frames, run, scratch);
            }
        }
    }

    private void sumPreviousFrame(Frames frames, int run, Scratch scratch) {
        int size = frames.getPreviousSizes()[run];
        trackKey(frames.getRuns().getKeyId(run));
        for (int digit = 0; digit < digitFields.length; digit++) {
            scratch.runSums.getLane(digit)[run] = 0;
        }
        for (int first = 0; first < size; first += PIECE_ROWS) {
            int count = Math.min(PIECE_ROWS, size - first);
            format.splitValues(frames.loadPreviousValues(run, first, count), count, scratch.digits);
            for (int digit = 0; digit < digitFields.length; digit++) {
                long[] lane = scratch.digits.getLane(digit);
                long sum = 0;
                for (int i = 0; i < count; i++) {
                    sum += lane[i];
                }
                scratch.runSums.getLane(digit)[run] += sum;
            }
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

    /** Replaces the change at each row by the sum of its frame, and advances {@code runSums} to the end of each run. */
    private static void accumulateChanges(KeyRuns runs, long[] runSums, long[] lane) {
        if (!runs.areLong()) {
            int[] runsByRow = runs.getRunsByRow();
            int count = runs.getRowCount();
            for (int row = 0; row < count; row++) {
                long sum = runSums[runsByRow[row]] + lane[row];
                runSums[runsByRow[row]] = sum;
                lane[row] = sum;
            }
            return;
        }
        for (int run = 0; run < runs.getCount(); run++) {
            int end = runs.getEnd(run);
            long sum = runSums[run];
            for (int row = runs.getStart(run); row < end; row++) {
                sum += lane[row];
                lane[row] = sum;
            }
            runSums[run] = sum;
        }
    }

    /** Flips the sign bits, so that the 0 of a new record is a digit that hardly any frame has. Returns true if one is 0. */
    private static boolean flipSigns(long[] words, int count) {
        long zeroBits = 0;
        for (int i = 0; i < count; i++) {
            zeroBits |= (words[i] - 1) & ~words[i];
            words[i] ^= Long.MIN_VALUE;
        }
        return zeroBits < 0;
    }
}
