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

    void setExtent(int keyId, int firstAddress, int capacity) {
        records.setField(keyId, extentField, ((long) capacity << Integer.SIZE) + firstAddress);
    }

    void setCursor(int keyId, int headIndex, int size) {
        records.setField(keyId, cursorField, ((long) size << Integer.SIZE) + headIndex);
    }

    void releaseFields() {
        records.releaseField(extentField);
        records.releaseField(cursorField);
    }
}
