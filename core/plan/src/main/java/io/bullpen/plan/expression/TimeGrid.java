package io.bullpen.plan.expression;

import io.bullpen.data.ZoneDatabase;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.math.BigInteger;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.zone.ZoneOffsetTransition;
import java.time.zone.ZoneRules;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Divides event time into consecutively numbered intervals, which start whenever a wall clock shows an offset plus a multiple
 * of a period. A start that the clock skips moves to the instant of the skip. One that the clock repeats counts twice only
 * if the period is no longer than the repeated time.
 *
 * <p>The starts form <em>runs</em>, within which they are one period apart. Only a change of the clock begins a new run.
 * Window arithmetic uses the indexes, because a start in nanoseconds can lie outside the range of a long.
 */
public final class TimeGrid {
    private static final Instant LAST_INSTANT = Instant.EPOCH.plusNanos(Long.MAX_VALUE);

    private final long periodNanos;

    /** The first start of each run, and its index. Run 0 also extends backward without limit. */
    private final LongArrayList runStartNanos = new LongArrayList();

    private final LongArrayList runStartIndexes = LongArrayList.of(0);

    /** Follows the changes of {@code timeZone} since 1970, before which the zone database is not reliable. Null is UTC. */
    public TimeGrid(long periodNanos, long offsetNanos, @Nullable String timeZone) {
        this.periodNanos = periodNanos;
        ZoneRules rules = timeZone == null ? ZoneOffset.UTC.getRules() : ZoneDatabase.getRules(timeZone);
        runStartNanos.add(Math.floorMod(offsetNanos - toNanos(rules.getOffset(Instant.EPOCH)), periodNanos));
        for (ZoneOffsetTransition change = rules.nextTransition(Instant.EPOCH);
                change != null && change.getInstant().plusNanos(2 * periodNanos).isBefore(LAST_INSTANT);
                change = rules.nextTransition(change.getInstant())) {
            addChange(change, offsetNanos);
        }
    }

    public long getPeriodNanos() {
        return periodNanos;
    }

    /** Returns true if no change of the clock affects the length of an interval. */
    public boolean isEvenlySpaced() {
        return runStartNanos.size() == 1;
    }

    /** Returns the index of the interval that contains {@code timeNanos}. */
    public long getIndex(long timeNanos) {
        int run = findRun(runStartNanos, timeNanos);
        long index;
        if (run == 0) {
            index = Math.floorDiv(timeNanos, periodNanos);
            index -= timeNanos - index * periodNanos < runStartNanos.getLong(0) ? 1 : 0;
        } else {
            index = runStartIndexes.getLong(run) + (timeNanos - runStartNanos.getLong(run)) / periodNanos;
        }
        return run + 1 < runStartIndexes.size() ? Math.min(index, runStartIndexes.getLong(run + 1) - 1) : index;
    }

    public long getStartNanos(long index) {
        int run = findRun(runStartIndexes, index);
        return runStartNanos.getLong(run) + (index - runStartIndexes.getLong(run)) * periodNanos;
    }

    /** Returns false if the interval starts before the earliest time that a long can hold. */
    public boolean isStartInRange(long index) {
        return index > getIndex(Long.MIN_VALUE);
    }

    /** Returns the period of the coarsest grid in UTC, without an offset, that has all starts of this one. */
    public long computeAlignmentNanos() {
        return runStartNanos
                .longStream()
                .mapToObj(BigInteger::valueOf)
                .reduce(BigInteger.valueOf(periodNanos), BigInteger::gcd)
                .longValueExact();
    }

    /** Returns the greatest length of {@code count} consecutive intervals. It changes only where one of its ends enters a run. */
    public long computeMaxSpanNanos(long count) {
        return runStartIndexes
                .longStream()
                .flatMap(index -> LongStream.of(index - count, index))
                .map(first -> getStartNanos(first + count) - getStartNanos(first))
                .reduce(count * periodNanos, Math::max);
    }

    private void addChange(ZoneOffsetTransition change, long offsetNanos) {
        long changeNanos = TimeUnit.SECONDS.toNanos(change.toEpochSecond());
        long shiftNanos = change.getDuration().toNanos();
        long delayNanos = Math.floorMod(offsetNanos - toNanos(change.getOffsetAfter()) - changeNanos, periodNanos);
        while (runStartNanos.size() > 1 && runStartNanos.topLong() >= changeNanos) {
            runStartNanos.popLong();
            runStartIndexes.popLong();
        }
        long index = getIndex(changeNanos - 1) + 1;
        boolean skipsStart = delayNanos > 0 && periodNanos - delayNanos <= shiftNanos;
        if (skipsStart) {
            addRun(changeNanos, index++);
        }
        boolean omitsRepetition = delayNanos < -shiftNanos && periodNanos > -shiftNanos;
        addRun(changeNanos + delayNanos + (omitsRepetition ? periodNanos : 0), index);
    }

    private void addRun(long startNanos, long index) {
        if (getStartNanos(index) != startNanos) {
            runStartNanos.add(startNanos);
            runStartIndexes.add(index);
        }
    }

    private static int findRun(LongArrayList firstValues, long value) {
        int run = Arrays.binarySearch(firstValues.elements(), 1, firstValues.size(), value);
        return run >= 0 ? run : -run - 2;
    }

    private static long toNanos(ZoneOffset offset) {
        return TimeUnit.SECONDS.toNanos(offset.getTotalSeconds());
    }
}
