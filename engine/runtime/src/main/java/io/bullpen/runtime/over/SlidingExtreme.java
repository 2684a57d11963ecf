package io.bullpen.runtime.over;

import io.bullpen.data.TypeKind;
import io.bullpen.data.Vector;
import io.bullpen.plan.expression.AggregateFunction;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * MIN or MAX of a bounded frame, which is divided into an older <em>front</em> and a newer <em>back</em>. The back has
 * only its extreme. The front has a stack of the values that are more extreme than all later ones in it. When a row of
 * the back leaves the frame, the whole frame is read from the history and becomes the front. So each row is read twice.
 *
 * <p>Unlike those of a monotonic deque, the branches are predictable, and most runs need no value from the history.
 */
final class SlidingExtreme extends FrameAccumulator {
    // An entry: | high word | low word | distance from the row to the end of the front |
    private static final int LOW = 1;
    private static final int DISTANCE = 2;
    private static final int ENTRY_WORDS = 3;
    private static final int BACK = 0;

    private final int direction;
    private final TypeKind kind;

    /** The entry of the back, and then the stack, whose top is the oldest and most extreme value. */
    private long[] entries = new long[2 * ENTRY_WORDS];

    /** The index of the top entry, or {@link #BACK} if the stack is empty. */
    private int top = BACK;

    private boolean backHasValue;

    /** Initially longer than any frame, so that the first row builds the front. */
    private int backRowCount = Integer.MAX_VALUE;

    SlidingExtreme(AggregateFunction function, TypeKind kind) {
        this.kind = kind;
        direction = function == AggregateFunction.MAX ? 1 : -1;
    }

    @Override
    void requestPositions(ArgumentValues values, int run, int[] starts) {
        int runStart = values.runs.runStarts[run];
        int frontEnd = runStart - backRowCount;
        if (starts[values.runs.runStarts[run + 1] - 1] > frontEnd) {
            values.requestPositions(run, Math.max(frontEnd, starts[runStart]), runStart);
        }
    }

    @Override
    void computeRun(ArgumentValues values, int run, int @Nullable [] starts, int[] ends, Vector target) {
        Objects.requireNonNull(starts);
        int end = values.runs.runStarts[run];
        int runEnd = values.runs.runStarts[run + 1];
        int frontEnd = end - backRowCount;
        for (int row = end; row < runEnd; row++) {
            if (starts[row] > frontEnd) {
                end = ends[row];
                frontEnd = end;
                buildFront(values, run, starts[row], end);
            }
            for (; end < ends[row]; end++) {
                addToBack(values, values.getBlock(), end);
            }
            while (top != BACK && frontEnd - entries[top + DISTANCE] < starts[row]) {
                top -= ENTRY_WORDS;
            }
            writeResult(values, target, row);
        }
        backRowCount = end - frontEnd;
    }

    @Override
    long getRetainedBytes() {
        return OBJECT_BYTES + (long) entries.length * Long.BYTES;
    }

    private void buildFront(ArgumentValues values, int run, int start, int end) {
        top = BACK;
        backHasValue = false;
        for (int position = end - 1; position >= start; position--) {
            Vector source = values.getVector(run, position);
            int row = values.getRow(run, position);
            if (source.getMark(row) == Vector.PRESENT
                    && (top == BACK || exceedsEntry(values, source.getHighWord(row), source.getWords()[row], top))) {
                top += ENTRY_WORDS;
                entries = LongArrays.grow(entries, top + ENTRY_WORDS);
                storeValue(source, row, top);
                entries[top + DISTANCE] = (long) end - position;
            }
        }
    }

    private void addToBack(ArgumentValues values, Vector source, int row) {
        if (source.getMark(row) == Vector.PRESENT
                && (!backHasValue || exceedsEntry(values, source.getHighWord(row), source.getWords()[row], BACK))) {
            backHasValue = true;
            storeValue(source, row, BACK);
        }
    }

    private void storeValue(Vector source, int row, int entry) {
        entries[entry] = source.getHighWord(row);
        entries[entry + LOW] = source.getWords()[row];
    }

    private void writeResult(ArgumentValues values, Vector target, int row) {
        if (top == BACK && !backHasValue) {
            target.setMark(row, Vector.NULL);
        } else {
            int entry = backHasValue && exceedsEntry(values, entries[BACK], entries[BACK + LOW], top) ? BACK : top;
            target.setWide(row, entries[entry], entries[entry + LOW]);
        }
    }

    /** Returns true if the value with the given words is more extreme than that of {@code entry}. */
    private boolean exceedsEntry(ArgumentValues values, long high, long low, int entry) {
        long entryLow = entries[entry + LOW];
        int order;
        if (kind == TypeKind.VARCHAR) {
            order = values.compareStrings((int) low, (int) entryLow);
        } else if (kind == TypeKind.DOUBLE) {
            order = Double.compare(Double.longBitsToDouble(low), Double.longBitsToDouble(entryLow));
        } else {
            order = high == entries[entry] ? Long.compareUnsigned(low, entryLow) : Long.compare(high, entries[entry]);
        }
        return direction * order > 0;
    }
}
