package io.bullpen.exchange;

import io.bullpen.data.SqlType;
import io.bullpen.data.StringDictionary;
import io.bullpen.data.Vector;

/** Gives the strings of a column codes that receivers on other threads can read: those of the task's dictionary while it has one. */
final class StringSender {

    /** The bytes of such short strings are not worth a cache miss per row to count. */
    private static final int MAX_ESTIMATED_LENGTH = 32;

    private final ColumnStrings column;
    private final Vector sharedCodes = new Vector(SqlType.VARCHAR);
    private final CodeMap codeMap = new CodeMap();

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
        return codeMap.getRetainedBytes() + sharedCodes.getArrayBytes();
    }

    /** The codes of the result are valid until the next call. */
    PreparedRows prepareRows(Vector rows, int rowCount, boolean sharesStrings) {
        StringDictionary dictionary = rows.getDictionary();
        SharedDictionary shared = sharesStrings ? column.acquireDictionary(rowCount) : null;
        codeMap.useDictionaries(dictionary, shared);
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
        long byteCount = codeMap.mapCodes(dictionary, sourceCodes, rowCount, codes);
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
}
