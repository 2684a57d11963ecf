package io.bullpen.session.fanout;

import io.bullpen.session.read.ResultChunk;
import java.util.ArrayDeque;
import java.util.Map;
import java.util.Queue;

/** Bounds the chunks that all feeds of a coordinator retain, by removing the oldest. Any thread may call it. */
final class ChunkCache {
    private final long capacityBytes;

    // Guarded by this.
    private final Queue<Entry> entries = new ArrayDeque<>();
    private long byteCount;

    private record Entry(CachedChunk chunk, Map<Long, CachedChunk> owner) {}

    ChunkCache(long capacityBytes) {
        this.capacityBytes = capacityBytes;
    }

    long getCapacityBytes() {
        return capacityBytes;
    }

    /** Puts {@code rows} into {@code chunksByOffset} under its first offset, until it is evicted. */
    synchronized CachedChunk addChunk(ResultChunk rows, Map<Long, CachedChunk> chunksByOffset) {
        CachedChunk chunk = new CachedChunk(rows, this);
        chunksByOffset.put(rows.getRange().start(), chunk);
        entries.add(new Entry(chunk, chunksByOffset));
        addBytes(chunk, rows.countBytes());
        return chunk;
    }

    synchronized void growChunk(CachedChunk chunk, long addedBytes) {
        if (chunk.cachedBytes > 0) {
            addBytes(chunk, addedBytes);
        }
    }

    private void addBytes(CachedChunk chunk, long addedBytes) {
        chunk.cachedBytes += addedBytes;
        byteCount += addedBytes;
        while (byteCount > capacityBytes && entries.size() > 1) {
            Entry oldest = entries.remove();
            oldest.owner().remove(oldest.chunk().getRows().getRange().start(), oldest.chunk());
            byteCount -= oldest.chunk().cachedBytes;
            oldest.chunk().cachedBytes = 0;
        }
    }
}
