package io.bullpen.runtime.over.function;

import io.bullpen.data.ByteReader;
import io.bullpen.data.ByteWriter;
import io.bullpen.data.Decimals;
import io.bullpen.data.TypeKind;
import io.bullpen.data.Vector;
import io.bullpen.plan.expression.AggregateFunction;
import io.bullpen.plan.expression.OverCall;
import io.bullpen.runtime.ColumnReader;
import io.bullpen.runtime.Estimates;
import io.bullpen.runtime.over.block.KeyRuns;
import io.bullpen.runtime.over.frame.FrameBounds;
import io.bullpen.runtime.over.frame.RangeFrameSizes;
import io.bullpen.runtime.over.history.ArgumentValues;
import io.bullpen.runtime.over.key.KeyChanges;
import io.bullpen.runtime.over.key.OperatorKeys;
import io.bullpen.runtime.over.sum.FrameSum;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The results of one call. A run is computed when one of its rows is read. So a query that selects a few keys pays only for
 * those, also if it shares its operator with queries that need all keys.
 */
public final class FrameColumn implements ColumnReader {
    private static final int MAX_READ_BALANCE = 4 * Vector.BATCH_CAPACITY;
    /** If more than one in this many runs differ from those of the earliest call, none of its results is used. */
    private static final int MIN_RUNS_PER_DIFFERING_RUN = 8;

    private final OperatorKeys keys;
    private final FrameBounds bounds;
    private final boolean sumsWideValues;
    private final Supplier<FrameFunction> functionFactory;
    /** The same bounded call with the earliest start. It computes the runs in which both have the same frames. */
    private final @Nullable FrameColumn earliest;

    private final RunResults runResults;
    private final IntArrayList pendingRuns = new IntArrayList();
    private final Supplier<int[]> runBuffer;
    private FrameFunction function;
    /** The results of all rows of the block, once they have been computed. */
    private @Nullable ColumnReader blockResults;

    private boolean functionSawBlock;
    private boolean blockWasRead;
    /** Is positive if most recent rows were in blocks that were read in full. Then no run is computed separately. */
    private int readBalance;

    /** Creates a column. If {@code sharesRecords}, or once most rows are read, any sums are fields of the operator's key records. */
    public FrameColumn(
            OverCall call,
            List<ArgumentValues> arguments,
            FrameBounds bounds,
            boolean sharesRecords,
            @Nullable FrameColumn earliest) {
        this.bounds = bounds;
        this.earliest = earliest;
        ArgumentValues argument = arguments.getFirst();
        keys = argument.getKeys();
        AggregateFunction aggregate = call.aggregate().function();
        sumsWideValues = (aggregate == AggregateFunction.SUM || aggregate == AggregateFunction.AVG)
                && argument.getType().kind() == TypeKind.DECIMAL
                && argument.getType().precision() > Decimals.MAX_WORD_DIGITS;
        runBuffer = keys.getBorrower().bindIndexArray();
        runResults = new RunResults(argument, call.aggregate().type());
        functionFactory = () -> FrameFunction.create(call, arguments, bounds, sharesRecords || readBalance > 0);
        function = functionFactory.get();
    }

    /** Returns the state of a call with an unbounded frame. */
    public CumulativeState getCumulativeState() {
        return (CumulativeState) function;
    }

    /** Replaces the function if values or frames have outgrown it. It precedes each block. */
    public void updateFunction() {
        if (!function.isApplicable() || (readBalance > 0 && function.hasOwnRecords() && function.tracksAnyKey())) {
            FrameFunction previous = function;
            function = functionFactory.get();
            function.importSums(previous);
            previous.releaseFields();
        }
    }

    /**
     * Writes the size and the sum of each key's last bounded frame. They follow from the history, but only by reading all of it.
     *
     * <pre>
     * | for each key: size of a RANGE frame, or 0 | for each key: count of the sum, or -1 | its high and low word, if any |
     * </pre>
     */
    public void writeLastFrames(ByteWriter target, KeyChanges changes) {
        RangeFrameSizes range = bounds.getRange();
        for (int keyId : changes.keyIds()) {
            target.writeVarint(range == null ? 0 : range.getLastSize(keyId));
        }
        for (int keyId : changes.keyIds()) {
            FrameSum sum = function.exportSum(keyId);
            target.writeVarint(sum == null ? -1 : sum.count());
            if (sum != null) {
                target.writeVarint(sum.high());
                target.writeVarint(sum.low());
            }
        }
    }

    /** Follows the restore of the rows and the bounds of the history. */
    public void readLastFrames(ByteReader source, KeyChanges changes) {
        RangeFrameSizes range = bounds.getRange();
        for (int i = 0; i < changes.size(); i++) {
            int size = source.readVarintAsInt();
            if (range != null && changes.isSelected(i)) {
                range.setLastSize(changes.keyIds()[i], size);
            }
        }
        updateFunction();
        for (int i = 0; i < changes.size(); i++) {
            int count = source.readVarintAsInt();
            FrameSum sum = count < 0 ? null : new FrameSum(count, source.readVarint(), source.readVarint());
            if (changes.isSelected(i) && sum != null) {
                function.importSum(changes.keyIds()[i], sum);
            } else if (changes.isSelected(i)) {
                function.removeKey(changes.keyIds()[i]);
            }
        }
    }

