package io.bullpen.runtime.over.function;

import io.bullpen.data.TypeKind;
import io.bullpen.data.Vector;
import io.bullpen.plan.expression.AggregateCall;
import io.bullpen.plan.expression.AggregateFunction;
import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.expression.OverCall;
import io.bullpen.runtime.BatchScope;
import io.bullpen.runtime.BufferPool;
import io.bullpen.runtime.ColumnReader;
import io.bullpen.runtime.Estimates;
import io.bullpen.runtime.RowMask;
import io.bullpen.runtime.over.block.EstimateBuffer;
import io.bullpen.runtime.over.block.RowSelection;
import io.bullpen.runtime.over.block.ValueArray;
import io.bullpen.runtime.over.history.FrameCursor;
import io.bullpen.runtime.over.history.RowHistory;
import io.bullpen.runtime.over.history.RowsCursor;
import io.bullpen.runtime.over.history.SlotTable;
import io.bullpen.runtime.over.sum.DigitCache;
import io.bullpen.runtime.over.sum.SumDigits;
import io.bullpen.runtime.over.sum.SumFormat;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * COUNT, SUM or AVG of a bounded frame. A key's slots have the sum of its last frame, in a {@link SumFormat}. For each digit, one
 * pass adds up the {@link FrameChanges}. Sums are divided and rounded only when they are read.
 */
public final class SlidingSum extends FrameFunction {
    private final String name;
    private final OverCall call;
    private final Expression argument;
    private final FrameCursor cursor;
    private final int column;
    private final Supplier<ValueArray> values;
    private final Supplier<@Nullable ValueArray> tileValues;
    /** The digits of all rows of the tile. Those that the format cannot hold are arbitrary, and are not selected. */
    private final DigitCache tileDigits;

    private final DigitCache selectedDigits;
    private final DigitCache prefixSums;
    private final Supplier<SumDigits> sumBuffer;
    private final BufferPool.Borrower scratchBorrower;
    private final Supplier<Scratch> scratchBuffer;
    private final Results results;

    /** Is null, and {@code fallback} is not, once no format can hold the values. */
    private @Nullable SumSlots slots;

    private @Nullable SlidingAccumulators fallback;

    private static final class Scratch {
        final SumDigits digits = new SumDigits();

        final SumDigits runSums = new SumDigits();
        final ValueArray values = new ValueArray();
    }

    /** {@code name} determines the call and its cursor among those of the history in all plans. */
    public SlidingSum(String name, OverCall call, FrameCursor cursor, int column) {
        super(cursor.getRows());
        this.name = name;
        this.call = call;
        this.cursor = cursor;
        this.column = column;
        argument = Objects.requireNonNull(call.aggregate().argument());
        values = rows.bindValues(argument);
        tileValues = rows.bindTileValues(argument);
        BatchScope scope = rows.getTile().getScope();
        tileDigits = scope.share(List.of(DigitCache.class, argument), () -> new DigitCache(scope, scope.getBorrower()));
        selectedDigits = new DigitCache(scope, rows.getBorrower());
        prefixSums =
                scope.share(List.of(DigitCache.class, argument, rows), () -> new DigitCache(scope, rows.getBorrower()));
        sumBuffer = rows.getBorrower().bindBuffer(SumDigits.class, SumDigits::new);
        scratchBorrower = rows.createScratchBorrower();
        scratchBuffer = scratchBorrower.bindBuffer(Scratch.class, Scratch::new);
        results = new Results();
        updateFormat();
        cursor.getHistory().addGrowthListener(this::updateFormat);
    }

    public static boolean supportsCall(AggregateCall call) {
        return call.function() == AggregateFunction.COUNT
                || call.function() == AggregateFunction.SUM
                || call.function() == AggregateFunction.AVG;
    }

    @Override
    public long getCacheBytes() {
        return fallback == null ? 0 : fallback.getCacheBytes();
    }

    @Override
    public void clearCache() {
        if (fallback != null) {
            fallback.clearCache();
        }
    }

    @Override
    ColumnReader computeResults() {
        if (fallback != null) {
            return fallback.computeResults();
        }
        computeSums(Objects.requireNonNull(slots));
        results.discardResults();
        return results;
    }

    @Override
    void skipResults() {
        if (fallback != null) {
            fallback.skipResults();
        } else {
            computeSums(Objects.requireNonNull(slots));
        }
    }

    /** Follows the growth of the values and the frames. */
    private void updateFormat() {
        if (fallback != null) {
            return;
        }
        RowHistory history = cursor.getHistory();
        SumFormat format = SumFormat.chooseFormat(
                call.aggregate().function(),
                argument.type(),
                history.getBounds(column),
                Math.max(1, cursor.getMaxSize()));
        if (format == null) {
            Optional.ofNullable(slots).ifPresent(SumSlots::close);
            slots = null;
            fallback = new SlidingAccumulators(call, cursor, List.of(column));
        } else if (slots == null) {
            boolean holdsDigits =
                    !history.getRetention().storesSlots() || argument.type().kind() == TypeKind.DOUBLE;
            slots = SumSlots.open(history.getSlots(), name, format, holdsDigits);
        } else if (!format.equals(slots.getFormat())) {
            slots = slots.changeFormat(name, format);
        }
    }

