package io.bullpen.exchange;

import io.bullpen.data.Prefetcher;
import io.bullpen.data.SqlType;
import io.bullpen.data.StringDictionary;
import io.bullpen.data.Vector;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Gives the strings of a column codes that receivers on other threads can read: those of the task's dictionary while it has one. */
final class StringSender {
    private static final int UNKNOWN = -1;

    /** The bytes of such short strings are not worth a cache miss per row to count. */
    private static final int MAX_ESTIMATED_LENGTH = 32;

    private final ColumnStrings column;
    private final Vector sharedCodes = new Vector(SqlType.VARCHAR);
    private @Nullable StringDictionary source;
    private @Nullable SharedDictionary target;

    /** The code in {@code target} plus 1, or 0 if that is not known, at the index of the code in {@code source} plus 1. */
    private int[] codeMap = {};

    /**
     * A column of a batch. The code of a marked row is 0.
     *
     * @param newByteCount the length of the strings that no earlier batch has brought to the receivers
     */
    record PreparedRows(Vector codes, BlockStrings strings, long newByteCount) {}

    StringSender(ColumnStrings column) {
        this.column = column;
    }

    long getRetainedBytes() {
        return (long) codeMap.length * Integer.BYTES + sharedCodes.getArrayBytes();
    }

    /** The codes of the result are valid until the next call. */
    PreparedRows prepareRows(Vector rows, int rowCount, boolean sharesStrings) {
        StringDictionary dictionary = rows.getDictionary();
        SharedDictionary shared = sharesStrings ? column.acquireDictionary(rowCount) : null;
        if (!dictionary.equals(source) || !Objects.equals(shared, target)) {
            source = dictionary;
            target = shared;
            codeMap = new int[] {1};
        }
        long[] sourceCodes = rows.getWords();
        sharedCodes.reset(rowCount);
        long[] codes = sharedCodes.getWords();
        if (rows.hasMarks()) {
            System.arraycopy(rows.useMarks(), 0, sharedCodes.useMarks(), 0, rowCount);
            clearMarkedCodes(sourceCodes, rows.useMarks(), rowCount, codes);
            sourceCodes = codes;
        }
        if (shared == null) {
            long byteCount = copyCodes(dictionary, sourceCodes, rowCount, codes);
            return new PreparedRows(sharedCodes, new BlockStrings(dictionary.createSnapshot(), null), byteCount);
        }
        codeMap = IntArrays.grow(codeMap, dictionary.size() + 1);
        Prefetcher.prefetchTable(codeMap, dictionary.size(), rowCount);
        long byteCount = tryMapCodes(sourceCodes, rowCount, codes) ? 0 : addCodes(dictionary, shared, rowCount, codes);
        return new PreparedRows(sharedCodes, BlockStrings.of(shared), byteCount);
    }

    /** Gives each row whose mark is not {@link Vector#PRESENT} the code {@link SharedDictionary#NO_STRING}. */
    static void clearMarkedCodes(long[] codes, byte[] marks, int rowCount, long[] target) {
        for (int row = 0; row < rowCount; row++) {
            target[row] = codes[row] | (-marks[row] >> 31);
        }
    }

    private static long copyCodes(StringDictionary dictionary, long[] sourceCodes, int rowCount, long[] codes) {
        if (dictionary.getMaxLength() <= MAX_ESTIMATED_LENGTH) {
            for (int row = 0; row < rowCount; row++) {
                codes[row] = Math.max(0, sourceCodes[row]);
            }
            return (long) rowCount * dictionary.getMaxLength() / 2;
        }
        long byteCount = 0;
        for (int row = 0; row < rowCount; row++) {
            byteCount +=
                    sourceCodes[row] == SharedDictionary.NO_STRING ? 0 : dictionary.getLength((int) sourceCodes[row]);
            codes[row] = Math.max(0, sourceCodes[row]);
        }
        return byteCount;
    }

    /** Returns false if a string is not in {@code codeMap}. Its row then gets the complement of its source code. */
    private boolean tryMapCodes(long[] sourceCodes, int rowCount, long[] codes) {
        int[] map = codeMap;
        int allBits = 0;
        for (int row = 0; row < rowCount; row++) {
            int sourceCode = (int) sourceCodes[row];
            int code = map[sourceCode + 1] - 1;
            codes[row] = code ^ (sourceCode & (code >> 31));
            allBits |= code;
        }
        return allBits != UNKNOWN;
    }

    private long addCodes(StringDictionary dictionary, SharedDictionary shared, int rowCount, long[] codes) {
        IntArrayList rows = new IntArrayList();
        for (int row = 0; row < rowCount; row++) {
            if (codes[row] < 0) {
                rows.add(row);
            }
        }
        long[] newCodes = new long[rows.size()];
        Arrays.setAll(newCodes, i -> ~codes[rows.getInt(i)]);
        long byteCount = shared.internCodes(dictionary, newCodes, newCodes.length);
        for (int i = 0; i < newCodes.length; i++) {
            codeMap[(int) ~codes[rows.getInt(i)] + 1] = (int) newCodes[i] + 1;
            codes[rows.getInt(i)] = newCodes[i];
        }
        return byteCount;
    }
}
