package io.bullpen.runtime.over;

/**
 * The ring of each key, as addresses that all lanes of a history share. A ring of n rows has n + 1 entries, of which
 * the newest is the <em>head</em>. It is described by two fields of the key's record:
 *
 * <pre>
 * extent: | capacity: 32 bits | first address: 32 bits |    cursor: | row count: 32 bits | index of the head: 32 bits |
 * </pre>
 */
final class KeyRings {
    private final KeyRecords records;
    private final int extentField;
    private final int cursorField;

    KeyRings(KeyRecords records) {
        this.records = records;
        extentField = records.allocateField();
        cursorField = records.allocateField();
    }

    int getFirstAddress(int keyId) {
        return (int) records.getField(keyId, extentField);
    }

    int getCapacity(int keyId) {
        return (int) (records.getField(keyId, extentField) >> Integer.SIZE);
    }

    int getHeadIndex(int keyId) {
        return (int) records.getField(keyId, cursorField);
    }

    int getSize(int keyId) {
        return (int) (records.getField(keyId, cursorField) >> Integer.SIZE);
    }

    /** Returns the address of the entry that is {@code distance} before the head. */
    int getAddress(int keyId, int distance) {
        int index = getHeadIndex(keyId) - distance;
        return getFirstAddress(keyId) + index + (getCapacity(keyId) & (index >> 31));
    }

    void setCursor(int keyId, int headIndex, int size) {
        records.setField(keyId, cursorField, ((long) size << Integer.SIZE) + headIndex);
    }

    /** Moves the entries that a key has in {@code lanes} to a ring with room for {@code rowCount} rows. */
    void growRing(int keyId, int rowCount, RingPool pool, PrefixLane[] lanes) {
        int capacity = pool.roundCapacity(rowCount + 1);
        int address = pool.allocateRing(capacity);
        int size = getSize(keyId);
        int wrappedCount = Math.max(size - getHeadIndex(keyId), 0);
        for (PrefixLane lane : lanes) {
            lane.ensureAddresses(pool.getAddressLimit());
            lane.copyEntries(getAddress(keyId, size), address, wrappedCount);
            lane.copyEntries(getAddress(keyId, size - wrappedCount), address + wrappedCount, size + 1 - wrappedCount);
        }
        pool.releaseRing(getFirstAddress(keyId), getCapacity(keyId));
        records.setField(keyId, extentField, ((long) capacity << Integer.SIZE) + address);
        setCursor(keyId, size, size);
    }

    void releaseFields() {
        records.releaseField(extentField);
        records.releaseField(cursorField);
    }
}
