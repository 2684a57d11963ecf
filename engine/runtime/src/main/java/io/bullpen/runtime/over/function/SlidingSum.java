package io.bullpen.runtime.over.function;

import io.bullpen.data.Vector;
import io.bullpen.plan.expression.AggregateCall;
import io.bullpen.plan.expression.AggregateFunction;
import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.expression.OverCall;
import io.bullpen.runtime.BufferPool;
import io.bullpen.runtime.ColumnReader;
import io.bullpen.runtime.Estimates;
import io.bullpen.runtime.over.block.EstimateBuffer;
import io.bullpen.runtime.over.block.RowSelection;
import io.bullpen.runtime.over.block.ValueArray;
import io.bullpen.runtime.over.history.FrameCursor;
import io.bullpen.runtime.over.history.KeySlots;
import io.bullpen.runtime.over.sum.FrameSum;
import io.bullpen.runtime.over.sum.SumDigits;
import io.bullpen.runtime.over.sum.SumFormat;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * COUNT, SUM or AVG of a bounded frame. A key's slots have the sum of its last frame, in a {@link SumFormat}. For each digit, one
 * pass computes what each row changes, and another adds those changes up. Sums are divided and rounded only when they are read.
 */
public final class SlidingSum extends FrameFunction {
    /** A slot holds its digit XOR this, so that the 0 of a key without a sum is a digit that hardly any frame has. */
    private static final long NO_SUM = Long.MIN_VALUE;

    private final OverCall call;
    private final Expression argument;
    private final FrameCursor cursor;
    private final int column;
    private final Function<String, KeySlots> slotFactory;
    private final Supplier<ValueArray> values;
    private final Supplier<SumDigits> sumBuffer;
    private final BufferPool.Borrower scratchBorrower;
    private final Supplier<Scratch> scratchBuffer;
    private final Results results;

    /** Is null, and {@code fallback} is not, once no format can hold the values. */
    private @Nullable SumFormat format;

    private @Nullable SlidingAccumulators fallback;
    private KeySlots[] digitSlots = {};

    private static final class Scratch {
        final SumDigits digits = new SumDigits();
        final SumDigits runSums = new SumDigits();
        final ValueArray values = new ValueArray();
        long[] addresses = {};
    }

    /** {@code slotFactory} opens slots under a name that is unique within this call and cursor. */
    public SlidingSum(OverCall call, FrameCursor cursor, int column, Function<String, KeySlots> slotFactory) {
        super(cursor.getRows());
        this.call = call;
        this.cursor = cursor;
        this.column = column;
        this.slotFactory = slotFactory;
        argument = Objects.requireNonNull(call.aggregate().argument());
        values = rows.bindValues(argument);
        sumBuffer = rows.getBorrower().bindBuffer(SumDigits.class, SumDigits::new);
        scratchBorrower = rows.createScratchBorrower();
        scratchBuffer = scratchBorrower.bindBuffer(Scratch.class, Scratch::new);
        results = new Results();
        updateFormat();
    }

    public static boolean supportsCall(AggregateCall call) {
        return call.function() == AggregateFunction.COUNT
                || call.function() == AggregateFunction.SUM
                || call.function() == AggregateFunction.AVG;
    }

    @Override
    public long getCacheBytes() {
        long byteCount = fallback == null ? 0 : fallback.getCacheBytes();
        for (KeySlots slots : digitSlots) {
            byteCount += slots.getHeapBytes();
        }
        return byteCount;
    }

    @Override
    public void clearCache() {
        Arrays.stream(digitSlots).filter(slots -> slots.getHeapBytes() > 0).forEach(KeySlots::clear);
        if (fallback != null) {
            fallback.clearCache();
        }
    }

    @Override
    ColumnReader computeResults() {
        updateFormat();
        if (fallback != null) {
            return fallback.computeResults();
        }
        computeSums(Objects.requireNonNull(format));
        results.discardResults();
        return results;
    }

    @Override
    void skipResults() {
        updateFormat();
        if (fallback != null) {
            fallback.skipResults();
        } else {
            computeSums(Objects.requireNonNull(format));
        }
    }

