package io.bullpen.kafka.batch;

import io.bullpen.data.ByteSlice;
import io.bullpen.data.ByteWriter;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.utils.internals.BufferSupplier;

/** Decompresses one batch at a time into a reused buffer, which stays in the processor's cache while it is decoded. */
public final class BatchDecompressor {
    private static final int READ_BYTES = 64 << 10;

    private final BufferSupplier codecBuffers = BufferSupplier.create();
    private final ByteWriter records = new ByteWriter();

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
        } catch (IOException e) {
            throw new UncheckedIOException(
                    "cannot decompress the %s batch at offset %d"
                            .formatted(type, batch.header().baseOffset()),
                    e);
        }
        return records.toSlice();
    }
}
