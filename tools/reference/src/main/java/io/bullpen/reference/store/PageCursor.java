package io.bullpen.reference.store;

import io.bullpen.data.ByteSlice;
import io.bullpen.environment.log.RecordCursor;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Iterates over records that are already copied. */
final class PageCursor implements RecordCursor {
    private final List<CommittedRecord> records;
    private int index = -1;

    PageCursor(List<CommittedRecord> records) {
        this.records = records;
    }

    @Override
    public boolean advance() {
        return ++index < records.size();
    }

    @Override
    public long getOffset() {
        return records.get(index).offset();
    }

    @Override
    public long getTimestampMillis() {
        return records.get(index).timestampMillis();
    }

    @Override
    public byte[] getValueArray() {
        return Objects.requireNonNullElse(records.get(index).value(), ByteSlice.EMPTY.array());
    }

    @Override
    public int getValueOffset() {
        return 0;
    }

    @Override
    public int getValueLength() {
        return records.get(index).value() == null ? -1 : getValueArray().length;
    }

    @Override
    public @Nullable ByteSlice getKey() {
        return wrapBytes(records.get(index).key());
    }

    @Override
    public @Nullable ByteSlice findHeader(String name) {
        return wrapBytes(records.get(index).headers().get(name));
    }

    @Override
    public SortedMap<String, ByteSlice> listHeaders() {
        SortedMap<String, ByteSlice> headers = new TreeMap<>();
        records.get(index).headers().forEach((name, value) -> headers.put(name, ByteSlice.of(value)));
        return headers;
    }

    private static @Nullable ByteSlice wrapBytes(byte @Nullable [] bytes) {
        return bytes == null ? null : ByteSlice.of(bytes);
    }
}
