package io.bullpen.exchange;

import io.bullpen.data.ByteReader;
import io.bullpen.data.ByteSlice;
import io.bullpen.data.Prefetcher;
import io.bullpen.data.SqlType;
import io.bullpen.data.TypeKind;
import io.bullpen.data.Vector;
import io.bullpen.exchange.WordCodec.EncodedWords;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Concatenates what the {@link ColumnEncoder}s of all tasks wrote for one column and step. It decodes the words when they
 * are first needed, so that they are still in the cache when they are reordered.
 */
final class ColumnDecoder {
    private final Vector rows;
    private final @Nullable StringDecoder strings;
    private final List<Block> undecodedBlocks = new ArrayList<>();
    private int stepRowCount;

    /** {@code codes} has the dictionary code of each channel code. */
    private static final class Block {
        final int firstRow;
        final int @Nullable [] codes;
        final EncodedWords words;
        final @Nullable EncodedWords highWords;

        Block(int firstRow, int @Nullable [] codes, EncodedWords words, @Nullable EncodedWords highWords) {
            this.firstRow = firstRow;
            this.codes = codes;
            this.words = words;
            this.highWords = highWords;
        }

        void decodeRows(Vector target) {
            long[] targetWords = target.getWords();
            words.decodeWords(targetWords, firstRow);
            for (int row = firstRow; codes != null && row < firstRow + words.count; row++) {
                targetWords[row] = codes[(int) targetWords[row]];
            }
            for (int i = 0; highWords != null && i < words.count; i++) {
                target.setWide(firstRow + i, highWords.getWord(i), targetWords[firstRow + i]);
            }
        }

        boolean tryDecodeOffsets(long origin, int[] target) {
            if (codes == null) {
                return highWords == null && words.tryDecodeOffsets(origin, target, firstRow);
            }
            for (int i = 0; i < words.count; i++) {
                target[firstRow + i] = (int) (codes[(int) words.getWord(i)] - origin);
            }
            return true;
        }
    }

    ColumnDecoder(SqlType type) {
        rows = new Vector(type);
        strings = type.kind() == TypeKind.VARCHAR ? new StringDecoder() : null;
    }

    /** Returns the vector that {@link #decodeRows} fills in every step. */
    Vector getRows() {
        return rows;
    }

    void startStep() {
        rows.reset(0);
        if (strings != null) {
            rows.setDictionary(strings.startStep());
        }
    }

    /** Reads a block, whose bytes must stay unchanged until {@link #finishStep}. */
    void readBlock(int task, ByteReader source, int firstRow, int rowCount) {
        stepRowCount = firstRow + rowCount;
        rows.ensureCapacity(stepRowCount);
        int flags = source.readByte();
        if ((flags & ColumnEncoder.MARKED) != 0) {
            ByteSlice marks = source.readBytes(rowCount);
            System.arraycopy(marks.array(), marks.offset(), rows.useMarks(), firstRow, rowCount);
        }
        int[] codes = strings == null ? null : strings.readStrings(task, source);
        EncodedWords words = WordCodec.readWords(source, rowCount);
        EncodedWords highWords = (flags & ColumnEncoder.WIDE) == 0 ? null : WordCodec.readWords(source, rowCount);
        undecodedBlocks.add(new Block(firstRow, codes, words, highWords));
    }

    /** Returns the step's rows in arrival order. */
    Vector decodeRows() {
        for (Block block : undecodedBlocks) {
            block.decodeRows(rows);
        }
        undecodedBlocks.clear();
        return rows;
    }

    /**
     * Replaces each of {@code batches} with the rows that its element of {@code batchRows} lists. Random access is much faster
     * if the column fits the L2 cache, so words from a narrow range are decoded to {@code scratch}, which has half the size.
     */
    void gatherBatches(List<int[]> batchRows, int[] scratch, List<Vector> batches) {
        long origin = undecodedBlocks.isEmpty() ? 0 : undecodedBlocks.getFirst().words.base;
        boolean narrow = tryDecodeOffsets(origin, scratch);
        if (!narrow) {
            Prefetcher.prefetchTable(decodeRows().getWords(), stepRowCount, stepRowCount);
        }
        for (int index = 0; index < batchRows.size(); index++) {
            int[] selectedRows = batchRows.get(index);
            if (narrow) {
                gatherOffsets(origin, scratch, selectedRows, batches.get(index));
            } else {
                batches.get(index).gather(decodeRows(), selectedRows, selectedRows.length);
            }
        }
    }

    void finishStep() {
        undecodedBlocks.clear();
    }

    private boolean tryDecodeOffsets(long origin, int[] offsets) {
        for (Block block : undecodedBlocks) {
            if (!block.tryDecodeOffsets(origin, offsets)) {
                return false;
            }
        }
        return !undecodedBlocks.isEmpty();
    }

    private void gatherOffsets(long origin, int[] offsets, int[] selectedRows, Vector target) {
        target.reset(selectedRows.length);
        long[] words = target.getWords();
        for (int i = 0; i < selectedRows.length; i++) {
            words[i] = origin + offsets[selectedRows[i]];
        }
        target.appendMarks(0, rows, selectedRows, selectedRows.length);
        if (strings != null) {
            target.setDictionary(rows.getDictionary());
        }
    }
}