    @Override
    public Vector read() {
        blockWasRead = true;
        return computeBlock().read();
    }

    @Override
    public void gatherRows(int[] rows, int count, Vector target) {
        if (blockResults != null || readBalance > 0) {
            computeBlock().gatherRows(rows, count, target);
            return;
        }
        KeyRuns runs = keys.getRuns();
        int[] rowRuns = runResults.findRuns(rows, count);
        for (int i = 0; i < count; i++) {
            int run = rowRuns[i];
            if ((i == 0 || run != rowRuns[i - 1])
                    && (earliest == null || bounds.differsFrom(earliest.bounds, runs, run))) {
                requestRun(runs, run);
            }
        }
        computePendingRuns();
        runResults.gatherRows(rows, rowRuns, count, earliest, target);
    }

    @Override
    public boolean canSkipRows() {
        return true;
    }

    @Override
    public boolean canEstimate() {
        return sumsWideValues && !bounds.isUnbounded();
    }

    @Override
    public @Nullable Estimates readEstimates() {
        blockWasRead = true;
        return computeBlock().readEstimates();
    }

    /** Shows the function the runs that were not read, if it needs them. Precedes the block's append to the history. */
    public void finishBlock() {
        KeyRuns runs = keys.getRuns();
        if (!functionSawBlock && bounds.isUnbounded() && runResults.isEmpty()) {
            function.skipResults(bounds.describeBlock());
        } else if (!functionSawBlock && (bounds.isUnbounded() || function.tracksAnyKey())) {
            skipUnreadRuns(runs);
        }
        long rowCount = runs.getRowCount();
        readBalance =
                Math.clamp(readBalance + (blockWasRead ? rowCount : -rowCount), -MAX_READ_BALANCE, MAX_READ_BALANCE);
        blockWasRead = false;
        functionSawBlock = false;
        blockResults = null;
        runResults.clear();
    }

    public void clearKey(int keyId) {
        function.removeKey(keyId);
    }

    /** Frees the column's part of the key records, after which it must not be used. */
    public void releaseFields() {
        function.releaseFields();
    }

    public long getRetainedBytes() {
        return function.getRetainedBytes();
    }

    private ColumnReader computeBlock() {
        if (blockResults == null) {
            blockResults = earliest != null ? shareResults(earliest) : computeRemainingRuns();
        }
        return blockResults;
    }

    private ColumnReader computeRemainingRuns() {
        if (runResults.isEmpty()) {
            functionSawBlock = true;
            return function.computeResults(bounds.describeBlock());
        }
        KeyRuns runs = keys.getRuns();
        for (int run = 0; run < runs.getCount(); run++) {
            requestRun(runs, run);
        }
        computePendingRuns();
        return runResults.assembleBlock(null);
    }

    private ColumnReader shareResults(FrameColumn other) {
        KeyRuns runs = keys.getRuns();
        int[] differingRuns = runBuffer.get();
        int count = bounds.listDifferingRuns(other.bounds, differingRuns);
        if (count == 0) {
            return other;
        }
        if (count * MIN_RUNS_PER_DIFFERING_RUN > runs.getCount()) {
            return computeRemainingRuns();
        }
        for (int i = 0; i < count; i++) {
            requestRun(runs, differingRuns[i]);
        }
        computePendingRuns();
        return runResults.assembleBlock(other);
    }

    private void requestRun(KeyRuns runs, int run) {
        if (runResults.tryAddRun(runs, run)) {
            pendingRuns.add(run);
        }
    }

    private void computePendingRuns() {
        if (!pendingRuns.isEmpty()) {
            runResults.appendResults(
                    function.computeResults(bounds.describeRuns(pendingRuns)).read());
            pendingRuns.clear();
        }
    }

    private void skipUnreadRuns(KeyRuns runs) {
        for (int run = findStatefulRun(runs, 0); run < runs.getCount(); run = findStatefulRun(runs, run + 1)) {
            if (!runResults.hasRun(run)) {
                if (bounds.isUnbounded() || !isDueForRemoval(runs, run)) {
                    pendingRuns.add(run);
                } else {
                    function.removeKey(runs.getKeyId(run));
                }
            }
        }
        if (!pendingRuns.isEmpty()) {
            function.skipResults(bounds.describeRuns(pendingRuns));
            pendingRuns.clear();
        }
    }

    /**
     * Returns true if the row count of an unread key passes a multiple of about its frame size. So state that is never read
     * again is soon removed, and rebuilding state that is read again costs a constant time per row.
     */
    private boolean isDueForRemoval(KeyRuns runs, int run) {
        long rowCount = keys.getRowCount(runs.getKeyId(run));
        return (rowCount ^ (rowCount + runs.getLength(run))) > 2L * bounds.getPreviousSize(runs, run);
    }

    private int findStatefulRun(KeyRuns runs, int firstRun) {
        return bounds.isUnbounded() ? firstRun : function.findRun(runs, firstRun, /* tracked= */ true);
    }
}
