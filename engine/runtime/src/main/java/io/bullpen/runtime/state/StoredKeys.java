package io.bullpen.runtime.state;

import io.bullpen.data.SqlType;
import io.bullpen.state.StateSpace;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;

/** A key table with a space of its own, so that several {@link OperatorState}s can share it. They run on one thread at a time. */
public final class StoredKeys implements AutoCloseable {
    private static final String LOG_NAME = "keys";

    /** Writing this many keys takes about a millisecond. */
    private static final int MAX_UNWRITTEN_KEY_COUNT = 1 << 14;

    /** A table is swept when it has grown by this fraction of a thread's share of the heap, and has doubled. */
    private static final int SWEEP_DIVISOR = 256;

    private static final long MAX_UNSWEPT_BYTES = 2 << 20;

    private final StateSpace space;
    private final KeyJournal journal;
    private final List<Consumer<BitSet>> markers = new ArrayList<>();
    private final long minGrowthBytes;
    private int sweptKeyCount;
    private long sweptBytes;

    /** Takes over a reference to {@code space}, and reads the keys that it has. */
    public StoredKeys(StateSpace space, List<SqlType> types) {
        this.space = space;
        try {
            journal = new KeyJournal(space.openLog(LOG_NAME), types);
        } finally {
            space.abandonAddresses();
        }
        minGrowthBytes =
                Math.min(MAX_UNSWEPT_BYTES, space.getStore().getReservation().getThreadShareBytes() / SWEEP_DIVISOR);
    }

    public KeyTable getTable() {
        return journal.getTable();
    }

    public StateSpace getSpace() {
        return space;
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

    /** Frees unused IDs if the table has doubled, and writes most new keys, so that no checkpoint pauses for them. It is called between steps. */
    public void maintainTable() {
        KeyTable table = getTable();
        if (table.countKeys() >= 2L * sweptKeyCount && table.getRetainedBytes() >= sweptBytes + minGrowthBytes) {
            BitSet liveIds = new BitSet();
            markers.forEach(marker -> marker.accept(liveIds));
            // Building the table again costs as much as adding its keys.
            if (liveIds.cardinality() < table.countKeys() / 4 * 3) {
                table.retainIds(liveIds);
            }
            sweptKeyCount = table.countKeys();
            sweptBytes = table.getRetainedBytes();
        }
        writeNewKeys(MAX_UNWRITTEN_KEY_COUNT);
    }

    /** Returns a table in which the same keys have the same IDs. */
    public StoredKeys copyKeys() {
        StoredKeys copy =
                new StoredKeys(space.getStore().createSpace(), getTable().getTypes());
        copy.getTable().restoreKeys(getTable(), getTable().listIds());
        return copy;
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

    void writeNewKeys(int maxRemainingCount) {
        try {
            journal.writeNewKeys(maxRemainingCount);
            space.releaseAddresses();
        } finally {
            space.abandonAddresses();
        }
    }
}
