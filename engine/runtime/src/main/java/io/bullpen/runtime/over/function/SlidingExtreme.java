package io.bullpen.runtime.over.function;

import io.bullpen.data.TypeKind;
import io.bullpen.data.Vector;
import io.bullpen.plan.expression.AggregateFunction;
import io.bullpen.runtime.ColumnReader;
import io.bullpen.runtime.over.block.KeyRuns;
import io.bullpen.runtime.over.block.ValueArray;
import io.bullpen.runtime.over.frame.Frames;
import io.bullpen.runtime.over.history.ArgumentValues;
import io.bullpen.runtime.over.history.RunCursor;
import it.unimi.dsi.fastutil.longs.LongArrays;
import it.unimi.dsi.fastutil.objects.ObjectArrays;
import java.util.Arrays;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * MIN or MAX of a bounded frame of numbers that fit a word. Each is mapped to a <em>rank</em>, of which the largest wins and
 * that of NULL is the smallest.
 *
 * <p>A frame is divided into an older <em>front</em> and a newer <em>back</em>. The back has only its largest rank. The
 * front has a stack of the ranks that exceed all later ones in it. When a row of the back leaves the frame, the whole frame
 * is read from the history and becomes the front. So each row is read twice. Unlike those of a monotonic deque, the
 * branches are predictable, and most runs need no value from the history.
 *
 * <pre>
 * state: | rank of the back | row count of the back | index of the top entry | entries, the first of which is NULL |
 * entry: | rank | distance from its row to the end of the front |
 * </pre>
 */
final class SlidingExtreme extends FrameFunction {
    private static final int BACK_RANK = 0;
    private static final int BACK_ROW_COUNT = 1;
    private static final int TOP = 2;
    private static final int BOTTOM = 3;
    private static final int ENTRY_WORDS = 2;
    private static final int DISTANCE = 1;
    private static final int ARRAY_HEADER_BYTES = 16;
    private static final int CHUNK_LENGTH = 128;
    /** Reading a smaller frame again costs less than loading its state. */
    private static final int MIN_TRACKED_SIZE = 16;

    private final ArgumentValues argument;
    private final boolean comparesDoubles;
    /** Has all bits set for MIN, which negates the numbers. */
    private final long negationMask;

    private final Supplier<ValueArray> extremeBuffer;
    private final Supplier<Vector> resultBuffer;
    private final ValueArray chunk = new ValueArray();
    private long[][] states = {};
    private long[] untrackedState = {0, 0, 0, ValueArray.NULL_WORD, 0};
    private long stateBytes;

    SlidingExtreme(AggregateFunction function, ArgumentValues argument) {
        this.argument = argument;
        chunk.reset(CHUNK_LENGTH, false);
        comparesDoubles = argument.getType().kind() == TypeKind.DOUBLE;
        negationMask = function == AggregateFunction.MIN ? -1 : 0;
        extremeBuffer = argument.getKeys().getBorrower().bindBuffer(ValueArray.class, ValueArray::new);
        resultBuffer = argument.bindVector(argument.getType());
    }

    static boolean supportsValues(ArgumentValues argument) {
        return argument.getType().kind() != TypeKind.VARCHAR
                && !argument.getHistory().isWide();
    }

    @Override
    boolean isApplicable() {
        return supportsValues(argument);
    }

    @Override
    ColumnReader computeResults(Frames frames) {
        KeyRuns runs = frames.getRuns();
        int[] sizes = frames.computeSizes();
        ValueArray extremes = extremeBuffer.get();
        extremes.reset(runs.getRowCount(), false);
        frames.prefetchOldestValues();
        stateBytes -= measureStates(runs);
        RunCursor cursor = frames.createCursor();
        for (int run = 0; run < runs.getCount(); run++) {
            cursor.seekRun(run);
            computeRun(runs, run, cursor, frames.getValues().getWords(), sizes, extremes.getWords());
        }
        stateBytes += measureStates(runs);
        Vector results = resultBuffer.get();
        extremes.decodeValues(runs.getRowCount(), results);
        return () -> results;
    }

    @Override
    void removeKey(int keyId) {
        stateBytes -= measureState(keyId);
        discardState(keyId);
    }

    @Override
    long getRetainedBytes() {
        return stateBytes + (long) states.length * Integer.BYTES;
    }

