package io.bullpen.runtime.over.history;

import io.bullpen.runtime.over.key.KeyRecords;

/**
 * The ring of each key, as addresses that the lanes of a history share. The <em>head</em> is the index that the next
 * value gets. A ring is described by two fields of its key's record:
 *
 * <pre>
 * extent: | capacity: 32 bits | first address: 32 bits |    cursor: | value count: 32 bits | head: 32 bits |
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

    int getKeyCount() {
        return records.size();
    }

    int getFirstAddress(int keyId) {
        return (int) records.getField(keyId, extentField);
    }

    int getCapacity(int keyId) {
        return (int) (records.getField(keyId, extentField) >> Integer.SIZE);
    }

    int getHead(int keyId) {
        return (int) records.getField(keyId, cursorField);
    }

    int getSize(int keyId) {
        return (int) (records.getField(keyId, cursorField) >> Integer.SIZE);
    }

    /** Returns the address of the value that is {@code distance} before the head. */
    int getAddress(int keyId, int distance) {
        return getFirstAddress(keyId) + wrapIndex(getHead(keyId) - distance, getCapacity(keyId));
    }

    void setExtent(int keyId, int firstAddress, int capacity) {
        records.setField(keyId, extentField, ((long) capacity << Integer.SIZE) + firstAddress);
    }

    void setCursor(int keyId, int head, int size) {
        records.setField(keyId, cursorField, ((long) size << Integer.SIZE) + head);
    }

    void releaseFields() {
        records.releaseField(extentField);
        records.releaseField(cursorField);
    }

    /** Returns {@code index} modulo {@code capacity}. Requires that it is in {@code [-capacity, capacity)}. */
    static int wrapIndex(int index, int capacity) {
        return index + (capacity & (index >> 31));
    }
}
