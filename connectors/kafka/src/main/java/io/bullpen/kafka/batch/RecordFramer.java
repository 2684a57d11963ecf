package io.bullpen.kafka.batch;

import io.bullpen.data.ByteLines;
import io.bullpen.data.ByteReader;
import io.bullpen.data.ByteWriter;
import io.bullpen.data.lz4.RecordBlock;

/**
 * Turns the bodies of {@link io.bullpen.data.EncodedRecords} into the records of one batch after another:
 *
 * <pre>
 * | length: varint | attributes: 0 | timestamp delta: 0 | offset delta: varint | body | header count: 0 |
 * </pre>
 *
 * The first byte of the offset delta differs between all nearby records, so a record's entry in its block starts after that byte.
 */
final class RecordFramer {
    /** A batch has at most 2^20 records of less than 2^27 bytes, so the two varints take 3 and 4 bytes at most. */
    private static final int MAX_FRAMING_BYTES = 10;

    /** A record with a null key and a null value has 7 bytes, so a batch of this size has at most 2^20 records. */
    static final int MAX_BATCH_BYTES = 7 << 20;

    /** The attributes, the timestamp delta and the header count. */
    private static final int FIXED_FIELD_BYTES = 3;

    /** Up to this size, the length of a record takes at most two bytes. */
    private static final int MAX_SHORT_BODY_BYTES = 8000;

    private static final byte[] NO_HEADERS = {0};

    private int recordCount;
    private int byteCount;

    /** Returns a bound on the framed size of the record at {@code index}. */
    static int getMaxFramedBytes(byte[] source, int index) {
        return ByteReader.getInt(source, index) + MAX_FRAMING_BYTES;
    }

    /** Returns a bound on the framed size of {@code recordBytes} of records with bodies of at least 8 bytes. */
    static long estimateFramedBytes(long recordBytes) {
        return recordBytes + recordBytes / 4 + 2 * MAX_FRAMING_BYTES;
    }

    int getRecordCount() {
        return recordCount;
    }

    int getByteCount() {
        return byteCount;
    }

    void beginBatch() {
        recordCount = 0;
        byteCount = 0;
    }

    /**
     * Appends to {@code block} at least one of the leading records in {@code [start, end)} of {@code source}, and returns the
     * index after them. They take at most {@code maxBytes}, which must suffice for the first. A record that exceeds the
     * empty block passes through it in parts, after each of which {@code blockConsumer} must empty it.
     */
    int frameRecords(byte[] source, int start, int end, RecordBlock block, int maxBytes, Runnable blockConsumer) {
        int firstLength = block.getLength();
        int firstRecordCount = block.getRecordCount();
        int index = frameShortRecords(source, start, end, block, block.getBytes(), maxBytes);
        recordCount += block.getRecordCount() - firstRecordCount;
        byteCount += block.getLength() - firstLength;
        return index > start ? index : frameRecord(source, start, block, blockConsumer);
    }

    /** Stops where the offset delta gets another byte, and at a record that is long or too close to the end of the array. */
    private int frameShortRecords(byte[] source, int start, int end, RecordBlock block, byte[] target, int maxBytes) {
        int deltaBytes = recordCount < (1 << 6) ? 1 : recordCount < (1 << 13) ? 2 : 3;
        int continuationBits = 0x8080 >>> (Byte.SIZE * (3 - deltaBytes));
        int[] entries = block.getEntries();
        int entry = block.getRecordCount();
        int firstDelta = recordCount - entry;
        int endEntry = (1 << (7 * deltaBytes - 1)) - firstDelta;
        int next = block.getLength();
        int targetLimit = next + maxBytes - MAX_FRAMING_BYTES;
        int sourceLimit = Math.min(end, source.length - ByteLines.LINE_BYTES);
        int index = start;
        for (; entry < endEntry && index < sourceLimit; entry++) {
            int bodyBytes = ByteReader.getInt(source, index);
            int body = index + Integer.BYTES;
            if (((MAX_SHORT_BODY_BYTES - bodyBytes)
                            | (targetLimit - next - bodyBytes)
                            | (sourceLimit - body - bodyBytes))
                    < 0) {
                break;
            }
            int length = (FIXED_FIELD_BYTES + deltaBytes + bodyBytes) << 1;
            int secondByteCount = (0x7F - length) >>> 31;
            ByteWriter.putInt(target, next, length + (length & ~0x7F) + (secondByteCount << 7));
            next += 3 + secondByteCount;
            int delta = (firstDelta + entry) << 1;
            delta += delta & ~0x7F;
            ByteWriter.putInt(target, next, (delta + (delta & ~0x7FFF)) | continuationBits);
            entries[entry] = RecordBlock.toEntry(next + 1, source[body]);
            next += deltaBytes;
            ByteLines.copyLine(source, body, target, next);
            for (int copied = ByteLines.LINE_BYTES; copied < bodyBytes; copied += ByteLines.LINE_BYTES) {
                ByteLines.copyLine(source, body + copied, target, next + copied);
            }
            next += bodyBytes;
            target[next++] = 0;
            index = body + bodyBytes;
        }
        block.setSize(entry, next);
        return index;
    }

    private int frameRecord(byte[] source, int start, RecordBlock block, Runnable blockConsumer) {
        int bodyBytes = ByteReader.getInt(source, start);
        int index = start + Integer.BYTES;
        int end = index + bodyBytes;
        byte[] target = block.getBytes();
        int deltaBytes = ByteWriter.putVarint(target, block.getLength(), recordCount) - block.getLength();
        int next = ByteWriter.putVarint(target, block.getLength(), (long) FIXED_FIELD_BYTES + deltaBytes + bodyBytes);
        target[next++] = 0;
        target[next++] = 0;
        block.getEntries()[block.getRecordCount()] = RecordBlock.toEntry(next + 1, source[index]);
        next = ByteWriter.putVarint(target, next, recordCount++);
        byteCount += next - block.getLength() + bodyBytes + NO_HEADERS.length;
        block.setSize(block.getRecordCount() + 1, next);
        index += block.appendBytes(source, index, end - index);
        while (block.getLength() == RecordBlock.MAX_BYTES) {
            blockConsumer.run();
            index += block.appendBytes(source, index, end - index);
        }
        var _ = block.appendBytes(NO_HEADERS, 0, NO_HEADERS.length);
        if (block.getRecordCount() == 0) {
            blockConsumer.run();
        }
        return end;
    }
}
