package io.bullpen.runtime.over;

import io.bullpen.data.ByteReader;
import io.bullpen.data.ByteWriter;
import io.bullpen.data.StringDictionary;
import io.bullpen.data.Vector;
import io.bullpen.runtime.state.VectorCodec;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.function.Supplier;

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
    private final StringDictionary dictionary;
    private final Supplier<Vector> chunkBuffer;
    private final Supplier<Vector> selectionBuffer;

    /** Creates a codec for values with the type and the dictionary of {@code prototype}. It borrows from {@code runs}. */
    HistoryCodec(KeyRuns runs, RowHistory history, Vector prototype) {
        this.runs = runs;
        this.history = history;
        dictionary = prototype.getDictionary();
        chunkBuffer = runs.borrower.bindVector(prototype.getType());
        selectionBuffer = runs.borrower.bindVector(prototype.getType());
    }

    void writeRows(ByteWriter target, KeyChanges changes) {
        Vector chunk = borrowChunk();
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
                VectorCodec.writeRows(target, chunk, rowCount);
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
        Vector chunk = borrowChunk();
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
            for (int i = first; i < next; i++) {
                if (changes.isSelected(i)) {
                    runs.addRun(changes.keyIds()[i], changes.countNewRows(i, sizes[i]));
                }
            }
            if (!hasValues) {
                history.stageBlock(null);
            } else {
                history.stageBlock(runs.rowCount == rowCount ? chunk : gatherSelectedRows(changes, sizes, first, next));
            }
            history.appendBlock();
            for (int i = first; i < next; i++) {
                if (changes.isSelected(i) && !(keepsEarlierRows && changes.appendedCounts()[i] == sizes[i])) {
                    history.trimKey(changes.keyIds()[i], sizes[i]);
                }
            }
        }
    }

    private Vector borrowChunk() {
        chunkBuffer.get().setDictionary(dictionary);
        return chunkBuffer.get();
    }

    /** Returns the rows of the selected keys, from the chunk of the keys {@code [first, end)}. */
    private Vector gatherSelectedRows(KeyChanges changes, int[] sizes, int first, int end) {
        IntArrayList rows = new IntArrayList();
        int firstRow = 0;
        for (int i = first; i < end; i++) {
            int endRow = firstRow + changes.countNewRows(i, sizes[i]);
            for (int row = firstRow; changes.isSelected(i) && row < endRow; row++) {
                rows.add(row);
            }
            firstRow = endRow;
        }
        selectionBuffer.get().gather(chunkBuffer.get(), rows.elements(), rows.size());
        return selectionBuffer.get();
    }
}
