package io.bullpen.runtime.over.function;

import io.bullpen.plan.expression.AggregateCall;
import io.bullpen.plan.expression.OverCall;
import io.bullpen.runtime.ColumnReader;
import io.bullpen.runtime.over.block.KeyRuns;
import io.bullpen.runtime.over.frame.ExtremeFrame;
import io.bullpen.runtime.over.frame.FrameBounds;
import io.bullpen.runtime.over.frame.Frames;
import io.bullpen.runtime.over.history.ArgumentValues;
import io.bullpen.runtime.over.sum.FrameSum;
import io.bullpen.runtime.over.sum.SumFormat;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An algorithm for one call. It may keep state for a key, which it then <em>tracks</em>. It must see every run of a tracked
 * key. The state of a bounded frame is only a cache, because the history has all its rows.
 */
abstract class FrameFunction {
    private final BitSet trackedKeys = new BitSet();

    /** Returns the fastest function for the values and frames so far. */
    static FrameFunction create(
            OverCall call, List<ArgumentValues> arguments, FrameBounds bounds, boolean sharesRecords) {
        ArgumentValues argument = arguments.getFirst();
        if (bounds.isUnbounded()) {
            return RunningExtreme.supportsCall(call.aggregate().function(), argument.getType())
                    ? new RunningExtreme(call.aggregate().function(), argument)
                    : new AccumulatorTable(call, arguments);
        }
        ExtremeFrame extremeFrame = bounds.getExtremeFrame();
        if (extremeFrame != null) {
            return new DequeExtreme(argument, extremeFrame);
        }
        AggregateCall aggregate = call.aggregate();
        return switch (aggregate.function()) {
            case COUNT, SUM, AVG -> {
                if (!argument.hasValues()) {
                    yield new FrameSize(argument);
                }
                SumFormat format = SumFormat.chooseFormat(aggregate.function(), argument, bounds.getMaxSize());
                yield format == null
                        ? new AccumulatorTable(call, arguments)
                        : new SlidingSum(aggregate, argument, bounds, format, sharesRecords);
            }
            case MIN, MAX ->
                SlidingExtreme.supportsValues(argument)
                        ? new SlidingExtreme(aggregate.function(), argument)
                        : new AccumulatorTable(call, arguments);
            case LAG ->
                new FrameValue(
                        argument,
                        frames -> frames.loadPrecedingValues((int) call.frame().preceding()));
            case FIRST_VALUE -> new FrameValue(argument, Frames::loadFirstValues);
            case LAST_VALUE -> throw new IllegalArgumentException("LAST_VALUE is its argument, and needs no frame");
            default -> new AccumulatorTable(call, arguments);
        };
    }

    /** Returns a result per row of {@code frames}, which is valid until the next call or the end of the block. */
    abstract ColumnReader computeResults(Frames frames);

    /** Updates the state of the keys of {@code frames}, whose results are not needed. */
    void skipResults(Frames frames) {
        computeResults(frames);
    }

    /** Returns false if values or frames have grown, so that another function must replace this one. */
    boolean isApplicable() {
        return true;
    }

    /** Returns true if the function would cause fewer cache misses with its fields in the operator's key records. */
    boolean hasOwnRecords() {
        return false;
    }

    /** Frees the function's part of the key records, after which it must not be used. */
    void releaseFields() {}

    long getRetainedBytes() {
        return 0;
    }

    /** Returns the state of a key if it is a sum of integers, which is cheaper to keep than to compute again. */
    @Nullable
    FrameSum exportSum(int keyId) {
        return null;
    }

    /** Tracks a key from a sum of its last frame, if this function can use one. */
    void importSum(int keyId, FrameSum sum) {}

    /** Takes over the sums of a function for the same call. */
    final void importSums(FrameFunction previous) {
        previous.trackedKeys.stream().forEach(keyId -> {
            FrameSum sum = previous.exportSum(keyId);
            if (sum != null) {
                importSum(keyId, sum);
            }
        });
    }

    final boolean tracksAnyKey() {
        return !trackedKeys.isEmpty();
    }

    final boolean tracksKey(int keyId) {
        return trackedKeys.get(keyId);
    }

    /** Returns the first run from {@code firstRun} for whose key {@link #tracksKey} is {@code tracked}, or the run count. */
    final int findRun(KeyRuns runs, int firstRun, boolean tracked) {
        int run = firstRun;
        while (run < runs.getCount() && tracksKey(runs.getKeyId(run)) != tracked) {
            run++;
        }
        return run;
    }

    final void trackKey(int keyId) {
        trackedKeys.set(keyId);
    }

    /** Discards the state of a key, if it has any. */
    void removeKey(int keyId) {
        trackedKeys.clear(keyId);
    }
}
