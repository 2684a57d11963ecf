package io.bullpen.plan.table;

import io.bullpen.data.Hashing;
import io.bullpen.data.StringDictionary;
import io.bullpen.data.Vector;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One immutable version of a reference table, with an index of its primary key. All versions share their storage, so a change
 * costs only its own rows. A <em>row</em> is a number in that storage.
 */
public final class ReferenceVersion implements ReferenceRows {
    public static final int NO_ROW = 0;
    /** This many rows stay in the L1 cache while their columns are gathered. */
    private static final int GATHERED_ROW_COUNT = 256;

    private final ReferenceWriter writer;
    private final RowArrays arrays;
    private final Bounds bounds;
    private final long storageBytes;

    /**
     * Identifies a version within its storage.
     *
     * @param firstRow the first row after the last truncation
     * @param endRow the first row of the next change
     * @param rowCount the number of rows that the version has
     */
    public record Bounds(int firstRow, int endRow, int rowCount) {
        public static final Bounds EMPTY = new Bounds(1, 1, 0);

        /** Returns the number of stored rows and tombstones that neither this nor any later version has. */
        public int countObsoleteRows() {
            return endRow - 1 - rowCount;
        }

        /** Returns the bounds of this version in a storage that was {@linkplain #copyFrom copied from} {@code base}. */
        public Bounds translateAfter(Bounds base) {
            int freedCount = base.countObsoleteRows();
            return new Bounds(firstRow < base.endRow ? 1 : firstRow - freedCount, endRow - freedCount, rowCount);
        }
    }

    ReferenceVersion(ReferenceWriter writer, RowArrays arrays, Bounds bounds, long storageBytes) {
        this.writer = writer;
        this.arrays = arrays;
        this.bounds = bounds;
        this.storageBytes = storageBytes;
    }

    /** Returns a version with the boxed {@code rows}. Of two rows with one key, it has the later. */
    public static ReferenceVersion of(
            ReferenceTable table, Collection<? extends List<? extends @Nullable Object>> rows) {
        ReferenceWriter writer = new ReferenceWriter(table);
        rows.forEach(writer::upsertRow);
        return writer.finishVersion();
    }

    @Override
    public ReferenceVersion getVersion(long timeNanos) {
        return this;
    }

    @Override
    public long findLastChangeNanos(long timeNanos) {
        return Long.MIN_VALUE;
    }

    public Bounds getBounds() {
        return bounds;
    }

    public int getRowCount() {
        return bounds.rowCount();
    }

    /** Returns the memory of the storage when this object was obtained, without the spare capacity of its arrays. */
    public long getStorageBytes() {
        return storageBytes;
    }

    /** Returns an object that two versions share exactly if their row numbers and string codes have one meaning. It retains no rows. */
    public Object getStorageId() {
        return writer.storageId;
    }

    /** Returns the earlier version of this storage that had {@code earlierBounds}. */
    public ReferenceVersion rewindTo(Bounds earlierBounds) {
        return earlierBounds.equals(bounds) ? this : new ReferenceVersion(writer, arrays, earlierBounds, storageBytes);
    }

    /** Returns a writer of the next version. That copies the storage unless this is its latest version. */
    public ReferenceWriter openWriter() {
        return writer.tryReopen(this) ? writer : copyFrom(Bounds.EMPTY);
    }

    /**
     * Returns a writer that continues this version in a new storage. That has only the rows of the earlier version {@code base},
     * followed by all later rows.
     */
    public ReferenceWriter copyFrom(Bounds base) {
        return new ReferenceWriter(arrays, rewindTo(base), bounds);
    }

    /** Returns the row whose primary key has the boxed values {@code key}, or {@link #NO_ROW}. */
    public int findRow(List<?> key) {
        Vector[] keys = new Vector[key.size()];
        for (int index = 0; index < keys.length; index++) {
            keys[index] = new Vector(arrays.layout.types[arrays.layout.keyColumns[index]]);
            keys[index].setDictionary(StringDictionary.createUnindexed(0));
            keys[index].reset(1);
            keys[index].setObject(0, key.get(index));
        }
        int[] matches = new int[1];
        findRows(keys, 1, new long[1], matches);
        return matches[0];
    }

