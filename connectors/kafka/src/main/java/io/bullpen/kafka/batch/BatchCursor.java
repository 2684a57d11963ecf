package io.bullpen.kafka.batch;

import io.bullpen.data.ByteReader;
import io.bullpen.data.ByteSlice;
import io.bullpen.data.RecordValues;
import io.bullpen.environment.log.LogException;
import io.bullpen.environment.log.RecordCursor;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.jspecify.annotations.Nullable;

/** Reads the records of fetched batches in place. {@link RecordFramer} shows their layout. */
public final class BatchCursor implements RecordCursor {
    private static final ThreadLocal<BatchDecompressor> THREAD_DECOMPRESSORS =
            ThreadLocal.withInitial(BatchDecompressor::new);

    private final List<IncomingBatch> batches;
    private final BatchDecompressor decompressor;

    private final ParsedRecords records;

    private long startOffset;
    private int nextBatchIndex;
    private long baseOffset;
    private long baseTimestampMillis;
    private boolean logAppendTime;
    private @Nullable DefaultRecordBatch oversizedBatch;

    /** The index of the current record in {@link #records}. */
    private int current;

    /** Skips the records below {@code startOffset}, which a broker returns as part of the first batch. */
    public BatchCursor(List<IncomingBatch> batches, long startOffset, BatchDecompressor decompressor) {
        this.batches = batches;
        this.startOffset = startOffset;
        this.decompressor = decompressor;
        records = new ParsedRecords(batches.isEmpty() ? 0 : RecordValues.CAPACITY);
    }

    /** Reads the {@code bytes} of an {@link EncodedBatch}. */
    public static BatchCursor openEncodedBatch(ByteSlice bytes) {
        ByteBuffer buffer =
                ByteBuffer.wrap(bytes.array(), bytes.offset(), bytes.length()).slice();
        int headerBytes = DefaultRecordBatch.RECORD_BATCH_OVERHEAD;
        var batch = new IncomingBatch(
                (DefaultRecordBatch) MemoryRecords.readableRecords(buffer).firstBatch(),
                new ByteSlice(bytes.array(), bytes.offset() + headerBytes, bytes.length() - headerBytes));
        return new BatchCursor(List.of(batch), 0, new BatchDecompressor());
    }

    @Override
    public Optional<EncodedBatch> findOversizedBatch() {
        return Optional.ofNullable(oversizedBatch).map(batch -> {
            ByteBuffer bytes = ByteBuffer.allocate(batch.sizeInBytes());
            batch.writeTo(bytes);
            return new EncodedBatch(batch.nextOffset(), new ByteSlice(bytes.array(), 0, bytes.capacity()));
        });
    }

    @Override
    public boolean advance() {
        return ++current < records.count || parseNextRecords();
    }

    @Override
    public boolean advanceTo(long offset) {
        startOffset = Math.max(startOffset, offset);
        // Where offsets are consecutive, the index follows from the offset.
        if (current < records.count && offset > getOffset()) {
            int target = (int) Math.min(current + (offset - getOffset()), records.count - 1L);
            current = baseOffset + records.offsetDeltas[target] <= offset && target > current ? target - 1 : current;
        }
        return RecordCursor.super.advanceTo(offset);
    }

    @Override
    public List<Batch> listBatches() {
        return batches.stream()
                .map(batch -> new Batch(
                        batch.header().baseOffset(),
                        () -> new BatchCursor(List.of(batch), 0, THREAD_DECOMPRESSORS.get())))
                .toList();
    }

    @Override
    public long getOffset() {
        return baseOffset + records.offsetDeltas[current];
    }

    @Override
    public long getTimestampMillis() {
        return logAppendTime ? baseTimestampMillis : baseTimestampMillis + records.timestampDeltasMillis[current];
    }

    @Override
    public boolean hasLogAppendTime() {
        return logAppendTime;
    }

    @Override
    public byte[] getValueArray() {
        return records.array;
    }

    @Override
    public int getValueOffset() {
        return records.valueOffsets[current];
    }

    @Override
    public int getValueLength() {
        return records.valueLengths[current];
    }

    @Override
    public void peekValues(RecordValues values, int maxCount) {
        values.reset(records.array);
        values.addValues(
                records.valueOffsets,
                records.valueLengths,
                current,
                current + Math.min(maxCount, records.count - current));
    }

    @Override
    public int peekConsecutiveRecords(int maxCount, int maxValueBytes, long[] timestampsMillis) {
        int firstDelta = records.offsetDeltas[current];
        long deltaMask = logAppendTime ? 0 : -1;
        int count = 0;
        for (; count < maxCount; count++) {
            int valueLength = records.valueLengths[current + count];
            if ((valueLength | (maxValueBytes - valueLength)) < 0
                    || records.offsetDeltas[current + count] != firstDelta + count) {
                break;
            }
            timestampsMillis[count] =
                    baseTimestampMillis + (records.timestampDeltasMillis[current + count] & deltaMask);
        }
        return count;
    }

    @Override
    public @Nullable ByteSlice getKey() {
        return records.openReader(records.bodyStarts[current]).readNullableSlice();
    }

    @Override
    public @Nullable ByteSlice findHeader(String name) {
        ByteReader headers = openHeaders();
        ByteSlice lastValue = null;
        for (int remaining = headers.readVarintAsInt(); remaining > 0; remaining--) {
            String headerName = headers.readString();
            ByteSlice value = headers.readNullableSlice();
            if (headerName.equals(name)) {
                lastValue = value;
            }
        }
        return lastValue;
    }

    @Override
    public SortedMap<String, ByteSlice> listHeaders() {
        ByteReader headers = openHeaders();
        SortedMap<String, ByteSlice> values = new TreeMap<>();
        for (int remaining = headers.readVarintAsInt(); remaining > 0; remaining--) {
            values.compute(headers.readString(), (_, _) -> headers.readNullableSlice());
        }
        return values;
    }

    @Override
    public void rewind(int count) {
        current -= count;
    }

    private ByteReader openHeaders() {
        return records.openReader(getValueOffset() + Math.max(getValueLength(), 0));
    }

    /** Moves to the first record that is not yet parsed and not below the start offset, if there is one. */
    private boolean parseNextRecords() {
        do {
            while (!records.parseRecords()) {
                if (nextBatchIndex == batches.size()) {
                    return false;
                }
                IncomingBatch batch = batches.get(nextBatchIndex++);
                if (batch.header().lastOffset() >= startOffset) {
                    openBatch(batch);
                }
            }
            current = 0;
            while (current < records.count && getOffset() < startOffset) {
                current++;
            }
        } while (current == records.count);
        return true;
    }

    private void openBatch(IncomingBatch batch) {
        DefaultRecordBatch header = batch.header();
        baseOffset = header.baseOffset();
        logAppendTime = header.timestampType() == TimestampType.LOG_APPEND_TIME;
        baseTimestampMillis = logAppendTime ? header.maxTimestamp() : header.baseTimestamp();
        try {
            records.openBatch(decompressor.decompressRecords(batch));
        } catch (LogException refusal) {
            oversizedBatch = header;
            throw refusal;
        }
    }
}
