package io.bullpen.runtime.over.history;

import io.bullpen.data.ByteReader;
import io.bullpen.data.Vector;
import io.bullpen.runtime.over.block.ValueArray;
import io.bullpen.runtime.over.key.KeyChanges;
import io.bullpen.runtime.state.VectorCodec;
import it.unimi.dsi.fastutil.ints.IntArrayList;

/** Decodes what a {@link HistoryCodec} wrote, one key after another. */
public final class StoredRows {
    private final ByteReader source;
    private final KeyChanges changes;
    private final Vector chunk;
    private final boolean hasValues;
    private final ValueArray values = new ValueArray();

    /** The retained row count of each key so far, including all keys of the current chunk. */
    private final IntArrayList sizes = new IntArrayList();

    private int keyIndex = -1;
    private int end;

    /** {@code chunk} is overwritten, and its dictionary receives the strings. */
    StoredRows(ByteReader source, KeyChanges changes, Vector chunk) {
        this.source = source;
        this.changes = changes;
        this.chunk = chunk;
        hasValues = source.readByte() != 0;
    }

    /** Moves to the next key, and returns the number of its new rows. They precede {@link #getEnd}. */
    int advanceKey() {
        if (++keyIndex == sizes.size()) {
            readChunk();
        }
        int rowCount = changes.countNewRows(keyIndex, sizes.getInt(keyIndex));
        end += rowCount;
        return rowCount;
    }

    ValueArray getValues() {
        return values;
    }

    int getEnd() {
        return end;
    }

    private void readChunk() {
        int rowCount = 0;
        while (sizes.size() < changes.size() && rowCount < HistoryCodec.CHUNK_ROWS) {
            int size = source.readVarintAsInt();
            rowCount += changes.countNewRows(sizes.size(), size);
            sizes.add(size);
        }
        if (hasValues) {
            VectorCodec.readRows(source, chunk, rowCount);
            values.encodeVector(chunk, rowCount);
        }
        end = 0;
    }
}