    /** Writes the row that has each of {@code count} keys to {@code matches}, or {@link #NO_ROW}. Overwrites {@code hashes}. */
    public void findRows(Vector[] keys, int count, long[] hashes, int[] matches) {
        Hashing.hashRows(keys, count, hashes);
        // The cache misses of this loop overlap, and those of the next depend on each other.
        for (int i = 0; i < count; i++) {
            matches[i] = (int) arrays.slots[(int) hashes[i] & (arrays.slots.length - 1)];
        }
        for (int i = 0; i < count; i++) {
            int row = matches[i] == NO_ROW ? NO_ROW : arrays.findRow(keys, i, (int) hashes[i], bounds.endRow());
            matches[i] = row < bounds.firstRow() || arrays.isTombstone(row) ? NO_ROW : row;
        }
    }

    /**
     * Returns an index that all readers share while one of them refers to it. Building it may wait for another thread.
     *
     * @param previous the caller's last index of {@code columns}, if any, which spares a lagging reader a complete build
     */
    public SecondaryIndex getIndex(SecondaryIndex.Columns columns, @Nullable SecondaryIndex previous) {
        return writer.indexCaches
                .computeIfAbsent(columns, _ -> new SecondaryIndex.Cache())
                .getIndex(this, columns, previous);
    }

    RowArrays getArrays() {
        return arrays;
    }

    /** Returns true if {@code row} belongs to this version. Any index over the storage serves all versions through this test. */
    public boolean containsRow(int row) {
        if (row < bounds.firstRow() || row >= bounds.endRow() || arrays.isTombstone(row)) {
            return false;
        }
        int next = arrays.getLink(row, RowArrays.NEXT);
        return next == NO_ROW || next >= bounds.endRow();
    }

    /** Returns the boxed rows, in the order of their last changes. Each is decoded when it is needed. */
    public Stream<List<@Nullable Object>> streamRows() {
        return IntStream.range(bounds.firstRow(), bounds.endRow())
                .filter(this::containsRow)
                .mapToObj(this::getRow);
    }

    public List<@Nullable Object> getRow(int row) {
        List<@Nullable Object> values = new ArrayList<>(arrays.layout.types.length);
        for (int column = 0; column < arrays.layout.types.length; column++) {
            values.add(arrays.getValue(row, column));
        }
        return values;
    }

    /** Returns a view of the stored rows and tombstones from {@code startRow} to {@code endRow}, as the texts of literals. */
    public List<List<@Nullable String>> listTexts(int startRow, int endRow) {
        return new AbstractList<>() {
            @Override
            public List<@Nullable String> get(int index) {
                return ReferenceTable.formatRow(getRow(startRow + index));
            }

            @Override
            public int size() {
                return endRow - startRow;
            }
        };
    }

    /**
     * Replaces the contents of {@code target} with {@code column} of the first {@code count} of {@code rows}. A string is a code
     * for {@link #internString}, and {@link #NO_ROW} has zeros.
     */
    public void gatherColumn(int column, int[] rows, int count, Vector target) {
        gatherColumns(new int[] {column}, rows, count, new Vector[] {target});
    }

    /** Is {@link #gatherColumn} for several columns, and loads each row into the cache once. */
    public void gatherColumns(int[] columns, int[] rows, int count, Vector[] targets) {
        for (Vector target : targets) {
            target.reset(count);
        }
        for (int start = 0; start < count; start += GATHERED_ROW_COUNT) {
            for (int i = 0; i < columns.length; i++) {
                arrays.gatherColumn(columns[i], rows, start, Math.min(count, start + GATHERED_ROW_COUNT), targets[i]);
            }
        }
    }

    /** Returns the code in {@code target} of the string that has {@code code} in {@code column}. */
    public int internString(int column, int code, StringDictionary target) {
        return target.intern(
                arrays.stringBytes[column], arrays.stringOffsets[column][code], arrays.getStringLength(column, code));
    }

    /** Returns the code in {@code strings} of the value that the stored {@code row} has in {@code column}, or -1. */
    public int findString(int column, int row, StringDictionary strings) {
        int code = (int) arrays.getWord(row, column);
        return strings.findCode(
                arrays.stringBytes[column], arrays.stringOffsets[column][code], arrays.getStringLength(column, code));
    }
}
