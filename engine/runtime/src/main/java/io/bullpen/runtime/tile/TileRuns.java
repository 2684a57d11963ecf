package io.bullpen.runtime.tile;

import io.bullpen.data.Vector;
import io.bullpen.plan.expression.Expression;
import io.bullpen.runtime.BatchScope;
import io.bullpen.runtime.BoundColumns;
import io.bullpen.runtime.MaskKernels;
import io.bullpen.runtime.RowMask;
import io.bullpen.runtime.Runs;
import io.bullpen.runtime.state.KeyTable;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The runs of a scope's batch, which are the longest ranges of adjacent rows with equal keys, and the IDs of those keys. Each
 * result is computed once per batch for all consumers, and is read-only and valid until the batch ends.
 *
 * <p>It is correct for any batch. In a tile, the runs of the sort key are as long as possible, and so are those of any key that
 * the sort key determines. One key can have several runs, and can continue in the next batch.
 */
public final class TileRuns {
    private final BatchScope scope;
    private final BoundColumns keyColumns;
    private final Supplier<Bounds> bounds;
    private final Supplier<Vector[]> runKeys;

    /** Operators with stored keys and those with partial aggregates take turns, and have different tables. */
    private final Supplier<List<KeyIds>> idsByTable;

    private static final class Bounds {
        final long[] firstRows = new long[RowMask.countWords(Vector.BATCH_CAPACITY)];
        final int[] starts = new int[Vector.BATCH_CAPACITY + 1];
        final RowMask presentRows = new RowMask();
        int count;
    }

    /** The IDs of the current batch in one table. */
    private final class KeyIds {
        final Supplier<int[]> runIds = scope.getBorrower().bindIndexArray();
        final Supplier<int[]> rowIds = scope.getBorrower().bindIndexArray();

        @Nullable
        KeyTable table;

        boolean hasRunIds;
        boolean hasRowIds;
    }

    private TileRuns(BatchScope scope, List<? extends Expression> keys) {
        this.scope = scope;
        keyColumns = new BoundColumns(keys, scope);
        Supplier<Bounds> boundBuffer = scope.getBorrower().bindBuffer(Bounds.class, Bounds::new);
        bounds = scope.cachePerBatch(() -> findBounds(boundBuffer.get()));
        List<Supplier<Vector>> keyBuffers = keys.stream()
                .map(key -> scope.getBorrower().bindVector(key.type()))
                .toList();
        Vector[] gathered = new Vector[keys.size()];
        runKeys = scope.cachePerBatch(() -> gatherRunKeys(keyBuffers, gathered));
        List<KeyIds> reused = new ArrayList<>();
        idsByTable = scope.cachePerBatch(() -> {
            reused.forEach(ids -> ids.table = null);
            return reused;
        });
    }

    /** Returns the one instance of {@code scope} for {@code keys}. Without keys, a batch is one run. */
    public static TileRuns shareIn(BatchScope scope, List<? extends Expression> keys) {
        return scope.share(List.of(TileRuns.class, keys), () -> new TileRuns(scope, keys));
    }

    public int readRunCount() {
        return bounds.get().count;
    }

    /** Returns true if a loop per run is faster than one loop over all rows. See {@link Runs}. */
    public boolean hasLongRuns() {
        return Runs.areLong(readRunCount(), scope.getRowCount());
    }

    /** Returns the first row of each run, followed by the row count. */
    public int[] readStarts() {
        return bounds.get().starts;
    }

    /** Returns the first row of each run, in the layout of {@link RowMask}. */
    public long[] readFirstRows() {
        return bounds.get().firstRows;
    }

    /** Returns the key columns with one row per run. */
    public Vector[] readRunKeys() {
        return runKeys.get();
    }

    /** Returns the ID of each run's key in {@code table}, and adds new keys. */
    public int[] readRunKeyIds(KeyTable table) {
        KeyIds ids = findKeyIds(table);
        if (!ids.hasRunIds) {
            table.internKeys(readRunKeys(), readRunCount(), ids.runIds.get());
            ids.hasRunIds = true;
        }
        return ids.runIds.get();
    }