    private void computeRun(KeyRuns runs, int run, RunCursor cursor, long[] words, int[] sizes, long[] extremes) {
        int keyId = runs.getKeyId(run);
        int end = runs.getEnd(run);
        long[] tracked = findState(keyId);
        long[] state = tracked != null ? tracked : untrackedState;
        int frontEnd = tracked != null ? runs.getStart(run) - (int) state[BACK_ROW_COUNT] : Integer.MIN_VALUE;
        long backRank = state[BACK_RANK];
        int top = (int) state[TOP];
        for (int row = runs.getStart(run); row < end; row++) {
            int start = row + 1 - sizes[row];
            if (start > frontEnd) {
                state = buildFront(cursor, start, row, state);
                top = (int) state[TOP];
                frontEnd = row;
                backRank = ValueArray.NULL_WORD;
            }
            while (state[top + DISTANCE] > frontEnd - start) {
                top -= ENTRY_WORDS;
            }
            backRank = Math.max(backRank, toRank(words[row]));
            extremes[row] = toWord(Math.max(backRank, state[top]));
        }
        state[BACK_RANK] = backRank;
        state[BACK_ROW_COUNT] = (long) end - frontEnd;
        state[TOP] = top;
        if (tracked == null) {
            untrackedState = state;
        }
        if (sizes[end - 1] < MIN_TRACKED_SIZE) {
            discardState(keyId);
        } else if (tracked == null) {
            storeState(keyId, Arrays.copyOf(state, top + ENTRY_WORDS));
        } else if (state.length > tracked.length) {
            storeState(keyId, state);
        }
    }

    /** Replaces the stack by that of the positions {@code [start, end)}, and returns {@code state} or a longer copy. */
    private long[] buildFront(RunCursor cursor, int start, int end, long[] state) {
        long[] result = state;
        int top = BOTTOM;
        long topRank = ValueArray.NULL_WORD;
        for (int chunkEnd = end; chunkEnd > start; chunkEnd -= CHUNK_LENGTH) {
            int count = Math.min(CHUNK_LENGTH, chunkEnd - start);
            cursor.copyValues(chunkEnd - count, count, chunk, 0);
            for (int i = findGreaterRank(count, topRank); i >= 0; i = findGreaterRank(i, topRank)) {
                topRank = toRank(chunk.getWords()[i]);
                top += ENTRY_WORDS;
                result = LongArrays.grow(result, top + ENTRY_WORDS);
                result[top] = topRank;
                result[top + DISTANCE] = (long) end - (chunkEnd - count + i);
            }
        }
        result[TOP] = top;
        return result;
    }

    /** Returns the last index below {@code end} of {@code chunk} whose rank exceeds {@code rank}, or -1. */
    private int findGreaterRank(int end, long rank) {
        int index = end - 1;
        while (index >= 0 && toRank(chunk.getWords()[index]) <= rank) {
            index--;
        }
        return index;
    }

    private long toRank(long word) {
        return (orderDouble(word) ^ negationMask) - negationMask;
    }

    private long toWord(long rank) {
        return orderDouble((rank ^ negationMask) - negationMask);
    }

    /** Converts the word of a double between sign and magnitude and two's complement, in either direction. */
    private long orderDouble(long word) {
        long negativeMask = word >> 63;
        return comparesDoubles ? ((word ^ negativeMask) - negativeMask) | (word & Long.MIN_VALUE) : word;
    }

    private long @Nullable [] findState(int keyId) {
        return tracksKey(keyId) ? states[keyId] : null;
    }

    private void storeState(int keyId, long[] state) {
        states = ObjectArrays.grow(states, keyId + 1);
        states[keyId] = state;
        trackKey(keyId);
    }

    private void discardState(int keyId) {
        if (tracksKey(keyId)) {
            super.removeKey(keyId);
            states[keyId] = LongArrays.EMPTY_ARRAY;
        }
    }

    /** This short loop reaches all states of {@code runs}, so it also serves as a prefetch in which cache misses overlap. */
    private long measureStates(KeyRuns runs) {
        long byteCount = 0;
        for (int run = 0; run < runs.getCount(); run++) {
            byteCount += measureState(runs.getKeyId(run));
        }
        return byteCount;
    }

    private long measureState(int keyId) {
        return tracksKey(keyId) ? ARRAY_HEADER_BYTES + (long) states[keyId].length * Long.BYTES : 0;
    }
}
