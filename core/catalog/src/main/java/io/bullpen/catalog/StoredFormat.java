package io.bullpen.catalog;

import io.bullpen.data.ByteReader;
import io.bullpen.data.ByteSlice;
import io.bullpen.data.ByteWriter;
import io.bullpen.data.EncodedRecords;
import io.bullpen.data.QueryException;
import io.bullpen.data.SqlState;
import io.bullpen.environment.log.LogPartition;
import io.bullpen.environment.log.RecordChunk;
import io.bullpen.environment.log.RecordCursor;
import java.util.Locale;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The envelope of everything that Bullpen stores for itself. A value of any size is split into consecutive records of
 * one transaction, each with this layout:
 *
 * <pre>
 * | CRC-32C of the rest: int32 | format version: byte | 1 in the last record, else 0: byte | payload |
 * </pre>
 *
 * <p>A release writes the latest version of each format and reads all earlier ones. See docs/upgrading.md.
 */
public enum StoredFormat {
    CATALOG(4),
    POSITION(4),
    CHECKPOINT(4),
    ARCHIVE(4),
    INDEX(4);

    private static final int FIRST_VERSION = 1;
    private static final int MAX_PAYLOAD_BYTES = 256 << 10;
    private static final int HEADER_BYTES = Integer.BYTES + 2;

    private final int version;

    StoredFormat(int version) {
        this.version = version;
    }

    public RecordChunk encodeRecords(LogPartition partition, String key, ByteSlice value) {
        ByteWriter records = new ByteWriter(value.length() + value.length() / 1024 + 128);
        ByteWriter part = new ByteWriter();
        ByteReader payload = new ByteReader(value);
        do {
            ByteSlice bytes = payload.readBytes(Math.min(MAX_PAYLOAD_BYTES, payload.getRemaining()));
            part.setLength(Integer.BYTES);
            part.writeByte(version);
            part.writeByte(payload.getRemaining() == 0 ? 1 : 0);
            part.writeBytes(bytes.array(), bytes.offset(), bytes.length());
            ByteWriter.putInt(part.getArray(), 0, computeChecksum(part.toSlice()));
            EncodedRecords.appendRecord(records, ByteSlice.ofUtf8(key), part.toSlice());
        } while (payload.getRemaining() > 0);
        return new RecordChunk(partition, records.toSlice());
    }

    /** Appends the payload of the current record to {@code value}, and returns true if that completes the value. */
    public boolean decodeRecord(RecordCursor record, ByteWriter value) {
        return decodeValue(record.getOffset(), record.getValue(), value);
    }

    boolean decodeValue(long offset, @Nullable ByteSlice bytes, ByteWriter value) {
        if (bytes == null
                || bytes.length() < HEADER_BYTES
                || ByteReader.getInt(bytes.array(), bytes.offset()) != computeChecksum(bytes)) {
            throw refuseRecord(offset, "is corrupt: its checksum does not match");
        }
        int storedVersion = bytes.array()[bytes.offset() + Integer.BYTES];
        if (storedVersion < FIRST_VERSION || storedVersion > version) {
            throw refuseRecord(
                    offset,
                    "has format version %d, but this release reads versions %d to %d; upgrade Bullpen"
                            .formatted(storedVersion, FIRST_VERSION, version));
        }
        value.writeBytes(bytes.array(), bytes.offset() + HEADER_BYTES, bytes.length() - HEADER_BYTES);
        return bytes.array()[bytes.offset() + HEADER_BYTES - 1] == 1;
    }

    private static int computeChecksum(ByteSlice record) {
        CRC32C checksum = new CRC32C();
        checksum.update(record.array(), record.offset() + Integer.BYTES, record.length() - Integer.BYTES);
        return (int) checksum.getValue();
    }

    private QueryException refuseRecord(long offset, String problem) {
        return new QueryException(
                SqlState.DATA_CORRUPTED,
                "the %s record at offset %d %s".formatted(name().toLowerCase(Locale.ROOT), offset, problem));
    }
}
