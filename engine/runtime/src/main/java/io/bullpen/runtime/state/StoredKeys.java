package io.bullpen.runtime.state;

import io.bullpen.data.SqlType;
import io.bullpen.state.MemoryAccount;
import io.bullpen.state.StateSpace;
import io.bullpen.state.StateStore;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;

/**
 * A key table with a space of its own, so that several {@link OperatorState}s can share it. They run on one thread at a time.
 * It reserves the table's heap, and pages a table that has too much of it.
 */
public final class StoredKeys implements AutoCloseable {
    private static final String TABLE_NAME = "keys";

    /** Writing this many keys takes about 0.1 ms. */
    private static final int MAX_UNWRITTEN_KEY_COUNT = 1 << 10;

    /** The arrays of a larger table would take more than a few milliseconds to double. */
    private static final long MAX_HEAP_BYTES = 32 << 20;

    /** The keys on the heap may take this fraction of a thread's share, or the next while the account is nearly full. */
    private static final int HEAP_DIVISOR = 4;

    private static final int SHORT_HEAP_DIVISOR = 64;
    private static final int MIN_FREE_DIVISOR = 4;

    /** An empty table has nearly this size. */
    private static final long MIN_HEAP_BYTES = 1 << 12;

    /** What a key needs on the heap beyond twice its record, at most. */
    private static final int HEAP_BYTES_PER_KEY = 48;

    /** A sweep can read all state of the shard. So a table is swept when it has doubled, and has grown by this fraction of that. */
    private static final int SWEEP_DIVISOR = 64;

    /** This fraction of a thread's share of the heap is always enough. */
    private static final int SHARE_SWEEP_DIVISOR = 256;

    private static final long MIN_UNSWEPT_BYTES = 32 << 10;
    private static final long MAX_UNSWEPT_BYTES = 2 << 20;

    private final StateSpace space;
    private final MemoryAccount.Reservation reservation;
    private final KeyRecords records;
    private final KeyTable table;
    private final List<Consumer<BitSet>> markers = new ArrayList<>();
    private long reservedBytes;
    private int sweptKeyCount;
    private long sweptBytes;

    /** Takes over a reference to {@code space}, and reads the keys that it has. */
    public StoredKeys(StateSpace space, List<SqlType> types) {
        this.space = space;
        space.markReadAtRestore();
        reservation = space.getStore().getReservation();
        try {
            records = new KeyRecords(space.openTable(TABLE_NAME));
            table = new KeyTable(types, /* shared= */ true, records);
            if (fitsHeap(1)) {
                table.loadKeys();
            } else {
                table.pageKeys(space);
            }
        } finally {
            space.abandonAddresses();
        }
        table.setGrowthListener(this::limitHeap);
        space.addCloseAction(() -> reservation.addBytes(-reservedBytes));
        reserveHeap();
    }

    public KeyTable getTable() {
        return table;
    }

    public StateSpace getSpace() {
        return space;
    }

    /** Returns the size of the keys. Those that are both on the heap and in records count once. */
    public long getRetainedBytes() {
        return table.isPaged() ? space.getLiveBytes() : table.getResidentKeys().getKeyBytes();
    }

    /** Adds a user, which sets the bits of the IDs that it needs. */
    public void addMarker(Consumer<BitSet> marker) {
        markers.add(marker);
    }

    public void removeMarker(Consumer<BitSet> marker) {
        markers.remove(marker);
    }

    public int countMarkers() {
        return markers.size();
    }

    /** Frees unused IDs if the table has doubled, and writes new keys, so that no checkpoint pauses for many. It is called between steps. */
    public void maintainTable() {
        StateStore store = space.getStore();
        long minGrowthBytes = Math.clamp(
                (store.getResidentBytes() + store.getFile().getUsedBytes()) / SWEEP_DIVISOR,
                MIN_UNSWEPT_BYTES,
                MAX_UNSWEPT_BYTES);
        minGrowthBytes = Math.min(minGrowthBytes, reservation.getThreadShareBytes() / SHARE_SWEEP_DIVISOR);
        if (table.countKeys() >= 2L * sweptKeyCount && getRetainedBytes() >= sweptBytes + minGrowthBytes) {
            useSpace(this::sweepTable);
        }
        if (table.countUnwrittenKeys() > MAX_UNWRITTEN_KEY_COUNT) {
            writeNewKeys();
        }
        limitHeap();
    }

    /**
     * Notes that a user, which has yet to get rows of its step, no longer needs the distinct {@code keyIds}. If it is the only user of a
     * paged table, they are free at once: a sweep of that table would pause for seconds, and only after it had doubled.
     */
    public void releaseKeys(IntArrayList keyIds) {
        if (!keyIds.isEmpty() && table.isPaged() && markers.size() == 1) {
            useSpace(() -> table.removePagedKeys(keyIds.toIntArray()));
            sweptKeyCount = Math.min(sweptKeyCount, table.countKeys());
            sweptBytes = Math.min(sweptBytes, getRetainedBytes());
        }
    }

    /** Returns a table in which the same keys have the same IDs. */
    public StoredKeys copyKeys() {
        StateSpace copy = space.getStore().createSpace();
        KeyRecords copiedRecords = new KeyRecords(copy.openTable(TABLE_NAME));
        table.forEachBatch((ids, keys) -> {
            for (int row = 0; row < ids.length; row++) {
                copiedRecords.writeRecord(ids[row], copiedRecords.encodeKey(keys, row));
            }
            copy.releaseAddresses();
        });
        return new StoredKeys(copy, table.getTypes());
    }

    /** Adds an owner, and returns this table. */
    public StoredKeys retain() {
        space.retain();
        return this;
    }

    /** Removes an owner. The last one frees the pages. */
    @Override
    public void close() {
        space.close();
    }

    void writeNewKeys() {
        if (table.countUnwrittenKeys() > 0) {
            useSpace(table::writeNewKeys);
        }
    }

    private void sweepTable() {
        BitSet liveIds = new BitSet();
        markers.forEach(marker -> marker.accept(liveIds));
        // Building the table again costs as much as adding its keys.
        if (liveIds.cardinality() < table.countKeys() / 4 * 3) {
            table.retainIds(liveIds);
            if (table.isPaged() && fitsHeap(4)) {
                table.loadKeys();
            }
        }
        sweptKeyCount = table.countKeys();
        sweptBytes = getRetainedBytes();
    }

    private void limitHeap() {
        reserveHeap();
        if (table.getResidentKeys().getKeyBytes() > getMaxHeapBytes()) {
            useSpace(() -> table.pageKeys(space));
            reserveHeap();
        }
    }

    /** Returns true if the heap has room for {@code factor} times the keys of the records. */
    private boolean fitsHeap(int factor) {
        return factor * (2 * records.getLiveBytes() + (long) HEAP_BYTES_PER_KEY * table.countKeys())
                <= getMaxHeapBytes();
    }

    private long getMaxHeapBytes() {
        boolean nearlyFull = reservation.getFreeBytes() < reservation.getLimitBytes() / MIN_FREE_DIVISOR;
        return Math.clamp(
                reservation.getThreadShareBytes() / (nearlyFull ? SHORT_HEAP_DIVISOR : HEAP_DIVISOR),
                MIN_HEAP_BYTES,
                MAX_HEAP_BYTES);
    }

    private void reserveHeap() {
        long byteCount = table.getRetainedBytes();
        reservation.addBytes(byteCount - reservedBytes);
        reservedBytes = byteCount;
    }

    private void useSpace(Runnable action) {
        try {
            action.run();
            space.releaseAddresses();
        } finally {
            space.abandonAddresses();
        }
    }
}
