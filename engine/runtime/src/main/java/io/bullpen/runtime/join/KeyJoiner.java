package io.bullpen.runtime.join;

import static io.bullpen.data.SaturatingMath.addSaturated;
import static io.bullpen.runtime.join.KeyRows.END;

import io.bullpen.plan.logical.JoinRange;
import io.bullpen.plan.physical.PhysicalOperator.Join;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Emits the results that one key has in an interval of time, in their order. */
final class KeyJoiner {
    private final JoinRange range;
    private final boolean outer;
    private final JoinInput left;
    private final JoinInput right;
    private final JoinOutput output;
    private final @Nullable RangeAggregates aggregates;
    private final long firstRightNanos;
    private final RowMatcher leftMatcher;
    private final RowMatcher rightMatcher;
    private final KeyRows.Cursor leftProbe;
    private final KeyRows.Cursor rightProbe;

    // These three hold the pairs of the right rows that share a time.
    private final LongArrayList sortKeys = new LongArrayList();
    private final LongArrayList pairedRows = new LongArrayList();
    private final LongArrayList peers = new LongArrayList();

    KeyJoiner(Join plan, PairDemands demands, JoinInput left, JoinInput right, JoinOutput output) {
        range = plan.range();
        outer = plan.outer();
        this.left = left;
        this.right = right;
        this.output = output;
        aggregates = output.getAggregates();
        firstRightNanos = plan.findFirstRightNanos().orElse(Long.MIN_VALUE);
        leftMatcher = hasRightProbes() ? RowMatcher.create(demands, 0, left, right) : new RowMatcher(new KeyRows(left));
        rightMatcher = RowMatcher.create(demands, 1, right, left);
        leftProbe = leftMatcher.rows.new Cursor();
        rightProbe = rightMatcher.rows.new Cursor();
    }

    /** Returns true if a right row can complete a pair. Otherwise the time of each result follows from its left row. */
    boolean hasRightProbes() {
        return !outer && range.upperNanos() > 0;
    }

    /** Returns the number of chunks of earlier steps that have been read since the previous call. */
    long takeOldChunkCount() {
        return leftMatcher.rows.takeOldChunkCount() + rightMatcher.rows.takeOldChunkCount();
    }

    long getHeapBytes() {
        return (aggregates == null ? 0 : aggregates.getHeapBytes())
                + leftMatcher.getHeapBytes()
                + rightMatcher.getHeapBytes()
                + ((long) sortKeys.elements().length + pairedRows.elements().length) * Long.BYTES;
    }

    /**
     * Emits the results from {@code startNanos} to before {@code endNanos}, and returns {@link KeyRows#END}. If the output has had
     * enough work for one call, it returns the later time from which to continue.
     */
    long joinKey(int keyId, long startNanos, long endNanos) {
        return hasRightProbes()
                ? joinBothInputs(keyId, startNanos, endNanos)
                : joinLeftRows(keyId, startNanos, endNanos);
    }

    private long joinLeftRows(int keyId, long startNanos, long endNanos) {
        long delayNanos = range.getDelayNanos();
        long previousNanos = addSaturated(startNanos, -delayNanos);
        long endLeftNanos = addSaturated(endNanos, -delayNanos);
        leftMatcher.rows.loadKey(keyId, previousNanos, endLeftNanos);
        leftProbe.moveToStart();
        leftProbe.skipBefore(previousNanos);
        boolean hasRightRows = false;
        for (; leftProbe.getTimeNanos() < endLeftNanos; leftProbe.advance()) {
            long timeNanos = leftProbe.getTimeNanos();
            if (!left.isDemanded(leftProbe.getAddress())) {
                continue;
            }
            if (timeNanos > previousNanos && output.isYieldDue()) {
                return timeNanos + delayNanos;
            }
            if (!hasRightRows) {
                rightMatcher.loadKey(
                        keyId,
                        range.asOf() ? addSaturated(timeNanos, range.upperNanos()) : findFirstMatchNanos(timeNanos),
                        addSaturated(endLeftNanos, range.upperNanos()));
                hasRightRows = true;
                if (aggregates != null) {
                    aggregates.beginKey();
                }
            }
            if (range.asOf()) {
                addLastMatch(keyId, leftProbe.getAddress(), timeNanos);
            } else if (aggregates != null) {
                addRange(keyId, leftProbe.getAddress(), timeNanos, aggregates);
            } else {
                boolean hasPairs = addPairs(keyId, leftProbe.getAddress(), timeNanos, range.upperNanos());
                if (outer) {
                    output.finishLeftRow(keyId, leftProbe.getAddress(), hasPairs);
                }
            }
            previousNanos = timeNanos;
        }
        return END;
    }

