package io.bullpen.runtime.join;

import io.bullpen.data.ByteReader;
import io.bullpen.data.ByteWriter;
import io.bullpen.data.SqlType;
import io.bullpen.data.TypeKind;
import io.bullpen.data.Vector;
import io.bullpen.plan.expression.ColumnReference;
import io.bullpen.runtime.state.NamedSections;
import io.bullpen.runtime.state.StringInterner;
import io.bullpen.runtime.state.VectorCodec;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The rows of one input of a join. They are appended to columns, and those of a key form a list in event order. A removed
 * row only leaves its list, and {@link #compactRows} later frees its memory.
 *
 * <p>A snapshot has a section with the row count of each key, as varints, and one per column, as by {@link VectorCodec}.
 */
final class RowStore {
    /** Stands for no row, or no key. */
    static final int NONE = -1;

    private static final int MIN_DICTIONARY_LIMIT_BYTES = 1 << 16;

    private final String name;
    private final List<ColumnReference> columns;
    private final Vector[] vectors;
    private final @Nullable StringInterner[] interners;

    /** The size at which each dictionary is built again from the strings of the remaining rows. */
    private final long[] dictionaryLimits;

    private final Vector scratch = new Vector(SqlType.BIGINT);
    private final IntArrayList listedRows = new IntArrayList();
    private int[] allRows = {};
    private int[] codes = {};
    private int[] nextRows = {};
    private int rowCount;
    private @Nullable RowSummaries summaries;

    // These three are indexed by key ID.
    private int[] firstRows = {};
    private int[] lastRows = {};
    private int[] firstNewRows = {};

    /** The first of {@code columns} is the event time. The names of the sections in a snapshot begin with {@code name}. */
    RowStore(String name, List<ColumnReference> columns) {
        this.name = name;
        this.columns = columns;
        vectors = createVectors();
        interners = new StringInterner[vectors.length];
        dictionaryLimits = new long[vectors.length];
        for (int index = 0; index < vectors.length; index++) {
            vectors[index].ensureCapacity(1);
            interners[index] = columns.get(index).type().kind() == TypeKind.VARCHAR ? new StringInterner() : null;
        }
    }

    /** Keeps {@code rowSummaries} current. It precedes the first row. */
    void attachSummaries(RowSummaries rowSummaries) {
        summaries = rowSummaries;
    }

    List<ColumnReference> getColumns() {
        return columns;
    }

    /** Returns the values of all rows. The vector always has room for row 0. */
    Vector getVector(ColumnReference column) {
        return vectors[columns.indexOf(column)];
    }

    /** Returns the number of rows, including the removed ones. */
    int getRowCount() {
        return rowCount;
    }

    long getTime(int row) {
        return vectors[0].getWords()[row];
    }

    /** Returns true if {@code row} exists and its time is at most {@code timeNanos}. */
    boolean isAtOrBefore(int row, long timeNanos) {
        return row != NONE && getTime(row) <= timeNanos;
    }

    int getFirstRow(int keyId) {
        return firstRows[keyId];
    }

    int getNextRow(int row) {
        return nextRows[row];
    }

    boolean hasRowFrom(int keyId, long timeNanos) {
        return firstRows[keyId] != NONE && getTime(lastRows[keyId]) >= timeNanos;
    }

    /** Returns the first row of the key that has arrived since the previous call. */
    int takeFirstNewRow(int keyId) {
        int row = firstNewRows[keyId];
        firstNewRows[keyId] = NONE;
        return row;
    }

    /** Notes for {@link #takeFirstNewRow} that {@code row} has arrived. */
    void markNewRow(int keyId, int row) {
        if (firstNewRows[keyId] == NONE) {
            firstNewRows[keyId] = row;
        }
    }

    void reserveKeys(int keyCount) {
        int previousLength = firstRows.length;
        if (keyCount > previousLength) {
            firstRows = IntArrays.grow(firstRows, keyCount);
            lastRows = Arrays.copyOf(lastRows, firstRows.length);
            firstNewRows = Arrays.copyOf(firstNewRows, firstRows.length);
            Arrays.fill(firstRows, previousLength, firstRows.length, NONE);
            Arrays.fill(firstNewRows, previousLength, firstRows.length, NONE);
        }
    }

    /** Adds {@code count} rows. One whose element of {@code keyIds} is {@link #NONE} counts as removed. */
    void appendRows(Vector[] source, int[] keyIds, int count) {
        for (int index = 0; index < vectors.length; index++) {
            vectors[index].append(rowCount, source[index], listAllRows(count), count);
            internStrings(index, source[index], rowCount, count);
        }
        nextRows = IntArrays.grow(nextRows, rowCount + count);
        for (int i = 0; i < count; i++) {
            if (keyIds[i] != NONE) {
                linkRow(keyIds[i], rowCount + i);
            }
        }
        if (summaries != null) {
            summaries.appendRows(rowCount, keyIds, count);
        }
        rowCount += count;
    }

    void removeRowsBefore(int keyId, long timeNanos) {
        int row = hasRowFrom(keyId, timeNanos) ? firstRows[keyId] : NONE;
        while (row != NONE && getTime(row) < timeNanos) {
            row = nextRows[row];
        }
        firstRows[keyId] = row;
    }

    /** Removes the rows of the key that precede its last row at or before {@code timeNanos}. */
    void removeSupersededRows(int keyId, long timeNanos) {
        int row = firstRows[keyId];
        if (row != NONE) {
            row = getTime(lastRows[keyId]) <= timeNanos ? lastRows[keyId] : row;
            while (isAtOrBefore(nextRows[row], timeNanos)) {
                row = nextRows[row];
            }
            firstRows[keyId] = row;
        }
    }

    /** Frees the removed rows. {@code keyIds} ascend and include every key with rows, and {@code keyIds[i]} gets the ID i. */
    void compactRows(int[] keyIds) {
        listedRows.clear();
        for (int newId = 0; newId < keyIds.length; newId++) {
            int firstRow = listedRows.size();
            firstRows[newId] = listRows(keyIds[newId], Long.MIN_VALUE) == 0 ? NONE : firstRow;
            lastRows[newId] = listedRows.size() - 1;
        }
        Arrays.fill(firstRows, keyIds.length, firstRows.length, NONE);
        rowCount = listedRows.size();
        System.arraycopy(listAllRows(rowCount + 1), 1, nextRows, 0, rowCount);
        for (int keyId = 0; keyId < keyIds.length; keyId++) {
            if (firstRows[keyId] != NONE) {
                nextRows[lastRows[keyId]] = NONE;
            }
        }
        for (int index = 0; index < vectors.length; index++) {
            compactColumn(index);
        }
        if (summaries != null) {
            summaries.retainRows(listedRows.elements(), rowCount);
        }
    }

    /** Writes the rows of {@code keyIds} from {@code timeNanos} on. */
    void writeRows(ByteWriter target, int[] keyIds, long timeNanos) {
        listedRows.clear();
        NamedSections.writeSection(
                target,
                List.of(name),
                () -> Arrays.stream(keyIds).forEach(keyId -> target.writeVarint(listRows(keyId, timeNanos))));
        for (ColumnReference column : columns) {
            NamedSections.writeColumn(
                    target, name + "." + column.name(), getVector(column), listedRows.elements(), listedRows.size());
        }
    }

    /** Adds what {@link #writeRows} wrote, except for the keys that are {@link #NONE} in {@code keyIds}. A column that it lacks is NULL. */
    void readRows(NamedSections sections, int[] keyIds) {
        ByteReader counts = sections.findSection(List.of(name)).orElseThrow();
        IntArrayList rowKeyIds = new IntArrayList();
        listedRows.clear();
        int writtenCount = 0;
        for (int keyId : keyIds) {
            int count = counts.readVarintAsInt();
            for (int i = 0; keyId != NONE && i < count; i++) {
                listedRows.add(writtenCount + i);
                rowKeyIds.add(keyId);
            }
            writtenCount += count;
        }

        Vector[] selected = createVectors();
        for (int index = 0; index < selected.length; index++) {
            ColumnReference column = columns.get(index);
            Vector written = sections.readColumn(name + "." + column.name(), column.type(), writtenCount);
            selected[index].gather(written, listedRows.elements(), listedRows.size());
        }
        appendRows(selected, rowKeyIds.elements(), rowKeyIds.size());
    }

    long getRetainedBytes() {
        long indexCount = (long) listedRows.elements().length
                + allRows.length
                + codes.length
                + nextRows.length
                + 3L * firstRows.length;
        long byteCount = indexCount * Integer.BYTES + (long) scratch.getWords().length * Long.BYTES;
        for (int index = 0; index < vectors.length; index++) {
            StringInterner interner = interners[index];
            byteCount += vectors[index].getArrayBytes() + (interner == null ? 0 : interner.getRetainedBytes());
        }
        return byteCount;
    }

    private void linkRow(int keyId, int row) {
        long timeNanos = getTime(row);
        int previous = firstRows[keyId] == NONE ? NONE : lastRows[keyId];
        int next = NONE;
        if (previous != NONE && getTime(previous) > timeNanos) {
            // Each task has a copy of the last row of a split key, and the copies are restored in any order.
            previous = NONE;
            for (next = firstRows[keyId]; getTime(next) <= timeNanos; next = nextRows[next]) {
                previous = next;
            }
        } else {
            lastRows[keyId] = row;
        }
        nextRows[row] = next;
        if (previous == NONE) {
            firstRows[keyId] = row;
        } else {
            nextRows[previous] = row;
        }
    }

    /** Appends the key's rows from {@code timeNanos} on to {@code listedRows}, and returns their number. */
    private int listRows(int keyId, long timeNanos) {
        int previousCount = listedRows.size();
        for (int row = firstRows[keyId]; row != NONE; row = nextRows[row]) {
            if (getTime(row) >= timeNanos) {
                listedRows.add(row);
            }
        }
        return listedRows.size() - previousCount;
    }

    private void compactColumn(int index) {
        scratch.gather(vectors[index], listedRows.elements(), rowCount);
        vectors[index].gather(scratch, allRows, rowCount);
        StringInterner interner = interners[index];
        if (interner != null
                && interner.getDictionary().getRetainedBytes() > MIN_DICTIONARY_LIMIT_BYTES + dictionaryLimits[index]) {
            interners[index] = new StringInterner();
            internStrings(index, scratch, 0, rowCount);
            dictionaryLimits[index] = 2 * vectors[index].getDictionary().getRetainedBytes();
        }
    }

    /** Gives the rows from {@code firstRow}, which are copies of {@code source}, the codes of the column's own dictionary. */
    private void internStrings(int index, Vector source, int firstRow, int count) {
        StringInterner interner = interners[index];
        if (interner != null) {
            codes = IntArrays.grow(codes, count, 0);
            interner.internStrings(source, count, codes);
            vectors[index].setDictionary(interner.getDictionary());
            long[] words = vectors[index].getWords();
            for (int i = 0; i < count; i++) {
                words[firstRow + i] = codes[i];
            }
        }
    }

    private int[] listAllRows(int count) {
        if (allRows.length < count) {
            allRows = IntStream.range(0, Math.max(count, 2 * allRows.length)).toArray();
        }
        return allRows;
    }

    private Vector[] createVectors() {
        return columns.stream().map(column -> new Vector(column.type())).toArray(Vector[]::new);
    }
}
