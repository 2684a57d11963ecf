package io.bullpen.runtime.over.history;

import io.bullpen.data.ByteReader;
import io.bullpen.data.ByteWriter;
import io.bullpen.data.Vector;
import io.bullpen.runtime.BufferPool;
import io.bullpen.runtime.over.block.KeyRuns;
import io.bullpen.runtime.over.block.ValueArray;
import io.bullpen.runtime.over.block.ValueBounds;
import io.bullpen.runtime.over.key.KeyChanges;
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
public final class HistoryCodec {
    /** A chunk ends with the key that reaches this many rows, so this is part of the format. */
    static final int CHUNK_ROWS = 4096;

    private final ArgumentValues argument;
    private final RowHistory history;
    private final Supplier<Vector> chunkBuffer;
    private final Supplier<Vector> selectionBuffer;
    private final Supplier<ValueArray> valueBuffer;
    private final Supplier<KeyRuns> runBuffer;
    private final Supplier<RingList> ringBuffer;

    /** Creates a codec that borrows its buffers from the keys of {@code argument}. */
    public HistoryCodec(ArgumentValues argument) {
        this.argument = argument;
        history = argument.getHistory();
        chunkBuffer = argument.bindVector(argument.getType());
        selectionBuffer = argument.bindVector(argument.getType());
        BufferPool.Borrower borrower = argument.getKeys().getBorrower();
        valueBuffer = borrower.bindBuffer(ValueArray.class, ValueArray::new);
        runBuffer = borrower.bindBuffer(KeyRuns.class, KeyRuns::new);
        ringBuffer = borrower.bindBuffer(RingList.class, RingList::new);
    }

    public void writeRows(ByteWriter target, KeyChanges changes) {
        writeRows(target, changes, /* omitsSealedRows= */ false);
    }

    /** If {@code omitsSealedRows}, it writes as if only the rings were retained, and {@link StoredChunks} has the others. */
    public void writeRows(ByteWriter target, KeyChanges changes, boolean omitsSealedRows) {
        target.writeByte(argument.hasValues() ? 1 : 0);
        int next = 0;
        while (next < changes.size()) {
            next = writeChunk(target, changes, next, omitsSealedRows);
        }
    }

    /** Reads a snapshot or delta, after which each key retains as many rows as it did in the writer. */
    public void readRows(ByteReader source, KeyChanges changes) {
        readChunks(source, changes, false);
    }

    /** Returns a decoder of a snapshot or delta that leaves the history unchanged. */
    public StoredRows openRows(ByteReader source, KeyChanges changes) {
        return new StoredRows(source, changes, chunkBuffer.get());
    }

    /** Reads the snapshot of a writer that saw only later rows. Earlier ones stay, unless it has discarded some. */
    public void appendRows(ByteReader source, KeyChanges changes) {
        readChunks(source, changes, true);
    }

    /** Writes the chunk that starts at the index {@code first} of {@code changes}, and returns the index after it. */
    private int writeChunk(ByteWriter target, KeyChanges changes, int first, boolean omitsSealedRows) {
        KeyRuns runs = runBuffer.get();
        runs.reset(CHUNK_ROWS);
        int next = first;
        for (; next < changes.size() && runs.getRowCount() < CHUNK_ROWS; next++) {
            int keyId = changes.keyIds()[next];
            int size = omitsSealedRows ? history.countUnsealedRows(keyId) : history.getSize(keyId);
            target.writeVarint(size);
            runs.addRun(keyId, changes.countNewRows(next, size));
        }
        if (argument.hasValues()) {
            history.loadLastValues(runs, loadRings(runs), valueBuffer.get());
            valueBuffer.get().decodeValues(runs.getRowCount(), chunkBuffer.get());
            VectorCodec.writeRows(target, chunkBuffer.get(), runs.getRowCount());
        }
        return next;
    }

    private RingList loadRings(KeyRuns runs) {
        history.loadRings(runs, ringBuffer.get());
        return ringBuffer.get();
    }

    private void readChunks(ByteReader source, KeyChanges changes, boolean keepsEarlierRows) {
        boolean hasValues = source.readByte() != 0;
        int[] sizes = new int[changes.size()];
        int next = 0;
        while (next < changes.size()) {
            int first = next;
            int rowCount = 0;
            KeyRuns runs = runBuffer.get();
            runs.reset(CHUNK_ROWS);
            for (; next < changes.size() && rowCount < CHUNK_ROWS; next++) {
                sizes[next] = source.readVarintAsInt();
                int newRowCount = changes.countNewRows(next, sizes[next]);
                runs.addRun(changes.keyIds()[next], changes.isSelected(next) ? newRowCount : 0);
                rowCount += newRowCount;
                // Trimming first keeps the append from sealing rows that the writer has discarded or sealed itself.
                if (changes.isSelected(next) && !(keepsEarlierRows && changes.appendedCounts()[next] == sizes[next])) {
                    history.trimKey(changes.keyIds()[next], sizes[next] - newRowCount);
                }
            }
            if (hasValues) {
                VectorCodec.readRows(source, chunkBuffer.get(), rowCount);
                boolean selectsAll = runs.getRowCount() == rowCount;
                appendValues(runs, selectsAll ? chunkBuffer.get() : gatherSelectedRows(changes, sizes, first, next));
            } else {
                history.appendRuns(runs, loadRings(runs), valueBuffer.get(), null);
            }
        }
    }

    private void appendValues(KeyRuns runs, Vector rows) {
        ValueArray values = valueBuffer.get();
        values.encodeVector(rows, runs.getRowCount());
        history.admitValues(
                values, runs.getRowCount(), ValueBounds.measureValues(values, runs.getRowCount(), rows.getType()));
        history.appendRuns(runs, loadRings(runs), values, null);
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
