package io.bullpen.formats;

/** Passes the fields of a record to their {@link FieldReader readers}. It belongs to one thread. */
@FunctionalInterface
public interface RecordParser {
    /** Stores a value or NULL in {@code row} of every selected column, from the record in {@code [start, end)}. */
    void parseRecord(byte[] source, int start, int end, int row) throws InvalidRecordException;

    /**
     * Is {@link #parseRecord} for those records of {@code scan} that it leaves {@linkplain RecordScan#findIncomplete complete}. Returns
     * false if it has stored nothing.
     *
     * @param expectsNewLayout true if most records of the last scan have failed
     */
    default boolean tryScanRecords(RecordScan scan, boolean expectsNewLayout) {
        return false;
    }
}
