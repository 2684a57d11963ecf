package io.bullpen.formats;

import io.bullpen.data.TypeKind;
import io.bullpen.data.Vector;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Stores the values of one source column in the rows of the current {@link RowDecoder#decodeRows}. */
abstract sealed class FieldReader permits AvroFieldReader, JsonFieldReader {
    final ColumnDomain domain;
    Vector target;
    long[] words = {};

    private final @Nullable PendingStrings strings;
    private int firstRow;

    FieldReader(ColumnDomain domain) {
        this.domain = domain;
        target = new Vector(domain.column.type());
        strings = domain.kind == TypeKind.VARCHAR ? new PendingStrings() : null;
    }

    /** Starts {@code rowCount} rows, none of which is NULL until it is marked. */
    final void beginRows(Vector column, int newFirstRow, int rowCount) {
        target = column;
        words = column.getWords();
        firstRow = newFirstRow;
        if (column.hasMarks()) {
            Arrays.fill(column.useMarks(), firstRow, firstRow + rowCount, Vector.PRESENT);
        }
    }

    /** Validates the UTF-8 text in {@code [start, end)}. It becomes the value of {@code row} in {@link #finishRows}. */
    final void storeString(byte[] source, int start, int end, int row) throws InvalidRecordException {
        Objects.requireNonNull(strings).setString(row - firstRow, source, start, end);
    }

    final void finishRows(int rowCount) {
        if (strings != null) {
            strings.writeCodes(target, firstRow, rowCount);
        }
    }
}