    /** Follows the growth of the values and the frames. Sums of integers are converted, and others are computed again. */
    private void updateFormat() {
        SumFormat previous = format;
        format = fallback != null
                ? null
                : SumFormat.chooseFormat(
                        call.aggregate().function(),
                        argument.type(),
                        cursor.getHistory().getBounds(column),
                        Math.max(1, cursor.getMaxSize()));
        if (fallback != null || (format != null && format.equals(previous))) {
            return;
        }
        KeySlots[] previousSlots = digitSlots;
        digitSlots = new KeySlots[format == null ? 0 : format.getDigitCount()];
        Arrays.setAll(digitSlots, digit -> slotFactory.apply(format + " " + digit));
        if (format == null) {
            fallback = new SlidingAccumulators(call, cursor, List.of(column));
        } else if (previous != null) {
            convertSums(previous, previousSlots, format);
        }
        Arrays.stream(previousSlots).forEach(KeySlots::clear);
    }

    private void convertSums(SumFormat previous, KeySlots[] previousSlots, SumFormat next) {
        for (int keyId = 0; keyId < previousSlots[0].getKeyLimit(); keyId++) {
            long lower = previousSlots[0].getSlot(keyId);
            FrameSum sum = lower == 0
                    ? null
                    : previous.joinDigits(
                            lower ^ NO_SUM, previousSlots[previousSlots.length - 1].getSlot(keyId) ^ NO_SUM);
            for (int digit = 0; sum != null && digit < digitSlots.length; digit++) {
                digitSlots[digit].setSlot(keyId, next.extractDigit(sum, digit) ^ NO_SUM);
            }
        }
    }

    private void computeSums(SumFormat current) {
        RowSelection selection = rows.readSelection();
        int rowCount = selection.getRowCount();
        Scratch scratch = scratchBuffer.get();
        loadPreviousSums(current, selection, scratch);
        SumDigits sums = sumBuffer.get();
        cursor.readLeavingValues(column, scratch.values);
        int[] leavingEnds = cursor.getLeavingEnds();
        if (leavingEnds == null) {
            current.splitDifferences(values.get(), scratch.values, rowCount, sums, scratch.digits);
        } else {
            current.splitValues(values.get(), rowCount, sums);
            current.splitValues(scratch.values, leavingEnds[rowCount - 1], scratch.digits);
        }
        scratch.addresses = LongArrays.grow(scratch.addresses, selection.getRunCount(), 0);
        for (int digit = 0; digit < digitSlots.length; digit++) {
            if (leavingEnds != null) {
                subtractLeavingValues(scratch.digits.getLane(digit), leavingEnds, rowCount, sums.getLane(digit));
            }
            long[] runSums = scratch.runSums.getLane(digit);
            accumulateChanges(selection, runSums, sums.getLane(digit));
            flipSigns(runSums, selection.getRunCount());
            digitSlots[digit].storeSlots(selection.getKeyIds(), selection.getRunCount(), runSums, scratch.addresses);
        }
        scratchBorrower.returnBuffers();
    }

    /** Loads the sum of the frame before each run, and computes those that are unknown. */
    private void loadPreviousSums(SumFormat current, RowSelection selection, Scratch scratch) {
        int runCount = selection.getRunCount();
        IntArrayList resetRuns = cursor.listResetRuns();
        boolean lacksSums = false;
        for (int digit = digitSlots.length - 1; digit >= 0; digit--) {
            long[] sums = scratch.runSums.reserveLane(digit, runCount);
            digitSlots[digit].loadSlots(
                    selection.getKeyIds(), runCount, cursor.getHistory().getKeyLimit(), sums);
            lacksSums = flipSigns(sums, runCount);
        }
        long[] lowerSums = scratch.runSums.getLane(0);
        for (int index = 0; index < resetRuns.size(); index++) {
            lowerSums[resetRuns.getInt(index)] = NO_SUM;
        }
        for (int run = 0; (lacksSums || !resetRuns.isEmpty()) && run < runCount; run++) {
            if (lowerSums[run] == NO_SUM) {
                sumPreviousFrame(current, run, scratch);
            }
        }
    }

