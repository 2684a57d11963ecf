package io.bullpen.runtime.keyed;

import io.bullpen.data.ByteReader;
import io.bullpen.data.ByteWriter;
import io.bullpen.data.TypeKind;
import io.bullpen.data.Vector;
import io.bullpen.data.VectorRows;
import io.bullpen.plan.expression.ColumnReference;
import io.bullpen.plan.expression.Expression;
import io.bullpen.runtime.StatefulOperator;
import io.bullpen.runtime.state.KeyTable;
import io.bullpen.runtime.state.NamedSections;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/**
 * Rows that each belong to a key, in columns that own their strings.
 *
 * <pre>
 * block: | row count: varint | the key of each row, as by KeyTable | a named section per column, as by VectorCodec |
 * </pre>
 */
final class RowTable {
    /** Strings of this size weigh as much as a row. */
    private static final int STRING_BYTES_PER_ROW = 64;

    private final List<ColumnReference> columns;
    private final KeyTable keys;
    private final Vector[] vectors;
    private IntArrayList keyIds = new IntArrayList();
    private BitSet changedRows = new BitSet();

    /**
     * The rows of a block that a task has restored.
     *
     * @param blockRows their indexes among the {@code writtenCount} rows of the block
     * @param sections the columns, and any sections that the writer appended to the block
     */
    record RestoredBlock(int writtenCount, int[] blockRows, NamedSections sections) {}

    RowTable(List<Expression> keyExpressions, List<ColumnReference> columns) {
        this.columns = columns;
        keys = new KeyTable(keyExpressions.stream().map(Expression::type).toList());
        vectors = columns.stream().map(column -> new Vector(column.type())).toArray(Vector[]::new);
    }

    int size() {
        return keyIds.size();
    }

    KeyTable getKeys() {
        return keys;
    }

    int getKeyId(int row) {
        return keyIds.getInt(row);
    }

    /** Returns a column, which is valid until {@link #retainRows}. */
    Vector getVector(int columnIndex) {
        return vectors[columnIndex];
    }

    long getWord(int columnIndex, int row) {
        return vectors[columnIndex].getWords()[row];
    }

    void setWord(int columnIndex, int row, long word) {
        vectors[columnIndex].getWords()[row] = word;
        changedRows.set(row);
    }

    /** Returns the index of a new row, whose values are unspecified. */
    int addRow(int keyId) {
        keyIds.add(keyId);
        for (Vector vector : vectors) {
            vector.ensureCapacity(size());
        }
        changedRows.set(size() - 1);
        return size() - 1;
    }

    /** Replaces a value in a row that is new or has changed. */
    void copyValue(Vector source, int sourceRow, int columnIndex, int row) {
        vectors[columnIndex].setMark(row, Vector.PRESENT);
        VectorRows.copyRow(source, sourceRow, vectors[columnIndex], row);
    }

    /** Returns the rows that have changed since the previous call. */
    BitSet takeChangedRows() {
        BitSet taken = changedRows;
        changedRows = new BitSet();
        return taken;
    }

    /** Frees all other rows, keys and strings. {@code rows[i]} becomes row i. Their key IDs must not descend. */
    void retainRows(int[] rows) {
        IntArrayList previousKeyIds = keyIds;
        BitSet previousChanges = takeChangedRows();
        IntArrayList retainedKeyIds = new IntArrayList();
        keyIds = new IntArrayList(rows.length);
        for (int row : rows) {
            if (retainedKeyIds.isEmpty() || retainedKeyIds.topInt() != previousKeyIds.getInt(row)) {
                retainedKeyIds.add(previousKeyIds.getInt(row));
            }
            changedRows.set(size(), previousChanges.get(row));
            keyIds.add(retainedKeyIds.size() - 1);
        }
        if (retainedKeyIds.size() < keys.size()) {
            keys.retainKeys(retainedKeyIds.elements(), retainedKeyIds.size());
        }
        for (int index = 0; index < vectors.length; index++) {
            Vector previous = vectors[index];
            vectors[index] = new Vector(previous.getType());
            vectors[index].ensureCapacity(rows.length);
            copyToLastRows(previous, rows, rows.length, index);
        }
    }

    /** Sets one column of the last {@code count} rows, which has no values for them yet. */
    void copyToLastRows(Vector source, int[] sourceRows, int count, int columnIndex) {
        Vector target = vectors[columnIndex];
        int firstRow = size() - count;
        if (source.getType().kind() != TypeKind.VARCHAR) {
            target.append(firstRow, source, sourceRows, count);
            return;
        }
        long[] codes = source.getWords();
        for (int i = 0; i < count; i++) {
            if (i > 0
                    && codes[sourceRows[i]] == codes[sourceRows[i - 1]]
                    && (source.getMark(sourceRows[i]) | source.getMark(sourceRows[i - 1])) == Vector.PRESENT) {
                target.getWords()[firstRow + i] = target.getWords()[firstRow + i - 1];
            } else {
                VectorRows.copyRow(source, sourceRows[i], target, firstRow + i);
            }
        }
    }

    void writeBlock(ByteWriter target, int[] rows) {
        target.writeVarint(rows.length);
        keys.writeKeys(target, Arrays.stream(rows).map(this::getKeyId).toArray(), rows.length);
        for (int index = 0; index < vectors.length; index++) {
            NamedSections.writeColumn(target, columns.get(index).name(), vectors[index], rows, rows.length);
        }
    }

    /**
     * Appends the rows of a block whose keys {@code filter} selects. A column that the block lacks is NULL.
     *
     * @param onlyNewKeys true to omit the keys that already have their one row
     */
    RestoredBlock restoreBlock(ByteReader source, StatefulOperator.KeyFilter filter, boolean onlyNewKeys) {
        int writtenCount = source.readVarintAsInt();
        Vector[] writtenKeys = keys.readKeys(source, writtenCount);
        int[] rows = filter.selectKeys(writtenKeys, writtenCount);
        int[] rowKeyIds = new int[rows.length];
        keys.internKeys(keys.gatherRows(writtenKeys, rows, rows.length), rows.length, rowKeyIds);
        IntArrayList added = new IntArrayList();
        for (int i = 0; i < rows.length; i++) {
            if (!onlyNewKeys || rowKeyIds[i] == size()) {
                addRow(rowKeyIds[i]);
                added.add(rows[i]);
            }
        }
        NamedSections sections = new NamedSections(source);
        for (int index = 0; index < vectors.length; index++) {
            Vector written = sections.readColumn(columns.get(index).name(), vectors[index].getType(), writtenCount);
            copyToLastRows(written, added.elements(), added.size(), index);
        }
        return new RestoredBlock(writtenCount, added.toIntArray(), sections);
    }

    /** Returns a measure of the contents that grows with the rows and with their strings. */
    long computeWeight() {
        return size() + countStringBytes() / STRING_BYTES_PER_ROW;
    }

    long getRetainedBytes() {
        long byteCount = keys.getRetainedBytes() + (long) keyIds.elements().length * Integer.BYTES + countStringBytes();
        for (Vector vector : vectors) {
            byteCount += vector.getArrayBytes();
        }
        return byteCount;
    }

    private long countStringBytes() {
        long byteCount = 0;
        for (Vector vector : vectors) {
            byteCount += vector.getType().kind() == TypeKind.VARCHAR
                    ? vector.getDictionary().getRetainedBytes()
                    : 0;
        }
        return byteCount;
    }
}
