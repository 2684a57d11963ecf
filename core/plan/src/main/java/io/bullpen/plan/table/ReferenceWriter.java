package io.bullpen.plan.table;

import io.bullpen.data.Hashing;
import io.bullpen.data.StringDictionary;
import io.bullpen.data.TypeKind;
import io.bullpen.data.Vector;
import io.bullpen.plan.table.ReferenceVersion.Bounds;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** Appends changes to the storage of a reference table. One thread uses it, from its opening to {@link #finishVersion}. */
public final class ReferenceWriter {
    private static final int KEY_BYTES = 2 * Long.BYTES;
    private static final int UNINDEXED_STRING_BYTES = Integer.BYTES;
    private static final int INDEXED_STRING_BYTES = 20;
    private static final int MAX_SCRATCH_BYTES = 1 << 16;

    final Object storageId = new Object();
    final Map<SecondaryIndex.Columns, SecondaryIndex.Cache> indexCaches = new ConcurrentHashMap<>();

    private final RowLayout layout;
    private final RowArrays arrays;
    private final @Nullable StringDictionary[] dictionaries;
    private final int rowBytes;

    /** The version that may reopen this writer, or null while it is open. */
    private final AtomicReference<@Nullable ReferenceVersion> latestVersion = new AtomicReference<>();

    // These three hold the row that is being appended.
    private final Vector[] values;
    private final Vector[] keys;
    private final long[] hashes = new long[1];

    private int firstRow = 1;
    private int endRow = 1;
    private int rowCount;
    private int keyCount;
    private long usedBytes;

    /** Opens an empty table. */
    public ReferenceWriter(ReferenceTable table) {
        this(new RowArrays(new RowLayout(table), 0, 0));
    }

    /** See {@link ReferenceVersion#copyFrom}. */
    ReferenceWriter(RowArrays source, ReferenceVersion base, Bounds end) {
        this(new RowArrays(source.layout, countCopiedRows(base.getBounds(), end) / 8 * 9 + 8, end.rowCount()));
        int[] newRows = new int[end.endRow()];
        int[][] newCodes = new int[layout.types.length][];
        Arrays.setAll(newCodes, column -> new int[source.stringOffsets[column].length]);
        for (int row = base.getBounds().firstRow(); row < end.endRow(); row++) {
            if (row >= base.getBounds().endRow() || base.containsRow(row)) {
                newRows[row] = copyRow(source, row, newCodes);
                arrays.linkRow(newRows[row], newRows[source.getLink(row, RowArrays.PREVIOUS)]);
            }
        }
        for (int index = 0; index < source.slots.length; index++) {
            long slot = source.readSlot(index);
            int row = newRows[source.findRowBefore((int) slot, end.endRow())];
            if (row != 0) {
                addKey(RowArrays.getHash(slot), row);
            }
        }
        firstRow = end.translateAfter(base.getBounds()).firstRow();
        rowCount = end.rowCount();
    }

    private ReferenceWriter(RowArrays arrays) {
        this.arrays = arrays;
        layout = arrays.layout;
        rowBytes = Integer.BYTES * (Arrays.stream(layout.strides).sum() + RowArrays.LINK_COUNT);
        values = Arrays.stream(layout.types).map(Vector::new).toArray(Vector[]::new);
        keys = Arrays.stream(layout.keyColumns)
                .mapToObj(column -> values[column])
                .toArray(Vector[]::new);
        dictionaries = new StringDictionary[values.length];
        for (int column = 0; column < values.length; column++) {
            if (layout.types[column].kind() == TypeKind.VARCHAR) {
                boolean isWholeKey = keys.length == 1 && layout.keyColumns[0] == column;
                dictionaries[column] = isWholeKey ? StringDictionary.createUnindexed(0) : new StringDictionary();
                values[column].setDictionary(StringDictionary.createUnindexed(0));
                // Code 0 is that of NULLs and of row 0.
                addString(column, new byte[0], 0, 0);
            }
        }
        usedBytes = 0;
    }

    /** Returns the bounds that the version has so far. */
    public Bounds getBounds() {
        return new Bounds(firstRow, endRow, rowCount);
    }

    /** Returns the memory of all stored rows, without the spare capacity of the arrays. */
    public long getUsedBytes() {
        return usedBytes;
    }

    /** Returns true if this writer appends to the storage of {@code version}, and not to a copy. */
    public boolean continuesStorage(ReferenceVersion version) {
        return storageId.equals(version.getStorageId());
    }

    public void deleteAllRows() {
        firstRow = endRow;
        rowCount = 0;
    }

    /** Deletes the row that has the primary key of the boxed {@code row}, and returns true if there was one. */
    public boolean deleteRow(List<? extends @Nullable Object> row) {
        boolean existed = appendRow(row, /* isTombstone= */ true);
        rowCount -= existed ? 1 : 0;
        return existed;
    }

    /** Adds the boxed {@code row}, and returns true if it replaces a row with its primary key. */
    public boolean upsertRow(List<? extends @Nullable Object> row) {
        boolean existed = appendRow(row, /* isTombstone= */ false);
        rowCount += existed ? 0 : 1;
        return existed;
    }

    /** Returns true if the version so far has a row with the primary key of the boxed {@code row}. */
    public boolean containsKey(List<? extends @Nullable Object> row) {
        return isCurrent(findNewestRow(row));
    }

    /** Closes this writer. The result may be passed to other threads. */
    public ReferenceVersion finishVersion() {
        ReferenceVersion version = new ReferenceVersion(this, arrays.copyReferences(), getBounds(), usedBytes);
        latestVersion.set(version);
        return version;
    }

    boolean tryReopen(ReferenceVersion version) {
        return latestVersion.compareAndSet(version, null);
    }

    private static int countCopiedRows(Bounds base, Bounds end) {
        return base.rowCount() + end.endRow() - base.endRow();
    }

    private boolean isCurrent(int row) {
        return row >= firstRow && !arrays.isTombstone(row);
    }

    /** Leaves {@code row} in {@link #values}. */
    private int findNewestRow(List<? extends @Nullable Object> row) {
        for (int column = 0; column < values.length; column++) {
            if (dictionaries[column] != null && values[column].getDictionary().exceeds(MAX_SCRATCH_BYTES)) {
                values[column].setDictionary(StringDictionary.createUnindexed(0));
            }
            values[column].reset(1);
            values[column].setObject(0, row.get(column));
        }
        Hashing.hashRows(keys, 1, hashes);
        return arrays.findRow(keys, 0, (int) hashes[0], endRow);
    }

    private boolean appendRow(List<? extends @Nullable Object> boxed, boolean isTombstone) {
        int previous = findNewestRow(boxed);
        int row = allocateRow(isTombstone);
        for (int column = 0; column < values.length; column++) {
            Vector value = values[column];
            long word = value.getWords()[0];
            if (value.getMark(0) != Vector.PRESENT) {
                arrays.setNull(row, column);
            } else if (dictionaries[column] == null) {
                arrays.setWords(row, column, value.getHighWord(0), word);
            } else if (previous != 0 && layout.groups[column] == RowLayout.KEY_GROUP) {
                arrays.setWords(row, column, 0, arrays.getWord(previous, column));
            } else {
                StringDictionary strings = value.getDictionary();
                int code = addString(
                        column, strings.getBytes(), strings.getOffset((int) word), strings.getLength((int) word));
                arrays.setWords(row, column, 0, code);
            }
        }
        arrays.linkRow(row, previous);
        if (previous == 0) {
            addKey((int) hashes[0], row);
        } else {
            arrays.putSlot((int) hashes[0], previous, row);
        }
        return isCurrent(previous);
    }

    /** {@code newCodes} has, by column and code of {@code source}, the code in this storage, or 0 if the string is not yet there. */
    private int copyRow(RowArrays source, int sourceRow, int[][] newCodes) {
        int row = allocateRow(source.isTombstone(sourceRow));
        for (int column = 0; column < values.length; column++) {
            long word = source.getWord(sourceRow, column);
            if (source.isNull(sourceRow, column)) {
                arrays.setNull(row, column);
            } else if (dictionaries[column] == null) {
                arrays.setWords(row, column, source.getHighWord(sourceRow, column), word);
            } else {
                int code = (int) word;
                if (newCodes[column][code] == 0) {
                    newCodes[column][code] = addString(
                            column,
                            source.stringBytes[column],
                            source.stringOffsets[column][code],
                            source.getStringLength(column, code));
                }
                arrays.setWords(row, column, 0, newCodes[column][code]);
            }
        }
        return row;
    }

    private int allocateRow(boolean isTombstone) {
        if (endRow == arrays.getCapacity()) {
            arrays.setCapacity(endRow + endRow / 2);
        }
        if (isTombstone) {
            RowArrays.setBit(arrays.tombstoneBits, endRow);
        }
        usedBytes += rowBytes;
        return endRow++;
    }

    private void addKey(int hash, int row) {
        if (2 * ++keyCount > arrays.slots.length) {
            long[] oldSlots = arrays.slots;
            arrays.slots = new long[2 * oldSlots.length];
            for (long slot : oldSlots) {
                if (slot != 0) {
                    arrays.putSlot(RowArrays.getHash(slot), 0, (int) slot);
                }
            }
        }
        arrays.putSlot(hash, 0, row);
        usedBytes += KEY_BYTES;
    }

    private int addString(int column, byte[] bytes, int offset, int length) {
        StringDictionary strings = Objects.requireNonNull(dictionaries[column]);
        int previousSize = strings.size();
        int code = strings.intern(bytes, offset, length);
        if (code == previousSize) {
            usedBytes += length + (strings.isIndexed() ? INDEXED_STRING_BYTES : UNINDEXED_STRING_BYTES);
            arrays.stringBytes[column] = strings.getBytes();
            arrays.stringOffsets[column] = strings.getOffsets();
        }
        return code;
    }
}
