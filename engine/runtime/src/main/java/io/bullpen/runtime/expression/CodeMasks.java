package io.bullpen.runtime.expression;

import io.bullpen.data.Vector;
import io.bullpen.runtime.MaskKernels;
import io.bullpen.runtime.RowMask;

/** The rows of each code of a batch whose dictionary has at most 64 strings. A predicate is then a union of masks. */
final class CodeMasks {
    private final byte[] codes = new byte[Vector.BATCH_CAPACITY];
    private final RowMask[] masks = new RowMask[Long.SIZE];
    private final RowMask union = new RowMask();
    private long[] presentRows = {};
    private long computedCodes;
    private int rowCount;

    /** Starts a batch, in which only the {@code words} of {@code present} rows are codes. */
    void loadCodes(long[] words, RowMask present, int count) {
        byte[] bytes = codes;
        for (int row = 0; row < count; row++) {
            bytes[row] = (byte) words[row];
        }
        presentRows = present.getWords();
        computedCodes = 0;
        rowCount = count;
    }

    /** Returns the rows that have one of the bits of {@code codeSet} as their code, in an array that the next call may reuse. */
    long[] selectRows(long codeSet) {
        if (Long.bitCount(codeSet) == 1) {
            return readMask(Long.numberOfTrailingZeros(codeSet)).getWords();
        }
        union.selectAll(rowCount);
        union.clear();
        for (long remaining = codeSet; remaining != 0; remaining &= remaining - 1) {
            union.uniteWith(readMask(Long.numberOfTrailingZeros(remaining)).getWords());
        }
        return union.getWords();
    }

    private RowMask readMask(int code) {
        if (masks[code] == null) {
            masks[code] = new RowMask();
        }
        RowMask mask = masks[code];
        if ((computedCodes >>> code & 1) == 0) {
            computedCodes |= 1L << code;
            mask.copyFrom(presentRows, rowCount);
            MaskKernels.keepEqualBytes(codes, (byte) code, mask);
        }
        return mask;
    }
}
