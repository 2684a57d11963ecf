package io.bullpen.runtime.over.legacy;

import io.bullpen.data.ByteReader;
import io.bullpen.data.SqlType;
import io.bullpen.data.Vector;
import io.bullpen.runtime.state.VectorCodec;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;

/**
 * The rows that a snapshot and its deltas retain of one expression.
 *
 * <pre>
 * | has values: byte | chunks |
 * chunk: | for each key: retained row count: varint | the keys' new rows, as one vector, if there are values |
 * </pre>
 */
public final class StoredSeries {
    /** A chunk ends with the key that reaches this many rows. */
    private static final int CHUNK_ROWS = 4096;

    private final Vector values;
    private final Int2ObjectMap<IntArrayList> rowsByKeyId = new Int2ObjectOpenHashMap<>();
    private int valueCount;

    StoredSeries(SqlType type) {
        values = new Vector(type);
    }

    public int countRows(int keyId) {
        return rowsByKeyId.containsKey(keyId) ? rowsByKeyId.get(keyId).size() : 0;
    }

    /** Returns the last {@code count} rows of a key. Those that were not retained are NULL. */
    public Vector gatherLastRows(int keyId, int count) {
        int retainedCount = Math.min(count, countRows(keyId));
        Vector result = new Vector(values.getType());
        result.reset(count);
        for (int row = 0; row < count - retainedCount; row++) {
            result.setMark(row, Vector.NULL);
        }
        if (retainedCount > 0) {
            IntArrayList rows = rowsByKeyId.get(keyId);
            int[] last = rows.subList(rows.size() - retainedCount, rows.size()).toIntArray();
            result.append(count - retainedCount, values, last, retainedCount);
        }
        return result;
    }

    void readRows(ByteReader source, StoredSnapshot.Changes changes) {
        boolean hasValues = source.readByte() != 0;
        Vector chunk = new Vector(values.getType());
        chunk.setDictionary(values.getDictionary());
        for (int index = 0; index < changes.keyIds().length; ) {
            int rowCount = 0;
            for (; index < changes.keyIds().length && rowCount < CHUNK_ROWS; index++) {
                int size = source.readVarintAsInt();
                int newCount = (int) Math.min(changes.appendedCounts()[index], size);
                if (changes.keyIds()[index] != StoredSnapshot.UNSELECTED) {
                    IntArrayList rows = rowsByKeyId.computeIfAbsent(changes.keyIds()[index], _ -> new IntArrayList(0));
                    rows.removeElements(0, Math.max(0, rows.size() + newCount - size));
                    for (int row = 0; row < newCount; row++) {
                        rows.add(valueCount + rowCount + row);
                    }
                }
                rowCount += newCount;
            }
            if (hasValues) {
                VectorCodec.readRows(source, chunk, rowCount);
                values.appendRange(valueCount, chunk, 0, rowCount);
                valueCount += rowCount;
            }
        }
    }
}
