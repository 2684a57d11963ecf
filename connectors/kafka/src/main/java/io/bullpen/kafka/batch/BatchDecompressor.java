package io.bullpen.kafka.batch;

import io.bullpen.data.ByteSlice;
import io.bullpen.data.ByteWriter;
import io.bullpen.environment.log.LogException;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.utils.internals.BufferSupplier;
import org.jspecify.annotations.Nullable;

/** Decompresses one batch at a time into a reused buffer, which stays in the processor's cache while it is decoded. */
public final class BatchDecompressor {
    private static final int READ_BYTES = 64 << 10;

    /** Coordinators set this property, because a failed allocation ends them. On a worker, it stops only a task. */
    private static final @Nullable Integer HEAP_DIVISOR = Integer.getInteger("bullpen.batchHeapDivisor");

    private static final int MAX_BYTES = HEAP_DIVISOR == null
            ? ByteWriter.MAX_CAPACITY
            : (int) Math.min(Runtime.getRuntime().maxMemory() / HEAP_DIVISOR, ByteWriter.MAX_CAPACITY);

    private final BufferSupplier codecBuffers = BufferSupplier.create();
    private final ByteWriter records = new ByteWriter(64, MAX_BYTES);

    /** Returns the records of {@code batch}, valid until the next call. */
    ByteSlice decompressRecords(IncomingBatch batch) {
        CompressionType type = batch.header().compressionType();
        ByteSlice payload = batch.payload();
        if (type == CompressionType.NONE) {
            return payload;
        }
        ByteBuffer source = ByteBuffer.wrap(payload.array(), payload.offset(), payload.length());
        records.setLength(0);
        try (InputStream input =
                Compression.of(type).build().wrapForInput(source, batch.header().magic(), codecBuffers)) {
            int byteCount;
            while ((byteCount = input.read(records.reserve(READ_BYTES), records.getLength(), READ_BYTES)) >= 0) {
                records.setLength(records.getLength() + byteCount);
            }
        } catch (ByteWriter.CapacityException e) {
            throw new LogException(
                    LogException.Reason.REFUSED,
                    "the %s batch at offset %d decompresses to more than %d MiB; give the coordinators a larger heap, or the producer smaller batches"
                            .formatted(type, batch.header().baseOffset(), MAX_BYTES >> 20),
                    e);
        } catch (IOException e) {
            throw new UncheckedIOException(
                    "cannot decompress the %s batch at offset %d"
                            .formatted(type, batch.header().baseOffset()),
                    e);
        }
        return records.toSlice();
    }
}
