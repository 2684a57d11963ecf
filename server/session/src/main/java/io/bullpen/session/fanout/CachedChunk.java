package io.bullpen.session.fanout;

import io.bullpen.session.read.ResultChunk;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** A chunk with the {@link RowChains} of the columns by which subscribers filter. Any thread may call it. */
final class CachedChunk {
    private final ResultChunk rows;
    private final ChunkCache cache;
    private final Map<Integer, RowChains> chainsByColumn = new ConcurrentHashMap<>(2);

    /** What the cache counts for this chunk, or 0 once it is evicted. Guarded by the cache. */
    long cachedBytes;

    CachedChunk(ResultChunk rows, ChunkCache cache) {
        this.rows = rows;
        this.cache = cache;
    }

    ResultChunk getRows() {
        return rows;
    }

    RowChains getChains(int columnIndex) {
        RowChains chains = chainsByColumn.get(columnIndex);
        if (chains == null) {
            chains = new RowChains(rows.getColumn(columnIndex), rows.getRowCount());
            if (chainsByColumn.putIfAbsent(columnIndex, chains) == null) {
                cache.growChunk(this, RowChains.estimateBytes(rows.getRowCount()));
            }
        }
        return chains;
    }
}
