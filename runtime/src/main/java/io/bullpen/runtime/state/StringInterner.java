package io.bullpen.runtime.state;

import io.bullpen.data.StringDictionary;
import io.bullpen.data.Vector;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Copies the strings of input vectors into one dictionary, which outlives theirs. A string that was seen in the
 * current input dictionary costs one array lookup.
 */
public final class StringInterner {
    /** Occurs in no UTF-8 text, so the entry of a mark never equals a value. */
    private static final byte MARK_PREFIX = (byte) 0xFF;

    private static final int ENTRY_OVERHEAD_BYTES = 32;

    private final StringDictionary dictionary = new StringDictionary();
    private final byte[] markEntry = {MARK_PREFIX, Vector.PRESENT};
    private int markCode;
    private @Nullable StringDictionary cachedSource;

    /** For each code of {@code cachedSource}, the code in {@code dictionary} plus 1, or 0 if it is unknown. */
    private int[] cachedCodes = {};

    public StringDictionary getDictionary() {
        return dictionary;
    }

    /** Writes the code of each row to {@code codes}. Each distinct mark has a code of its own. */
    public void internStrings(Vector strings, int rowCount, int[] codes) {
        StringDictionary source = strings.getDictionary();
        if (!source.equals(cachedSource)) {
            cachedSource = source;
            cachedCodes = new int[0];
        }
        long[] words = strings.getWords();
        byte[] marks = strings.hasMarks() ? strings.useMarks() : null;
        for (int row = 0; row < rowCount; row++) {
            if (marks != null && marks[row] != Vector.PRESENT) {
                codes[row] = internMark(marks[row]);
            } else {
                int sourceCode = (int) words[row];
                int cached = sourceCode < cachedCodes.length ? cachedCodes[sourceCode] : 0;
                codes[row] = cached != 0 ? cached - 1 : internUncached(source, sourceCode);
            }
        }
    }

    public long getRetainedBytes() {
        return dictionary.getBytes().length
                + (long) dictionary.size() * ENTRY_OVERHEAD_BYTES
                + (long) cachedCodes.length * Integer.BYTES;
    }

    private int internUncached(StringDictionary source, int sourceCode) {
        if (sourceCode >= cachedCodes.length) {
            cachedCodes = Arrays.copyOf(cachedCodes, Math.max(sourceCode + 1, cachedCodes.length * 2));
        }
        int code = dictionary.intern(source, sourceCode);
        cachedCodes[sourceCode] = code + 1;
        return code;
    }

    private int internMark(byte mark) {
        if (markEntry[1] != mark) {
            markEntry[1] = mark;
            markCode = dictionary.intern(markEntry, 0, markEntry.length);
        }
        return markCode;
    }
}
