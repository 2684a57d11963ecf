package io.bullpen.runtime.expression;

import io.bullpen.data.Vector;
import io.bullpen.runtime.BatchScope;
import io.bullpen.runtime.Runs;
import java.util.Arrays;
import io.bullpen.runtime.RowMask;
import java.util.function.Supplier;
/** Turns a <em>signature</em> of 64 bits per row into a mask per bit. Transposing 64 signatures gives one word of every mask. */
final class SignatureMasks {
private final BatchScope scope;
private final Source source;
private final Supplier<Masks> batchMasks;
private int bitCount;

@FunctionalInterface
interface Source {
/** Writes the signatures of {@code count} rows from {@code firstRow} to the start of {@code signatures}. */
void computeSignatures(int firstRow, int count, long[] signatures);
}

private static final class Masks {
final long[] signatures = new long[Long.SIZE];
final long[][] wordsByBit = new long[Long.SIZE][RowMask.countWords(Vector.BATCH_CAPACITY)];
}


SignatureMasks(BatchScope scope, Source source) {
this.scope = scope;
this.source = source;
Supplier<Masks> buffer = scope.getBorrower().bindBuffer(Masks.class, Masks::new);
batchMasks = scope.cachePerBatch(() -> computeMasks(buffer.get()));
}

/** Returns the filter that keeps the rows whose signatures have the bit at {@code index}. */
RowFilter bindBit(int index) {
bitCount = Math.max(bitCount, index + 1);
return mask -> mask.intersectWith(batchMasks.get().wordsByBit[index]);
}

private Masks computeMasks(Masks masks) {
for (int firstRow = 0; firstRow < scope.getRowCount(); firstRow += Long.SIZE) {
int count = Math.min(Long.SIZE, scope.getRowCount() - firstRow);
source.computeSignatures(firstRow, count, masks.signatures);
Arrays.fill(masks.signatures, count, Long.SIZE, 0);
transposeBits(masks.signatures, bitCount);
for (int index = 0; index < bitCount; index++) {
masks.wordsByBit[index][firstRow / Long.SIZE] = masks.signatures[index];
}
}
return masks;
}

    /**
     * Transposes a 64 by 64 matrix by swapping ever smaller blocks across its diagonal. Only the first
     * {@code bitCount} words of the result are computed.
     */
    static void transposeBits(long[] words, int bitCount) {
        if (Runs.findRunEnd(words, 0, Long.SIZE) == Long.SIZE) {
            long signature = words[0];
            for (int index = 0; index < bitCount; index++) {
                words[index] = -((signature >>> index) & 1);
            }
            return;
        }
        swapBlocks(words, bitCount, 32, 0x0000_0000_FFFF_FFFFL);
        swapBlocks(words, bitCount, 16, 0x0000_FFFF_0000_FFFFL);
        swapBlocks(words, bitCount, 8, 0x00FF_00FF_00FF_00FFL);
        swapBlocks(words, bitCount, 4, 0x0F0F_0F0F_0F0F_0F0FL);
        swapBlocks(words, bitCount, 2, 0x3333_3333_3333_3333L);
        swapBlocks(words, bitCount, 1, 0x5555_5555_5555_5555L);
    }

    private static void swapBlocks(long[] words, int bitCount, int width, long lowBits) {
        for (int start = 0; start < bitCount; start += 2 * width) {
            for (int offset = 0; offset < width; offset++) {
                int index = start + offset;
                long difference = ((words[index] >>> width) ^ words[index + width]) & lowBits;
                words[index] ^= difference << width;
                words[index + width] ^= difference;
            }
        }
    }
}
