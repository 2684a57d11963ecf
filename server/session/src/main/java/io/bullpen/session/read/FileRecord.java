package io.bullpen.session.read;

import io.bullpen.data.ByteSlice;
import io.bullpen.environment.log.RecordCursor;
import java.util.Collections;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;

/** A line of a file as a single record, whose offset is its line number. */
record FileRecord(long lineNumber, byte[] value) implements RecordCursor {
    @Override
    public boolean advance() {
        return false;
    }

    @Override
    public long getOffset() {
        return lineNumber;
    }

    @Override
    public long getTimestampMillis() {
        return 0;
    }

    @Override
    public byte[] getValueArray() {
        return value;
    }

    @Override
    public int getValueOffset() {
        return 0;
    }

    @Override
    public int getValueLength() {
        return value.length;
    }

    @Override
    public @Nullable ByteSlice getKey() {
        return null;
    }

    @Override
    public @Nullable ByteSlice findHeader(String name) {
        return null;
    }

    @Override
    public SortedMap<String, ByteSlice> listHeaders() {
        return Collections.emptySortedMap();
    }
}
