package io.bullpen.runtime.tile;

import static io.bullpen.runtime.MaskKernels.LONGS;

import io.bullpen.data.SqlType;
import io.bullpen.data.TypeKind;
import io.bullpen.data.Vector;
import io.bullpen.runtime.BufferPool;
import io.bullpen.runtime.MaskKernels;
import io.bullpen.runtime.RowMask;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorOperators;
import org.jspecify.annotations.Nullable;

/**
 * A numeric column as the sum of a few columns of small integers, each times a power of two. No sum of the rows of one limb
 * overflows or is rounded, so one integer loop computes exact sums of integers, 128-bit decimals and doubles.
 */
public final class Limbs {
    private static final int ROW_BITS = Integer.SIZE - Integer.numberOfLeadingZeros(Vector.BATCH_CAPACITY - 1);

    /** The limb at index i of an exact type has the exponent i times this. */
    private static final int INTEGER_BITS = 62 - ROW_BITS;

    /** The sum of a limb of doubles converts to a double exactly. */
    private static final int DOUBLE_BITS = 52 - ROW_BITS;

    /** The sum of a batch of such integers fits an int. */
    private static final int SMALL_BITS = Integer.SIZE - 1 - ROW_BITS;

    private static final int MAX_COUNT = 4;

    /** Within this range, no limb of doubles overflows or is subnormal. */
    private static final int MAX_EXPONENT = 800;

    private final List<Supplier<Vector>> buffers;
    private final long[][] words = new long[MAX_COUNT][];
    private final int[] exponents = new int[MAX_COUNT];
    private int count;
    private int paddedRowCount;
    private int @Nullable [] smallWords;

    Limbs(BufferPool.Borrower borrower) {
        buffers = Stream.generate(() -> borrower.bindVector(SqlType.BIGINT))
                .limit(MAX_COUNT)
                .toList();
    }

    /** Returns 0 if the magnitudes of doubles are too far apart. Limbs have arbitrary words in the rows that are not present. */
    public int getCount() {
        return count;
    }

    public long[] getWords(int limb) {
        return words[limb];
    }

    /** Returns the only limb as ints if no sum of it exceeds one, and otherwise null. */
    public int @Nullable [] getSmallWords() {
        return smallWords;
    }

    public int getExponent(int limb) {
        return exponents[limb];
    }

    void splitColumn(TileColumn column, int rowCount) {
        Vector values = column.read();
        paddedRowCount = RowMask.countWords(rowCount) * Long.SIZE;
        count = 0;
        smallWords = null;
        if (values.getType().kind() == TypeKind.DOUBLE) {
            splitDoubles(column);
        } else if (values.isWide()) {
            splitIntegers(values.getWords(), values.getHighBits(), rowCount);
        } else if (column.readMagnitudeBits() <= INTEGER_BITS) {
            words[0] = column.readOrderedWords();
            exponents[count++] = 0;
            smallWords = column.readMagnitudeBits() <= SMALL_BITS ? column.readNarrowWords() : null;
        } else {
            splitIntegers(values.getWords(), null, rowCount);
        }
    }

    private long[] addLimb(int exponent) {
        Vector buffer = buffers.get(count).get();
        buffer.reset(paddedRowCount);
        words[count] = buffer.getWords();
        exponents[count++] = exponent;
        return buffer.getWords();
    }

    private void splitIntegers(long[] lowWords, long @Nullable [] highBits, int rowCount) {
        long[] low = addLimb(0);
        long[] middle = addLimb(INTEGER_BITS);
        for (int row = 0; row < rowCount; row++) {
            low[row] = lowWords[row] & ((1L << INTEGER_BITS) - 1);
            middle[row] = lowWords[row] >> INTEGER_BITS;
        }
        if (highBits == null) {
            return;
        }
        long upperBits = 0;
        for (int row = 0; row < rowCount; row++) {
            middle[row] ^= highBits[row] << (Long.SIZE - INTEGER_BITS);
            upperBits |= highBits[row] ^ (highBits[row] >> 63);
        }
        if (upperBits >>> (2 * INTEGER_BITS - Long.SIZE) != 0) {
            long[] high = addLimb(2 * INTEGER_BITS);
            for (int row = 0; row < rowCount; row++) {
                middle[row] &= (1L << INTEGER_BITS) - 1;
                high[row] = (highBits[row] ^ (lowWords[row] >> 63)) >> (2 * INTEGER_BITS - Long.SIZE);
            }
        }
    }

    private void splitDoubles(TileColumn column) {
        long[] values = MaskKernels.padWords(column.read().getWords(), paddedRowCount);
        RowMask presentRows = column.readPresentRows();
        int exponent = 1 + Math.max(findLargestExponent(values, presentRows), -MAX_EXPONENT);
        if (exponent > MAX_EXPONENT) {
            return;
        }
        // The remainders are in the last buffer, where the last limb replaces them.
        Vector remainders = buffers.getLast().get();
        remainders.fillRows(paddedRowCount, 0);
        long[] bits = remainders.getWords();
        MaskKernels.blendWords(presentRows, values, -1, bits, bits);
        while (count < MAX_COUNT) {
            exponent -= DOUBLE_BITS;
            if (extractLimb(bits, Math.scalb(1.5, exponent + 52), addLimb(exponent))) {
                return;
            }
        }
        count = 0;
    }

    /** As unsigned numbers, the bits of negative doubles ascend with their magnitudes, and follow those of the positive ones. */
    private static int findLargestExponent(long[] values, RowMask rows) {
        int[] wordIndexes = RowMask.listAllRows();
        long last =
                MaskKernels.findExtreme(values, Long.MIN_VALUE, wordIndexes, rows.getWords(), 0, rows.getWordCount());
        long positive = last >= 0
                ? last
                : MaskKernels.findExtreme(values, 0, wordIndexes, rows.getWords(), 0, rows.getWordCount());
        return Math.max(
                Math.getExponent(Double.longBitsToDouble(last)), Math.getExponent(Double.longBitsToDouble(positive)));
    }

    /**
     * Adding {@code bias} rounds a value to a multiple of the limb's unit, and leaves that multiple in the low bits. Returns true if
     * nothing remains.
     */
    private boolean extractLimb(long[] remainders, double bias, long[] limb) {
        LongVector remainingBits = LongVector.zero(LONGS);
        for (int row = 0; row < paddedRowCount; row += LONGS.length()) {
            DoubleVector values = LongVector.fromArray(LONGS, remainders, row).viewAsFloatingLanes();
            DoubleVector biased = values.add(bias);
            LongVector remainder = values.sub(biased.sub(bias)).viewAsIntegralLanes();
            remainder.intoArray(remainders, row);
            biased.viewAsIntegralLanes().sub(Double.doubleToRawLongBits(bias)).intoArray(limb, row);
            remainingBits = remainingBits.or(remainder);
        }
        return remainingBits.reduceLanes(VectorOperators.OR) << 1 == 0;
    }
}