    private SumFormat getFormat() {
        return Objects.requireNonNull(slots).getFormat();
    }

    private void computeSums(SumSlots current) {
        SumFormat format = current.getFormat();
        RowSelection selection = rows.readSelection();
        int rowCount = selection.getRowCount();
        Scratch scratch = scratchBuffer.get();
        loadPreviousSums(current, selection.getRunCount(), scratch);
        int[] leavingIndexes = cursor.readStoredValues(column, scratch.values);
        int leavingCount = leavingIndexes[cursor instanceof RowsCursor ? selection.getRunCount() : rowCount - 1];
        format.splitValues(scratch.values, leavingCount, scratch.digits);
        ValueArray allValues = tileValues.get();
        int[] enteringRows = allValues == null ? RowMask.listAllRows() : selection.getTileRows();
        SumDigits entering = allValues == null
                ? selectedDigits.computeIfAbsent(format, digits -> format.splitValues(values.get(), rowCount, digits))
                : tileDigits.computeIfAbsent(
                        format,
                        digits -> format.splitValues(allValues, rows.getTile().getRowCount(), digits));
        for (int digit = 0; digit < format.getDigitCount(); digit++) {
            long[] leaving = scratch.digits.getLane(digit);
            long[] runSums = scratch.runSums.getLane(digit);
            long[] sums = sumBuffer.get().reserveLane(digit, rowCount);
            if (!(cursor instanceof RowsCursor)) {
                FrameChanges.addLeavingValues(leaving, leavingIndexes, rowCount, sums);
                FrameChanges.sumRows(selection, entering.getLane(digit), enteringRows, sums, runSums, sums);
            } else if (selection.hasLongRuns()) {
                long[] prefixes =
                        computePrefixSums(format, entering, enteringRows).getLane(digit);
                FrameChanges.sumLongRuns(
                        selection, cursor.getMaxSize(), prefixes, leaving, leavingIndexes, runSums, sums);
            } else {
                FrameChanges.copyTileRows(
                        selection, cursor.getMaxSize(), entering.getLane(digit), enteringRows, leaving);
                FrameChanges.sumRows(selection, entering.getLane(digit), enteringRows, leaving, runSums, sums);
            }
        }
        current.storeSums(cursor.getSlotRecords(), selection.getRunCount(), scratch.runSums);
        scratchBorrower.returnBuffers();
    }

    private SumDigits computePrefixSums(SumFormat format, SumDigits entering, int[] enteringRows) {
        int rowCount = rows.readSelection().getRowCount();
        return prefixSums.computeIfAbsent(format, target -> {
            for (int digit = 0; digit < format.getDigitCount(); digit++) {
                FrameChanges.computePrefixSums(
                        entering.getLane(digit), enteringRows, rowCount, target.reserveLane(digit, rowCount));
            }
        });
    }

    /** Loads the sum of the frame before each run, and computes those that are unknown. */
    private void loadPreviousSums(SumSlots current, int runCount, Scratch scratch) {
        IntArrayList resetRuns = cursor.listResetRuns();
        if (!current.loadSums(cursor.getSlotRecords(), runCount, scratch.runSums) && resetRuns.isEmpty()) {
            return;
        }
        long[] lowerSums = scratch.runSums.getLane(0);
        for (int index = 0; index < resetRuns.size(); index++) {
            lowerSums[resetRuns.getInt(index)] = SlotTable.UNKNOWN;
        }
        for (int run = 0; run < runCount; run++) {
            if (lowerSums[run] == SlotTable.UNKNOWN) {
                sumPreviousFrame(current.getFormat(), run, scratch);
            }
        }
    }

    private void sumPreviousFrame(SumFormat format, int run, Scratch scratch) {
        for (int digit = 0; digit < format.getDigitCount(); digit++) {
            scratch.runSums.getLane(digit)[run] = 0;
        }
        cursor.visitPreviousFrame(run, count -> {
            cursor.readPiece(column, count, scratch.values);
            format.splitValues(scratch.values, count, scratch.digits);
            for (int digit = 0; digit < format.getDigitCount(); digit++) {
                long[] lane = scratch.digits.getLane(digit);
                long sum = 0;
                for (int i = 0; i < count; i++) {
                    sum += lane[i];
                }
                scratch.runSums.getLane(digit)[run] += sum;
            }
        });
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
            sums.gatherRows(sumBuffer.get(), getFormat().getDigitCount(), selectedRows, count);
            writeResults(sums, count, target);
            scratchBorrower.returnBuffers();
        }

        @Override
        public @Nullable Estimates readEstimates() {
            if (estimates == null) {
                estimates = getFormat()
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
            getFormat().writeResults(sums, count, target);
        }
    }
}
