package io.bullpen.plan.table;

import io.bullpen.data.Hashing;
import io.bullpen.data.SqlType;
import io.bullpen.data.TypeKind;
import io.bullpen.data.Vector;
import it.unimi.dsi.fastutil.Arrays;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import org.jspecify.annotations.Nullable;

/**
 * Some rows of a version, in one <em>group</em> per key, and within that in the order of the range column. It also serves later
 * versions of the storage, without the rows that they have replaced.
 */
final class IndexRun {
    /** Stands for NULL in the range column. Every other value is finite. */
    private static final double NULL_VALUE = Double.NEGATIVE_INFINITY;

    private final int[] keyColumns;
    private final int endRow;
    private final int[] rows;

    /** The estimate of the range column for each of {@link #rows}, if there is such a column. */
    private final double @Nullable [] values;

    /** The index of each group in {@link #rows}, followed by the number of rows. */
    private final int[] groupStarts;

    /** An open-addressed table, in which 0 is empty. A slot has the hash of a key, followed by its group plus one. */
    private long[] slots = new long[4];

    /** Indexes those {@code sourceRows} of {@code version} that have no NULL in their key. */
    IndexRun(ReferenceVersion version, SecondaryIndex.Columns columns, IntArrayList sourceRows) {
        RowArrays arrays = version.getArrays();
        keyColumns = columns.keyColumns().stream().mapToInt(Integer::intValue).toArray();
        endRow = version.getBounds().endRow();
        IntArrayList firstRows = new IntArrayList();
        int[] groups = new int[sourceRows.size()];
        for (int i = 0; i < groups.length; i++) {
            groups[i] = assignGroup(arrays, sourceRows.getInt(i), firstRows);
        }

        groupStarts = new int[firstRows.size() + 1];
        for (int group : groups) {
            if (group >= 0) {
                groupStarts[group]++;
            }
        }
        for (int group = 1; group < groupStarts.length; group++) {
            groupStarts[group] += groupStarts[group - 1];
        }
        rows = new int[groupStarts[firstRows.size()]];
        for (int i = groups.length - 1; i >= 0; i--) {
            if (groups[i] >= 0) {
                rows[--groupStarts[groups[i]]] = sourceRows.getInt(i);
            }
        }
        values = columns.rangeColumn() == SecondaryIndex.Columns.NO_RANGE
                ? null
                : sortGroups(arrays, columns.rangeColumn());
    }

    static int hashKey(Vector[] keys, int row) {
        long hash = 0;
        for (Vector key : keys) {
            long word = key.getWords()[row];
            hash = Hashing.mixWord(hash
                    + (key.getType().kind() == TypeKind.VARCHAR
                            ? key.getDictionary().getHash((int) word)
                            : word));
        }
        return (int) hash;
    }

    int getRowCount() {
        return rows.length;
    }

    /** Returns the group that has the key in {@code probeRow} of {@code keys}, or -1. */
    int findGroup(RowArrays arrays, Vector[] keys, int probeRow, int hash) {
        int mask = slots.length - 1;
        for (int index = hash & mask; slots[index] != 0; index = (index + 1) & mask) {
            int group = (int) slots[index] - 1;
            if (RowArrays.getHash(slots[index]) == hash
                    && arrays.hasValues(rows[groupStarts[group]], keyColumns, keys, probeRow)) {
                return group;
            }
        }
        return -1;
    }

    /** Adds the rows that {@code version} still has to {@code target}. */
    void collectRows(ReferenceVersion version, IntArrayList target) {
        collectSlice(version, 0, rows.length, Integer.MAX_VALUE, target);
    }

    /** Is {@link #collectRows} for the rows of {@code group} with a value in [low, high], until {@code target} has {@code maxCount}. */
    void collectRange(ReferenceVersion version, int group, double low, double high, int maxCount, IntArrayList target) {
        int start = groupStarts[group];
        int end = groupStarts[group + 1];
        if (values != null) {
            start = findFirstAbove(values, start, end, Math.nextDown(low));
            end = findFirstAbove(values, start, end, high);
        }
        collectSlice(version, start, end, maxCount, target);
    }

    /** Is {@link #collectRange} for the rows whose range column is NULL. */
    void collectNulls(ReferenceVersion version, int group, int maxCount, IntArrayList target) {
        if (values != null) {
            int start = groupStarts[group];
            collectSlice(
                    version,
                    start,
                    findFirstAbove(values, start, groupStarts[group + 1], NULL_VALUE),
                    maxCount,
                    target);
        }
    }

    private void collectSlice(ReferenceVersion version, int start, int end, int maxCount, IntArrayList target) {
        if (version.getBounds().endRow() == endRow) {
            target.addElements(target.size(), rows, start, Math.min(end - start, maxCount - target.size()));
            return;
        }
        for (int index = start; index < end && target.size() < maxCount; index++) {
            if (version.containsRow(rows[index])) {
                target.add(rows[index]);
            }
        }
    }

    /** Returns the first index in [start, end) whose value exceeds {@code bound}, or {@code end}. */
    private static int findFirstAbove(double[] sorted, int start, int end, double bound) {
        int low = start;
        int high = end;
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (sorted[middle] <= bound) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    /** Returns the group of {@code row}, or -1 if its key has a NULL. {@code firstRows} has a row of each group so far. */
    private int assignGroup(RowArrays arrays, int row, IntArrayList firstRows) {
        long fullHash = 0;
        for (int column : keyColumns) {
            if (arrays.isNull(row, column)) {
                return -1;
            }
            fullHash = Hashing.mixWord(fullHash + arrays.hashValue(row, column));
        }
        int hash = (int) fullHash;
        int mask = slots.length - 1;
        int index = hash & mask;
        for (; slots[index] != 0; index = (index + 1) & mask) {
            int group = (int) slots[index] - 1;
            if (RowArrays.getHash(slots[index]) == hash
                    && arrays.haveEqualValues(row, firstRows.getInt(group), keyColumns)) {
                return group;
            }
        }
        firstRows.add(row);
        slots[index] = ((long) hash << Integer.SIZE) | firstRows.size();
        if (firstRows.size() > slots.length / 2) {
            growSlots();
        }
        return firstRows.size() - 1;
    }

    private void growSlots() {
        long[] oldSlots = slots;
        slots = new long[2 * oldSlots.length];
        int mask = slots.length - 1;
        for (long slot : oldSlots) {
            if (slot != 0) {
                int index = RowArrays.getHash(slot) & mask;
                while (slots[index] != 0) {
                    index = (index + 1) & mask;
                }
                slots[index] = slot;
            }
        }
    }

    private double[] sortGroups(RowArrays arrays, int column) {
        SqlType type = arrays.layout.types[column];
        double[] estimates = new double[rows.length];
        for (int i = 0; i < rows.length; i++) {
            estimates[i] = arrays.isNull(rows[i], column)
                    ? NULL_VALUE
                    : SecondaryIndex.estimateValue(
                            type, arrays.getHighWord(rows[i], column), arrays.getWord(rows[i], column));
        }
        for (int group = 0; group + 1 < groupStarts.length; group++) {
            Arrays.quickSort(
                    groupStarts[group],
                    groupStarts[group + 1],
                    (first, second) -> Double.compare(estimates[first], estimates[second]),
                    (first, second) -> swapEntries(estimates, first, second));
        }
        return estimates;
    }

    private void swapEntries(double[] estimates, int first, int second) {
        double estimate = estimates[first];
        estimates[first] = estimates[second];
        estimates[second] = estimate;
        int row = rows[first];
        rows[first] = rows[second];
        rows[second] = row;
    }
}
