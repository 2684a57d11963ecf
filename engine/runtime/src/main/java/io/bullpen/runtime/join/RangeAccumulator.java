package io.bullpen.runtime.join;

import io.bullpen.data.Int128;
import io.bullpen.data.TypeKind;
import io.bullpen.data.Vector;
import io.bullpen.data.VectorRows;
import io.bullpen.plan.expression.AggregateCall;
import io.bullpen.plan.expression.AggregateFunction;
import io.bullpen.runtime.ColumnReader;
import io.bullpen.runtime.InputBinder;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Computes one call of {@link RangeAggregates} in a single pass over its list. */
abstract class RangeAccumulator {
    final Vector results;
    private final @Nullable ColumnReader argument;
    private final ColumnReader condition;

    /** The first range whose start, and the first whose end, the pass has yet to reach. */
    private int startedCount;

    private int endedCount;

    RangeAccumulator(AggregateCall call, InputBinder input) {
        results = new Vector(call.type());
        argument = call.argument() == null ? null : input.bind(call.argument());
        condition = input.bind(Objects.requireNonNull(call.secondArgument()));
    }

    static RangeAccumulator create(AggregateCall call, InputBinder input) {
        return switch (call.function()) {
            case COUNT, SUM -> new Sums(call, input);
            case MIN, MAX -> new Extremes(call, input);
            default -> throw new IllegalArgumentException(call.function() + " cannot be computed over ranges");
        };
    }

    Vector getResults() {
        return results;
    }

    void beginRanges(int rangeCount) {
        results.reset(rangeCount);
        startedCount = 0;
        endedCount = 0;
    }

    /** Passes the {@code count} rows of the list from {@code firstRow}, which are the input's batch. No range is empty. */
    final void addSlice(int firstRow, int count, int[] starts, int[] ends, int rangeCount) {
        Vector conditions = condition.read();
        Vector values = argument == null ? null : argument.read();
        for (int row = firstRow; row < firstRow + count; ) {
            for (; startedCount < rangeCount && starts[startedCount] == row; startedCount++) {
                startRange(startedCount);
            }
            int next = Math.min(
                    Math.min(firstRow + count, ends[endedCount]),
                    startedCount < rangeCount ? starts[startedCount] : Integer.MAX_VALUE);
            addRows(values, conditions, row - firstRow, next - firstRow, firstRow);
            for (row = next; endedCount < rangeCount && ends[endedCount] == row; endedCount++) {
                endRange(endedCount, starts[endedCount]);
            }
        }
    }

    abstract long getHeapBytes();

    abstract void startRange(int range);

    /** Adds the rows of the batch from {@code start} to {@code end}. Row 0 has the index {@code firstRow} in the list. */
    abstract void addRows(@Nullable Vector values, Vector conditions, int start, int end, int firstRow);

    abstract void endRange(int range, int startRow);

    static boolean isIncluded(@Nullable Vector values, Vector conditions, int row) {
        return conditions.getMark(row) == Vector.PRESENT
                && conditions.getWords()[row] != 0
                && (values == null || values.getMark(row) == Vector.PRESENT);
    }

    /** A count or a sum is the difference of two running totals. They may wrap around, because the planner has bounded that difference. */
    private static final class Sums extends RangeAccumulator {
        private final boolean counts;

        /** By range, the three totals at its start. */
        private long[] startTotals = {};

        private long count;
        private long high;
        private long low;

        Sums(AggregateCall call, InputBinder input) {
            super(call, input);
            counts = call.function() == AggregateFunction.COUNT;
        }

        @Override
        long getHeapBytes() {
            return (long) startTotals.length * Long.BYTES + results.getArrayBytes();
        }

        @Override
        void beginRanges(int rangeCount) {
            super.beginRanges(rangeCount);
            startTotals = LongArrays.grow(startTotals, 3 * rangeCount, 0);
        }

        @Override
        void startRange(int range) {
            startTotals[3 * range] = count;
            startTotals[3 * range + 1] = high;
            startTotals[3 * range + 2] = low;
        }

        @Override
        void addRows(@Nullable Vector values, Vector conditions, int start, int end, int firstRow) {
            long newCount = count;
            long newHigh = high;
            long newLow = low;
            for (int row = start; row < end; row++) {
                long mask = isIncluded(values, conditions, row) ? -1 : 0;
                newCount -= mask;
                if (values != null) {
                    long word = values.getWords()[row] & mask;
                    newHigh = Int128.addHigh(newHigh, newLow, values.getHighWord(row) & mask, word);
                    newLow += word;
                }
            }
            count = newCount;
            high = newHigh;
            low = newLow;
        }

        @Override
        void endRange(int range, int startRow) {
            long startLow = startTotals[3 * range + 2];
            if (counts) {
                results.getWords()[range] = count - startTotals[3 * range];
            } else if (count == startTotals[3 * range]) {
                results.setMark(range, Vector.NULL);
            } else {
                long borrow = Long.compareUnsigned(low, startLow) < 0 ? 1 : 0;
                results.setWide(range, high - startTotals[3 * range + 1] - borrow, low - startLow);
            }
        }
    }

    /** Keeps the rows that no later one exceeds, so the first of them that is in a range is its extreme. */
    private static final class Extremes extends RangeAccumulator {
        private final boolean isDouble;

        /** Is -1 for MIN, whose order the complement of a value reverses. */
        private final long inversion;

        // These three hold the deque from head to tail.
        private int[] rows = {};
        private long[] highWords = {};
        private long[] words = {};
        private int head;
        private int tail;

        Extremes(AggregateCall call, InputBinder input) {
            super(call, input);
            isDouble = call.type().kind() == TypeKind.DOUBLE;
            inversion = call.function() == AggregateFunction.MIN ? -1 : 0;
        }

        @Override
        long getHeapBytes() {
            return (long) rows.length * (Integer.BYTES + 2 * Long.BYTES) + results.getArrayBytes();
        }

        @Override
        void beginRanges(int rangeCount) {
            super.beginRanges(rangeCount);
            head = 0;
            tail = 0;
        }

        @Override
        void startRange(int range) {}

        @Override
        void addRows(@Nullable Vector values, Vector conditions, int start, int end, int firstRow) {
            Vector source = Objects.requireNonNull(values);
            rows = IntArrays.grow(rows, tail + end - start);
            highWords = LongArrays.grow(highWords, rows.length);
            words = LongArrays.grow(words, rows.length);
            for (int row = start; row < end; row++) {
                if (isIncluded(source, conditions, row)) {
                    long word = (isDouble ? VectorRows.toOrderedWord(source.getWords()[row]) : source.getWords()[row])
                            ^ inversion;
                    long highWord = source.getHighWord(row) ^ inversion;
                    while (tail > head && !exceeds(tail - 1, highWord, word)) {
                        tail--;
                    }
                    rows[tail] = firstRow + row;
                    highWords[tail] = highWord;
                    words[tail++] = word;
                }
            }
        }

        @Override
        void endRange(int range, int startRow) {
            while (head < tail && rows[head] < startRow) {
                head++;
            }
            if (head == tail) {
                results.setMark(range, Vector.NULL);
            } else {
                long word = words[head] ^ inversion;
                results.setWide(range, highWords[head] ^ inversion, isDouble ? VectorRows.toOrderedWord(word) : word);
            }
        }

        private boolean exceeds(int index, long highWord, long word) {
            return highWords[index] != highWord
                    ? highWords[index] > highWord
                    : Long.compareUnsigned(words[index], word) > 0;
        }
    }
}
