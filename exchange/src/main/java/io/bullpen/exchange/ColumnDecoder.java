package io.bullpen.exchange;

import io.bullpen.data.ByteReader;
import io.bullpen.data.ByteSlice;
import io.bullpen.data.SqlType;
import io.bullpen.data.TypeKind;
import io.bullpen.data.Vector;
import org.jspecify.annotations.Nullable;

/** Concatenates what the {@link ColumnEncoder}s of all tasks wrote for one column and step. */
final class ColumnDecoder {
    private final Vector rows;
    private final @Nullable StringDecoder strings;

    ColumnDecoder(SqlType type, int taskCount) {
        rows = new Vector(type);
        strings = type.kind() == TypeKind.VARCHAR ? new StringDecoder(taskCount) : null;
    }

    /** Returns the vector that holds the rows of every step. */
    Vector getRows() {
        return rows;
    }

    void startStep() {
        rows.reset(0);
        if (strings != null) {
            rows.setDictionary(strings.startStep());
        }
    }

    void readRows(int task, ByteReader source, int firstRow, int rowCount) {
        int endRow = firstRow + rowCount;
        rows.ensureCapacity(endRow);
        long[] words = rows.getWords();
        int flags = source.readByte();
        if ((flags & ColumnEncoder.MARKED) != 0) {
            ByteSlice marks = source.readBytes(rowCount);
            System.arraycopy(marks.array(), marks.offset(), rows.useMarks(), firstRow, rowCount);
        }
        int[] codes = strings == null ? null : strings.readStrings(task, source);
        WordCodec.readWords(source, words, firstRow, rowCount);
        if (codes != null) {
            for (int row = firstRow; row < endRow; row++) {
                words[row] = codes[(int) words[row]];
            }
        }
        if ((flags & ColumnEncoder.WIDE) != 0) {
            for (int row = firstRow; row < endRow; row++) {
                rows.setWide(row, source.readVarint(), words[row]);
            }
        }
    }
}
