package io.bullpen.formats;

/** Passes the fields of a record to their {@link FieldReader readers}. It belongs to one thread. */
@FunctionalInterface
public interface RecordParser {
    /** Stores a value or NULL in {@code row} of every selected column, from the record in {@code [start, end)}. */
    void parseRecord(byte[] source, int start, int end, int row) throws InvalidRecordException;
}