    private void sumPreviousFrame(SumFormat current, int run, Scratch scratch) {
        for (int digit = 0; digit < digitSlots.length; digit++) {
            scratch.runSums.getLane(digit)[run] = 0;
        }
        cursor.visitPreviousFrame(run, count -> {
            cursor.readPiece(column, count, scratch.values);
            current.splitValues(scratch.values, count, scratch.digits);
            for (int digit = 0; digit < digitSlots.length; digit++) {
                long[] lane = scratch.digits.getLane(digit);
                long sum = 0;
                for (int i = 0; i < count; i++) {
                    sum += lane[i];
                }
                scratch.runSums.getLane(digit)[run] += sum;
            }
        });
    }

    /** Any number of values can leave at a row. A difference of prefix sums adds them up without a branch. */
    private static void subtractLeavingValues(long[] leaving, int[] ends, int rowCount, long[] changes) {
        long sum = 0;
        for (int i = 0, count = ends[rowCount - 1]; i <= count; i++) {
            long addend = leaving[i];
            leaving[i] = sum;
            sum += addend;
        }
        long previousSum = 0;
        for (int row = 0; row < rowCount; row++) {
            long nextSum = leaving[ends[row]];
            changes[row] -= nextSum - previousSum;
            previousSum = nextSum;
        }
    }

    /** Replaces the change at each row by the sum of its frame, and advances {@code runSums} to the end of each run. */
    private static void accumulateChanges(RowSelection selection, long[] runSums, long[] lane) {
        if (!selection.hasLongRuns()) {
            int[] runsByRow = selection.getRunsByRow();
            for (int row = 0, count = selection.getRowCount(); row < count; row++) {
                long sum = runSums[runsByRow[row]] + lane[row];
                runSums[runsByRow[row]] = sum;
                lane[row] = sum;
            }
            return;
        }
        int[] starts = selection.getStarts();
        for (int run = 0; run < selection.getRunCount(); run++) {
            long sum = runSums[run];
            for (int row = starts[run], end = starts[run + 1]; row < end; row++) {
                sum += lane[row];
                lane[row] = sum;
            }
            runSums[run] = sum;
        }
    }

    /** Converts between slots and digits. Returns true if a word was 0. */
    private static boolean flipSigns(long[] words, int count) {
        long zeroBits = 0;
        for (int i = 0; i < count; i++) {
            zeroBits |= (words[i] - 1) & ~words[i];
            words[i] ^= NO_SUM;
        }
        return zeroBits < 0;
    }

    /** The results of the sums of the current tile. */
    private final class Results implements ColumnReader {
        private final Supplier<Vector> resultBuffer =
                rows.getBorrower().bindVector(call.aggregate().type());
        private final Supplier<EstimateBuffer> estimateBuffer =
                rows.getBorrower().bindBuffer(EstimateBuffer.class, EstimateBuffer::new);
        private boolean hasResults;
        private @Nullable Estimates estimates;

        void discardResults() {
            hasResults = false;
            estimates = null;
        }

        @Override
        public Vector read() {
            if (!hasResults) {
                hasResults = true;
                writeResults(sumBuffer.get(), rows.readSelection().getRowCount(), resultBuffer.get());
            }
            return resultBuffer.get();
        }

        @Override
        public void gatherRows(int[] selectedRows, int count, Vector target) {
            if (hasResults) {
                target.gather(resultBuffer.get(), selectedRows, count);
                return;
            }
            SumDigits sums = scratchBuffer.get().digits;
            sums.gatherRows(sumBuffer.get(), digitSlots.length, selectedRows, count);
            writeResults(sums, count, target);
            scratchBorrower.returnBuffers();
        }

        @Override
        public @Nullable Estimates readEstimates() {
            if (estimates == null) {
                estimates = Objects.requireNonNull(format)
                        .estimateResults(
                                sumBuffer.get(),
                                rows.readSelection().getRowCount(),
                                call.aggregate().type(),
                                estimateBuffer.get());
            }
            return estimates;
        }

        private void writeResults(SumDigits sums, int count, Vector target) {
            target.reset(count);
            Objects.requireNonNull(format).writeResults(sums, count, target);
        }
    }
}
