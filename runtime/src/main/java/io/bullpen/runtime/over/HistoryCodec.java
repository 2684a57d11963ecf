package io.bullpen.runtime.over;

import io.bullpen.data.ByteReader;
import io.bullpen.data.ByteWriter;
import io.bullpen.data.Vector;
import io.bullpen.runtime.state.VectorCodec;
import it.unimi.dsi.fastutil.ints.IntArrayList;

/**
 * Encodes the rows that were appended to a {@link RowHistory} and are still retained, in chunks of whole keys.
 *
 * <pre>
 * | has values: byte | chunks |
 * chunk: | for each key: retained row count: varint | the keys' new rows, as one vector, if there are values |
 * </pre>
 */
final class HistoryCodec {
    /** A chunk ends with the key that reaches this many rows, so this is part of the format. */
    private static final int CHUNK_ROWS = 4096;

    private final KeyRuns runs;
    private final RowHistory history;
    private final Vector chunk;
    private final Vector selected;
    private final RowIndexes rowIndexes = new RowIndexes();

    /** Creates a codec that overwrites {@code chunk}, which has the type and dictionary of the history's values. */
    HistoryCodec(KeyRuns runs, RowHistory history, Vector chunk) {
        this.runs = runs;
        this.history = history;
        this.chunk = chunk;
        selected = new Vector(chunk.getType());
    }

    void writeRows(ByteWriter target, KeyChanges changes) {
        target.writeByte(history.hasValues() ? 1 : 0);
        int next = 0;
        while (next < changes.size()) {

            int rowCount = 0;
            for (; next < changes.size() && rowCount < CHUNK_ROWS; next++) {
                int keyId = changes.keyIds()[next];
                int size = history.getKeySize(keyId);
                target.writeVarint(size);

                int newRowCount = changes.countNewRows(next, size);
                history.requestValues(keyId, newRowCount, newRowCount);
                rowCount += newRowCount;
            }
            history.loadRequested(chunk);
            if (history.hasValues()) {
                VectorCodec.writeRows(target, chunk, rowIndexes.listRows(0, rowCount), rowCount);
            }
        }
    }

    /** Reads a snapshot or delta, after which each key retains as many rows as it did in the writer. */
    void readRows(ByteReader source, KeyChanges changes) {
        readChunks(source, changes, false);
    }

    /** Reads the snapshot of a writer that saw only later rows. Earlier ones stay, unless it has discarded some. */
    void appendRows(ByteReader source, KeyChanges changes) {
        readChunks(source, changes, true);
    }

    private void readChunks(ByteReader source, KeyChanges changes, boolean keepsEarlierRows) {
        boolean hasValues = source.readByte() != 0;
        int[] sizes = new int[changes.size()];
        int next = 0;
        while (next < changes.size()) {
            int first = next;
            int rowCount = 0;
            for (; next < changes.size() && rowCount < CHUNK_ROWS; next++) {
                sizes[next] = source.readVarintAsInt();
                rowCount += changes.countNewRows(next, sizes[next]);
            }
            if (hasValues) {
                VectorCodec.readRows(source, chunk, rowCount);
            }
            runs.reserveRows(rowCount);
            int[] selectedRows = addRuns(changes, sizes, first, next);
            if (hasValues) {
                selected.gather(chunk, selectedRows, selectedRows.length);
            }
            history.stageBlock(hasValues ? selected : null);
            history.appendBlock();
            for (int i = first; i < next; i++) {
                if (changes.isSelected(i) && !(keepsEarlierRows && changes.appendedCounts()[i] == sizes[i])) {
                    history.trimKey(changes.keyIds()[i], sizes[i]);
                }
            }
        }
    }

    /** Adds a run for each selected key of {@code [first, end)} that has new rows, and returns those rows of the chunk. */
    private int[] addRuns(KeyChanges changes, int[] sizes, int first, int end) {
        IntArrayList selectedRows = new IntArrayList();
        int firstRow = 0;
        for (int i = first; i < end; i++) {
            int length = changes.countNewRows(i, sizes[i]);
            if (changes.isSelected(i) && length > 0) {
                runs.addRun(changes.keyIds()[i], length);
                for (int row = firstRow; row < firstRow + length; row++) {
                    selectedRows.add(row);
                }
            }
            firstRow += length;
        }
        return selectedRows.toIntArray();
    }
}
