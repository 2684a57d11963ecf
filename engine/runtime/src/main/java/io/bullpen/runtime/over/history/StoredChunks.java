package io.bullpen.runtime.over.history;

import io.bullpen.data.ByteReader;
import io.bullpen.data.ByteWriter;
import io.bullpen.runtime.over.block.ValueBounds;
import io.bullpen.runtime.over.key.KeyChanges;
import io.bullpen.state.StateLog;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.List;

/**
 * The sealed rows of a history in a snapshot and its deltas, which have only their locations in a log. That log is as of the
 * last delta, so the locations are collected until then.
 *
 * <pre>
 * | index of the log | bounds of the values | keys | -1 |, all as varints
 * key: | ID | number of the next chunk | row count | count of new locations | each minus the previous one |
 * </pre>
 */
public final class StoredChunks {
    private static final int END_OF_KEYS = -1;

    private final RowHistory history;
    private final Int2ObjectMap<StoredKey> keysByWriterId = new Int2ObjectLinkedOpenHashMap<>();
    private int logIndex;

    private static final class StoredKey {
        final LongList locations = new LongArrayList();
        int endNumber;
        int rowCount;
    }

    public StoredChunks(RowHistory history) {
        this.history = history;
    }

    /** Writes the chunks that are new since the previous call. The history must have a log. */
    public static void writeChunks(ByteWriter target, RowHistory history, int logIndex, KeyChanges changes) {
        ValueBounds bounds = history.getBounds();
        for (long word : new long[] {
            logIndex,
            bounds.minWord(),
            bounds.maxWord(),
            bounds.highWordBits(),
            bounds.minExponent(),
            bounds.maxExponent()
        }) {
            target.writeVarint(word);
        }
        history.getSealedRows().visitChangedKeys(changes, (keyId, endNumber, rowCount, newLocations) -> {
            target.writeVarint(keyId);
            target.writeVarint(endNumber);
            target.writeVarint(rowCount);
            target.writeVarint(newLocations.size());
            for (int i = 0; i < newLocations.size(); i++) {
                target.writeVarint(newLocations.getLong(i) - (i == 0 ? 0 : newLocations.getLong(i - 1)));
            }
        });
        target.writeVarint(END_OF_KEYS);
    }

    public void readChunks(ByteReader source) {
        logIndex = source.readVarintAsInt();
        history.admitBounds(new ValueBounds(
                source.readVarint(),
                source.readVarint(),
                source.readVarintAsInt(),
                source.readVarintAsInt(),
                source.readVarintAsInt()));
        for (int id = source.readVarintAsInt(); id != END_OF_KEYS; id = source.readVarintAsInt()) {
            StoredKey key = keysByWriterId.computeIfAbsent(id, _ -> new StoredKey());
            int endNumber = source.readVarintAsInt();
            key.rowCount = source.readVarintAsInt();
            int newCount = source.readVarintAsInt();
            int repeatedCount = Math.clamp((long) newCount - (endNumber - key.endNumber), 0, key.locations.size());
            key.locations.size(key.locations.size() - repeatedCount);
            key.endNumber = endNumber;
            long location = 0;
            for (int i = 0; i < newCount; i++) {
                location += source.readVarint();
                key.locations.add(location);
            }
        }
    }

    /**
     * Puts the chunks before the restored rings. A history without a log shares the writer's, and reads none of it.
     *
     * @param keyIds the ID in this operator, or {@link KeyChanges#UNSELECTED}, for each ID of the writer
     */
    public void attachChunks(List<StateLog> logs, IntList keyIds) {
        if (keysByWriterId.isEmpty() || !history.sealsRows()) {
            return;
        }
        StateLog log = logs.get(logIndex);
        boolean adopted = history.getSealedRows().tryAdoptLog(log);
        keysByWriterId.forEach((writerId, key) -> {
            int size = key.locations.size();
            LongList locations = key.locations.subList(size - Math.ceilDiv(key.rowCount, ChunkCodec.CHUNK_ROWS), size);
            int keyId = keyIds.getInt(writerId);
            if (keyId != KeyChanges.UNSELECTED && key.rowCount > 0) {
                history.prependChunks(keyId, key.rowCount, log, locations);
            } else if (adopted) {
                locations.forEach(location -> ChunkLog.discardChunk(log, location));
            }
        });
    }
}
