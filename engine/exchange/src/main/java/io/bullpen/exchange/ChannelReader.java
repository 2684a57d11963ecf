package io.bullpen.exchange;

import io.bullpen.data.SqlType;
import io.bullpen.data.Vector;
import io.bullpen.runtime.ColumnReader;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.jspecify.annotations.Nullable;

/** Emits the sorted rows of one channel to the exchanges that share a thread, one after another. */
public final class ChannelReader {
    private final List<ExchangeReceiver> receivers = new ArrayList<>();
    private final Int2ObjectMap<TileColumn> columnsByIndex = new Int2ObjectOpenHashMap<>();

    /** The steps that another thread has sorted. */
    private final Queue<List<SortedRows>> queuedSteps = new ConcurrentLinkedQueue<>();

    private @Nullable SortedRows rows;
    private int tileStart;
    private int tileRowCount;
    private long tileNumber;

    /** A column that is unpacked when the first operator reads it. */
    private final class TileColumn implements ColumnReader {
        private final int index;
        private final Vector tile;
        private final DictionaryView dictionary = new DictionaryView();
        private long unpackedTileNumber;

        TileColumn(int index, SqlType type) {
            this.index = index;
            tile = new Vector(type);
        }

        @Override
        public Vector read() {
            if (unpackedTileNumber != tileNumber) {
                unpackedTileNumber = tileNumber;
                SortedRows source = Objects.requireNonNull(rows);
                tile.reset(tileRowCount);
                source.layout()
                        .getColumn(index)
                        .unpackRows(source.lease().getWords(), tileStart, tile, 0, tileRowCount);
            }
            return tile;
        }

        /** Is called for each step, because a vector that the step does not read would keep an earlier dictionary. */
        void followStrings(SortedRows source) {
            BlockStrings strings = source.strings()[index];
            if (strings != null) {
                tile.setDictionary(dictionary.followStrings(strings));
            }
        }
    }

    ChannelReader() {}

    /** Emits the oldest step that {@link RowChannel#receiveFrames} has sorted. */
    public void emitQueuedRows() {
        List<SortedRows> rowsByOrder = queuedSteps.remove();
        emitRows(rowsByOrder);
        rowsByOrder.forEach(ordered -> ordered.lease().release());
    }

    void addReceiver(ExchangeReceiver receiver) {
        receivers.add(receiver);
    }

    ColumnReader bindColumn(int index, SqlType type) {
        return columnsByIndex.computeIfAbsent(index, _ -> new TileColumn(index, type));
    }

    void queueRows(List<SortedRows> rowsByOrder) {
        rowsByOrder.forEach(ordered -> ordered.lease().retain());
        queuedSteps.add(rowsByOrder);
    }

    void emitRows(List<SortedRows> rowsByOrder) {
        columnsByIndex.values().forEach(column -> column.followStrings(rowsByOrder.getFirst()));
        receivers.forEach(receiver -> receiver.emitTiles(rowsByOrder));
        rows = null;
    }

    /** Makes {@code rowCount} rows of {@code source} the current tile. */
    void selectTile(SortedRows source, int start, int rowCount) {
        rows = source;
        tileStart = start;
        tileRowCount = rowCount;
        tileNumber++;
    }
}
