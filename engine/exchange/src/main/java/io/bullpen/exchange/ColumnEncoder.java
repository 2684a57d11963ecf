package io.bullpen.exchange;

import io.bullpen.data.ByteWriter;
import io.bullpen.data.SqlType;
import io.bullpen.data.TypeKind;
import io.bullpen.data.Vector;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Buffers rows of one column, and writes the part that each task receives.
 *
 * <pre>
 * | flags: byte | a mark per row, if MARKED | new strings, if VARCHAR | words | high words, if WIDE |
 * </pre>
 */
final class ColumnEncoder {
    static final int MARKED = 1;
    static final int WIDE = 2;

    private final Vector buffered;
    private final Vector selected;
    private final @Nullable StringEncoder strings;
    private int bufferedRowCount;

    ColumnEncoder(SqlType type, int taskCount) {
        buffered = new Vector(type);
        selected = new Vector(type);
        strings = type.kind() == TypeKind.VARCHAR ? new StringEncoder(taskCount) : null;
    }

    /** Returns false if {@code batch} has another dictionary than the buffered rows. */
    boolean canAppend(Vector batch) {
        return strings == null || batch.getDictionary().equals(buffered.getDictionary());
    }

    /** Copies a batch to {@code firstRow} onward. Row 0 discards the buffered rows. */
    void bufferRows(int firstRow, Vector batch, int rowCount) {
        if (firstRow == 0) {
            buffered.reset(0);
        }
        bufferedRowCount = firstRow + rowCount;
        buffered.ensureCapacity(bufferedRowCount);
        System.arraycopy(batch.getWords(), 0, buffered.getWords(), firstRow, rowCount);
        if (batch.hasMarks()) {
            System.arraycopy(batch.useMarks(), 0, buffered.useMarks(), firstRow, rowCount);
        }
        if (batch.isWide()) {
            for (int row = 0; row < rowCount; row++) {
                buffered.setWide(firstRow + row, batch.getHighWord(row), batch.getWords()[row]);
            }
        }
        if (strings != null) {
            buffered.setDictionary(batch.getDictionary());
            strings.prefetchCodes(rowCount);
        }
    }

    /** Writes the given ascending {@code rows}, each of which is written once. */
    void writeRows(int task, int[] rows, int rowCount, ByteWriter target) {
        Vector column = buffered;
        if (rowCount < bufferedRowCount) {
            selected.gather(buffered, rows, rowCount);
            column = selected;
        }
        target.writeByte((column.hasMarks() ? MARKED : 0) | (column.isWide() ? WIDE : 0));
        if (column.hasMarks()) {
            target.writeBytes(column.useMarks(), 0, rowCount);
        }
        if (strings != null) {
            strings.encodeStrings(task, column, rowCount, target);
        }
        WordCodec.writeWords(target, column.getWords(), rowCount);
        if (column.isWide()) {
            long[] highWords = new long[rowCount];
            Arrays.setAll(highWords, column::getHighWord);
            WordCodec.writeWords(target, highWords, rowCount);
        }
    }
}
