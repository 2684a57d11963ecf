package io.bullpen.exchange;

import io.bullpen.data.Prefetcher;
import io.bullpen.data.StringDictionary;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Translates the codes of one dictionary to those of a {@link SharedDictionary}, and looks each string up once. */
final class CodeMap {
    private static final int UNKNOWN = -1;

    private @Nullable Object source;
    private @Nullable SharedDictionary target;
    /** The code in {@code target} plus 1, or 0 if that is not known, at the index of the source's code plus 1. */
    private int[] entries = {};

    long getRetainedBytes() {
        return (long) entries.length * Integer.BYTES;
    }

    /** Forgets all codes if one of the arguments has changed. {@code newSource} stands for the meaning of the source's codes. */
    void useDictionaries(Object newSource, @Nullable SharedDictionary newTarget) {
        if (!newSource.equals(source) || !Objects.equals(newTarget, target)) {
            source = newSource;
            target = newTarget;
            entries = new int[] {1};
        }
    }

    /**
     * Writes the target's code for each of {@code sourceCodes} to {@code codes}, which may be the same array, and returns the bytes of
     * the strings that the target lacked. {@link SharedDictionary#NO_STRING} becomes 0.
     */
    long mapCodes(StringDictionary strings, long[] sourceCodes, int rowCount, long[] codes) {
        entries = IntArrays.grow(entries, strings.size() + 1);
        Prefetcher.prefetchTable(entries, strings.size(), rowCount);
        return tryMapCodes(sourceCodes, rowCount, codes) ? 0 : addCodes(strings, rowCount, codes);
    }

    /** Returns false if a string is not in {@code entries}. Its row then gets the complement of its source code. */
    private boolean tryMapCodes(long[] sourceCodes, int rowCount, long[] codes) {
        int[] map = entries;
        int allBits = 0;
        for (int row = 0; row < rowCount; row++) {
            int sourceCode = (int) sourceCodes[row];
            int code = map[sourceCode + 1] - 1;
            codes[row] = code ^ (sourceCode & (code >> 31));
            allBits |= code;
        }
        return allBits != UNKNOWN;
    }

    private long addCodes(StringDictionary strings, int rowCount, long[] codes) {
        IntArrayList rows = new IntArrayList();
        for (int row = 0; row < rowCount; row++) {
            if (codes[row] < 0) {
                rows.add(row);
            }
        }
        long[] newCodes = new long[rows.size()];
        Arrays.setAll(newCodes, i -> ~codes[rows.getInt(i)]);
        long byteCount = Objects.requireNonNull(target).internCodes(strings, newCodes, newCodes.length);
        for (int i = 0; i < newCodes.length; i++) {
            entries[(int) ~codes[rows.getInt(i)] + 1] = (int) newCodes[i] + 1;
            codes[rows.getInt(i)] = newCodes[i];
        }
        return byteCount;
    }
}