    /** A pair has the later time of its rows. Among those of one time, the ones with earlier left rows come first. */
    private long joinBothInputs(int keyId, long startNanos, long endNanos) {
        leftMatcher.loadKey(keyId, addSaturated(startNanos, -range.upperNanos()), endNanos);
        if (leftMatcher.rows.getRowCount() == 0) {
            return END;
        }
        rightMatcher.loadKey(keyId, Math.min(startNanos, findFirstMatchNanos(startNanos)), endNanos);
        leftProbe.moveToStart();
        leftProbe.skipBefore(range.lowerNanos() > 0 ? END : startNanos);
        rightProbe.moveToStart();
        rightProbe.skipBefore(startNanos);
        while (true) {
            long timeNanos = Math.min(leftProbe.getTimeNanos(), rightProbe.getTimeNanos());
            if (timeNanos >= endNanos) {
                return END;
            }
            if (timeNanos > startNanos && output.isYieldDue()) {
                return timeNanos;
            }
            if (rightProbe.getTimeNanos() == timeNanos) {
                addEarlierLeftRows(keyId, timeNanos);
            }
            for (; leftProbe.getTimeNanos() == timeNanos; leftProbe.advance()) {
                if (left.isDemanded(leftProbe.getAddress())) {
                    addPairs(keyId, leftProbe.getAddress(), timeNanos, 0);
                }
            }
        }
    }

    /** Pairs the right rows at {@code timeNanos} with the earlier left rows in range, and moves past them. */
    private void addEarlierLeftRows(int keyId, long timeNanos) {
        long minAgeNanos = Math.max(range.lowerNanos(), 1);
        if (!leftMatcher.advanceInterval(
                addSaturated(timeNanos, -range.upperNanos()), addSaturated(timeNanos, -minAgeNanos))) {
            rightProbe.skipBefore(Math.max(timeNanos + 1, addSaturated(leftMatcher.end.getTimeNanos(), minAgeNanos)));
            return;
        }
        peers.clear();
        for (; rightProbe.getTimeNanos() == timeNanos; rightProbe.advance()) {
            if (right.isDemanded(rightProbe.getAddress())) {
                peers.add(rightProbe.getAddress());
            }
        }
        if (peers.size() > 1 && !leftMatcher.matchesAllRows()) {
            addSortedPairs(keyId);
        } else if (!peers.isEmpty()) {
            output.countPairs(leftMatcher.listMatches(peers.getLong(0)));
            for (int i = 0; i < leftMatcher.count; i++) {
                for (int peer = 0; peer < peers.size(); peer++) {
                    output.addPair(keyId, leftMatcher.addresses[i], peers.getLong(peer));
                }
            }
        }
    }

    private void addSortedPairs(int keyId) {
        sortKeys.clear();
        pairedRows.clear();
        for (int peer = 0; peer < peers.size(); peer++) {
            output.countPairs(leftMatcher.listMatches(peers.getLong(peer)));
            for (int i = 0; i < leftMatcher.count; i++) {
                sortKeys.add(((long) leftMatcher.indexes[i] << Integer.SIZE) | pairedRows.size());
                pairedRows.add(leftMatcher.addresses[i]);
                pairedRows.add(peers.getLong(peer));
            }
        }
        Arrays.sort(sortKeys.elements(), 0, sortKeys.size());
        for (int i = 0; i < sortKeys.size(); i++) {
            int index = (int) sortKeys.getLong(i);
            output.addPair(keyId, pairedRows.getLong(index), pairedRows.getLong(index + 1));
        }
    }

    /** Pairs {@code leftRow} with its matches up to {@code upperNanos} after it, and returns true if there are any. */
    private boolean addPairs(int keyId, long leftRow, long timeNanos, long upperNanos) {
        if (!rightMatcher.advanceInterval(findFirstMatchNanos(timeNanos), addSaturated(timeNanos, upperNanos))) {
            return false;
        }
        output.countPairs(rightMatcher.listMatches(leftRow));
        output.addPairs(keyId, leftRow, rightMatcher.addresses, rightMatcher.count);
        return rightMatcher.count > 0;
    }

    private void addRange(int keyId, long leftRow, long timeNanos, RangeAggregates target) {
        if (rightMatcher.advanceInterval(
                Math.max(findFirstMatchNanos(timeNanos), firstRightNanos),
                addSaturated(timeNanos, range.upperNanos()))) {
            output.countPairs(target.addRange(keyId, rightMatcher));
        } else if (outer) {
            target.addUnmatchedRange(keyId);
        } else {
            return;
        }
        output.addPair(keyId, leftRow, JoinOutput.NO_ROW);
    }

    private void addLastMatch(int keyId, long leftRow, long timeNanos) {
        rightMatcher.end.skipBefore(addSaturated(timeNanos, range.upperNanos() + 1));
        long match = rightMatcher.end.getPreviousAddress();
        boolean isRecent = match != JoinOutput.NO_ROW && RowFormat.getTime(match) >= findFirstMatchNanos(timeNanos);
        output.addPair(keyId, leftRow, isRecent ? match : JoinOutput.NO_ROW);
    }

    private long findFirstMatchNanos(long leftNanos) {
        return range.lowerNanos() == JoinRange.UNBOUNDED ? Long.MIN_VALUE : addSaturated(leftNanos, range.lowerNanos());
    }
}
