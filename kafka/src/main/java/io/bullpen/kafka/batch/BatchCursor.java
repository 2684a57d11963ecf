package io.bullpen.kafka.batch;

import io.bullpen.data.ByteReader;
import io.bullpen.data.ByteSlice;
import io.bullpen.environment.log.RecordCursor;
import java.util.Iterator;
import java.util.List;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.jspecify.annotations.Nullable;

/** Reads the records of fetched batches in place. {@link RecordBlock} shows their layout. */
public final class BatchCursor implements RecordCursor {
    private final Iterator<IncomingBatch> batches;
    private final long startOffset;
    private final BatchDecompressor decompressor;

    private byte[] array = ByteSlice.EMPTY.array();
    private int batchEnd;
    private long baseOffset;
    private long baseTimestampMillis;
    private boolean logAppendTime;

    private int index;
    private int recordEnd;
    private long offset;
    private long timestampDeltaMillis;
    private int keyOffset;
    private int keyLength;
    private int valueOffset;
    private int valueLength;

    /** Skips the records below {@code startOffset}, which a broker returns as part of the first batch. */
    public BatchCursor(List<IncomingBatch> batches, long startOffset, BatchDecompressor decompressor) {
        this.batches = batches.iterator();
        this.startOffset = startOffset;
        this.decompressor = decompressor;
    }

    @Override
    public boolean advance() {
        do {
            while (recordEnd >= batchEnd) {
                if (!batches.hasNext()) {
                    return false;
                }
                openBatch(batches.next());
            }
            readRecord();
        } while (offset < startOffset);
        return true;
    }

    @Override
    public long getOffset() {
        return offset;
    }

    @Override
    public long getTimestampMillis() {
        return logAppendTime ? baseTimestampMillis : baseTimestampMillis + timestampDeltaMillis;
    }

    @Override
    public byte[] getValueArray() {
        return array;
    }

    @Override
    public int getValueOffset() {
        return valueOffset;
    }

    @Override
    public int getValueLength() {
        return valueLength;
    }

    @Override
    public @Nullable ByteSlice getKey() {
        return keyLength < 0 ? null : new ByteSlice(array, keyOffset, keyLength);
    }

    @Override
    public @Nullable ByteSlice findHeader(String name) {
        int headersStart = valueOffset + Math.max(valueLength, 0);
        ByteReader headers = new ByteReader(new ByteSlice(array, headersStart, recordEnd - headersStart));
        ByteSlice lastValue = null;
        for (int remaining = headers.readVarintAsInt(); remaining > 0; remaining--) {
            String headerName = headers.readString();
            int length = headers.readVarintAsInt();
            ByteSlice value = length < 0 ? null : headers.readBytes(length);
            if (headerName.equals(name)) {
                lastValue = value;
            }
        }
        return lastValue;
    }

    private void openBatch(IncomingBatch batch) {
        DefaultRecordBatch header = batch.header();
        baseOffset = header.baseOffset();
        logAppendTime = header.timestampType() == TimestampType.LOG_APPEND_TIME;
        baseTimestampMillis = logAppendTime ? header.maxTimestamp() : header.baseTimestamp();
        ByteSlice records = decompressor.decompressRecords(batch);
        array = records.array();
        recordEnd = records.offset();
        batchEnd = records.offset() + records.length();
    }

    private void readRecord() {
        index = recordEnd;
        int length = (int) readVarint();
        recordEnd = index + length;
        index++; // attributes
        timestampDeltaMillis = readVarint();
        offset = baseOffset + readVarint();
        keyLength = (int) readVarint();
        keyOffset = index;
        index += Math.max(keyLength, 0);
        valueLength = (int) readVarint();
        valueOffset = index;
    }

    /** Checks no limit, unlike {@link ByteReader}: the broker validated the records, and the checksum covers them. */
    private long readVarint() {
        int next = index;
        long last = array[next++];
        long encoded = last & 0x7F;
        for (int shift = 7; last < 0; shift += 7) {
            last = array[next++];
            encoded |= (last & 0x7F) << shift;
        }
        index = next;
        return (encoded >>> 1) ^ -(encoded & 1);
    }
}
