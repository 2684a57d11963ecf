package io.bullpen.dataflow.archive;

import io.bullpen.data.ByteReader;
import io.bullpen.data.ByteSlice;
import io.bullpen.data.ByteWriter;
import io.bullpen.environment.log.FetchedRecords;
import io.bullpen.environment.log.LogException;
import io.bullpen.environment.log.OffsetRange;
import io.bullpen.environment.log.ReadPosition;
import io.bullpen.environment.log.RecordCursor;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The committed records of one fetch from a source partition. Numbers are varints, and a field is its length, or -1 for
 * null, followed by its bytes.
 *
 * <pre>
 * block:  | start offset | end offset | leader epoch | record* | batch? |
 * record: | offset - start offset | timestamp | 1 if the broker set it: byte | key field | value field | header count | (name field | value field)* |
 * batch:  | -1 | field with a compressed batch that was too large for the writer to decompress |
 * </pre>
 *
 * @param offsets includes transaction markers and aborted records, so a block can be empty
 */
record ArchiveBlock(OffsetRange offsets, int leaderEpoch, ByteSlice records) {
    private static final long ENCODED_BATCH_MARKER = -1;

    /**
     * Consumes the records of {@code fetched}, which was requested from {@code startOffset}. The block ends after about
     * {@code maxBytes}, because the size of a fetch limits only compressed bytes.
     */
    static ArchiveBlock copyRecords(long startOffset, FetchedRecords fetched, int maxBytes) {
        ByteWriter block = new ByteWriter();
        long endOffset = fetched.nextOffset();
        RecordCursor record = fetched.records();
        try {
            while (record.advance()) {
                if (block.getLength() >= maxBytes) {
                    endOffset = record.getOffset();
                    break;
                }
                block.writeVarint(record.getOffset() - startOffset);
                block.writeVarint(record.getTimestampMillis());
                block.writeByte(record.hasLogAppendTime() ? 1 : 0);
                block.writeNullableSlice(record.getKey());
                block.writeNullableSlice(record.getValue());
                SortedMap<String, ByteSlice> headers = record.listHeaders();
                block.writeVarint(headers.size());
                headers.forEach((name, value) -> {
                    block.writeString(name);
                    block.writeSlice(value);
                });
            }
        } catch (LogException refusal) {
            RecordCursor.EncodedBatch batch = record.findOversizedBatch().orElseThrow(() -> refusal);
            block.writeVarint(ENCODED_BATCH_MARKER);
            block.writeSlice(batch.bytes());
            endOffset = batch.endOffset();
        }
        return new ArchiveBlock(new OffsetRange(startOffset, endOffset), fetched.lastLeaderEpoch(), block.toSlice());
    }

    ByteSlice encodeBlock() {
        ByteWriter block = new ByteWriter();
        block.writeVarint(offsets.start());
        block.writeVarint(offsets.end());
        block.writeVarint(leaderEpoch);
        block.writeBytes(records.array(), records.offset(), records.length());
        return block.toSlice();
    }

    static ArchiveBlock createEmpty(long offset) {
        return new ArchiveBlock(new OffsetRange(offset, offset), ReadPosition.UNKNOWN_EPOCH, ByteSlice.EMPTY);
    }

    static ArchiveBlock decodeBlock(ByteSlice bytes) {
        ByteReader block = new ByteReader(bytes);
        return new ArchiveBlock(
                new OffsetRange(block.readVarint(), block.readVarint()),
                block.readVarintAsInt(),
                block.readBytes(block.getRemaining()));
    }

    /** Returns the records whose offsets {@code filter} accepts. */
    RecordCursor openCursor(LongPredicate filter, Function<ByteSlice, RecordCursor> batchDecoder) {
        return new Cursor(new ByteReader(records), offsets.start(), filter, batchDecoder);
    }

    private static final class Cursor implements RecordCursor {
        private final ByteReader source;
        private final long baseOffset;
        private final LongPredicate filter;
        private final Function<ByteSlice, RecordCursor> batchDecoder;
        private @Nullable RecordCursor batch;
        private long offset;
        private long timestampMillis;
        private boolean logAppendTime;
        private @Nullable ByteSlice key;
        private @Nullable ByteSlice value;
        private SortedMap<String, ByteSlice> headers = new TreeMap<>();

        Cursor(
                ByteReader source,
                long baseOffset,
                LongPredicate filter,
                Function<ByteSlice, RecordCursor> batchDecoder) {
            this.source = source;
            this.baseOffset = baseOffset;
            this.filter = filter;
            this.batchDecoder = batchDecoder;
        }

        @Override
        public boolean advance() {
            while (source.getRemaining() > 0) {
                long offsetDelta = source.readVarint();
                if (offsetDelta == ENCODED_BATCH_MARKER) {
                    batch = batchDecoder.apply(source.readSlice());
                    break;
                }
                offset = baseOffset + offsetDelta;
                timestampMillis = source.readVarint();
                logAppendTime = source.readByte() == 1;
                key = readField();
                value = readField();
                headers = new TreeMap<>();
                for (int remaining = source.readVarintAsInt(); remaining > 0; remaining--) {
                    headers.put(source.readString(), source.readSlice());
                }
                if (filter.test(offset)) {
                    return true;
                }
            }
            while (batch != null && batch.advanceTo(baseOffset)) {
                offset = batch.getOffset();
                if (filter.test(offset)) {
                    timestampMillis = batch.getTimestampMillis();
                    logAppendTime = batch.hasLogAppendTime();
                    key = batch.getKey();
                    value = batch.getValue();
                    headers = batch.listHeaders();
                    return true;
                }
            }
            return false;
        }

        @Override
        public long getOffset() {
            return offset;
        }

        @Override
        public long getTimestampMillis() {
            return timestampMillis;
        }

        @Override
        public boolean hasLogAppendTime() {
            return logAppendTime;
        }

        @Override
        public byte[] getValueArray() {
            return Objects.requireNonNullElse(value, ByteSlice.EMPTY).array();
        }

        @Override
        public int getValueOffset() {
            return value == null ? 0 : value.offset();
        }

        @Override
        public int getValueLength() {
            return value == null ? -1 : value.length();
        }

        @Override
        public @Nullable ByteSlice getKey() {
            return key;
        }

        @Override
        public @Nullable ByteSlice findHeader(String name) {
            return headers.get(name);
        }

        @Override
        public SortedMap<String, ByteSlice> listHeaders() {
            return headers;
        }

        private @Nullable ByteSlice readField() {
            int length = source.readVarintAsInt();
            return length < 0 ? null : source.readBytes(length);
        }
    }
}