    /** Is {@link #readRunKeyIds} with one element per row. */
    public int[] readRowKeyIds(KeyTable table) {
        KeyIds ids = findKeyIds(table);
        if (!ids.hasRowIds) {
            // Gathering the keys of very short runs costs more than looking up their further rows.
            if (!ids.hasRunIds && 2 * readRunCount() > scope.getRowCount()) {
                table.internKeys(keyColumns.readVectors(), scope.getRowCount(), ids.rowIds.get());
            } else {
                expandToRows(readRunKeyIds(table), ids.rowIds.get());
            }
            ids.hasRowIds = true;
        }
        return ids.rowIds.get();
    }

    /** Writes the element of each run in {@code runValues} to the elements of its rows in {@code rowValues}. */
    public void expandToRows(int[] runValues, int[] rowValues) {
        Bounds runs = bounds.get();
        if (hasLongRuns()) {
            for (int run = 0; run < runs.count; run++) {
                Arrays.fill(rowValues, runs.starts[run], runs.starts[run + 1], runValues[run]);
            }
            return;
        }
        int rowCount = scope.getRowCount();
        for (int row = 0, run = -1; row < rowCount; row++) {
            run += (int) (runs.firstRows[row >> 6] >>> row) & 1;
            rowValues[row] = runValues[run];
        }
    }

    /** Returns the element of {@code table}, which is a new one at its first use in a batch. */
    private KeyIds findKeyIds(KeyTable table) {
        List<KeyIds> all = idsByTable.get();
        for (int index = 0; ; index++) {
            if (index == all.size()) {
                all.add(new KeyIds());
            }
            KeyIds ids = all.get(index);
            if (ids.table == null) {
                ids.table = table;
                ids.hasRunIds = false;
                ids.hasRowIds = false;
            }
            if (table.equals(ids.table)) {
                return ids;
            }
        }
    }

    private Vector[] gatherRunKeys(List<Supplier<Vector>> buffers, Vector[] gathered) {
        Vector[] columns = keyColumns.readVectors();
        for (int index = 0; index < gathered.length; index++) {
            gathered[index] = buffers.get(index).get();
            gathered[index].gather(columns[index], readStarts(), readRunCount());
        }
        return gathered;
    }

    private Bounds findBounds(Bounds target) {
        int rowCount = scope.getRowCount();
        int wordCount = RowMask.countWords(rowCount);
        Arrays.fill(target.firstRows, 0, wordCount, 0);
        target.firstRows[0] = 1;
        for (Vector column : keyColumns.readVectors()) {
            flagChanges(column, rowCount, target.presentRows, target.firstRows);
        }
        target.firstRows[wordCount - 1] &= -1L >>> -rowCount;
        int count = 0;
        for (int word = 0; word < wordCount; word++) {
            if (target.firstRows[word] != 0) {
                count = MaskKernels.listBits(target.firstRows[word], word * Long.SIZE, target.starts, count);
            }
        }
        target.starts[count] = rowCount;
        target.count = count;
        return target;
    }

    /** Sets the bit of each row whose value differs from that of its predecessor. Rows with the same mark are equal. */
    private static void flagChanges(Vector column, int rowCount, RowMask presentRows, long[] flags) {
        long[] words = MaskKernels.padWords(column.getWords(), rowCount);
        boolean scalar = column.isWide() || column.hasErrors(rowCount);
        presentRows.selectPresent(column, rowCount);
        long[] present = presentRows.getWords();
        for (int index = 0; index < presentRows.getWordCount(); index++) {
            int start = index * Long.SIZE;
            if (scalar || index == 0) {
                flags[index] |= selectValueChanges(column, Math.max(start, 1), Math.min(start + Long.SIZE, rowCount));
            } else {
                long presenceChanges = present[index] ^ ((present[index] << 1) | (present[index - 1] >>> 63));
                flags[index] |= (MaskKernels.selectChanges(words, start) & present[index]) | presenceChanges;
            }
        }
    }

    private static long selectValueChanges(Vector column, int start, int end) {
        long[] words = column.getWords();
        long bits = 0;
        for (int row = start; row < end; row++) {
            byte mark = column.getMark(row);
            long difference = (words[row] ^ words[row - 1]) | (column.getHighWord(row) ^ column.getHighWord(row - 1));
            difference = (mark == Vector.PRESENT ? difference : 0) | (mark ^ column.getMark(row - 1));
            bits |= ((difference | -difference) >>> 63) << row;
        }
        return bits;
    }
}
