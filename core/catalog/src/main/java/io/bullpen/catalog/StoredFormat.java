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
import java.util.Arrays;
import java.util.Locale;
import java.util.Objects;
import java.util.function.Supplier;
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
 * <p>A blob has the same layout. Its payload begins with its key, so that a file under another name is refused too.
 *
 * <p>A release writes the latest version of each format and reads all earlier ones. See docs/testing.md.
 */
public enum StoredFormat {
    CATALOG(4),
    POSITION(4),
    CHECKPOINT(4),
    ARCHIVE(4),
    INDEX(4);

    public static final int MAX_PAYLOAD_BYTES = 256 << 10;

    private static final int FIRST_VERSION = 1;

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
            encodeEnvelope(part, payload.getRemaining() == 0, ByteSlice.EMPTY, bytes);
            EncodedRecords.appendRecord(records, ByteSlice.ofUtf8(key), part.toSlice());
        } while (payload.getRemaining() > 0);
        return new RecordChunk(partition, records.toSlice());
    }

    /** Appends the payload of the current record to {@code value}, and returns true if that completes the value. */
    public boolean decodeRecord(RecordCursor record, ByteWriter value) {
        return decodeValue(record.getOffset(), record.getValue(), value);
    }

    public ByteSlice encodeBlob(String key, ByteSlice value) {
        ByteSlice keyBytes = ByteSlice.ofUtf8(key);
        ByteWriter blob = new ByteWriter(HEADER_BYTES + keyBytes.length() + value.length());
        encodeEnvelope(blob, /* last= */ true, keyBytes, value);
        return blob.toSlice();
    }

    /** Returns the value of the blob {@code key} of the store at {@code url}. */
    public ByteSlice decodeBlob(String key, ByteSlice blob, String url) {
        Supplier<String> subject = () -> "file %s at %s".formatted(key, url);
        ByteReader payload = new ByteReader(openEnvelope(blob, subject));
        byte[] keyBytes = ByteSlice.ofUtf8(key).array();
        if (!Arrays.equals(
                keyBytes,
                payload.readBytes(Math.min(keyBytes.length, payload.getRemaining()))
                        .copyBytes())) {
            throw refuseValue(subject, "is corrupt: it was written under another name");
        }
        return payload.readBytes(payload.getRemaining());
    }

    boolean decodeValue(long offset, @Nullable ByteSlice bytes, ByteWriter value) {
        ByteSlice payload =
                openEnvelope(Objects.requireNonNullElse(bytes, ByteSlice.EMPTY), () -> "record at offset " + offset);
        value.writeBytes(payload.array(), payload.offset(), payload.length());
        return payload.array()[payload.offset() - 1] == 1;
    }

    /** Replaces the contents of {@code target}. */
    private void encodeEnvelope(ByteWriter target, boolean last, ByteSlice prefix, ByteSlice payload) {
        target.setLength(Integer.BYTES);
        target.writeByte(version);
        target.writeByte(last ? 1 : 0);
        target.writeBytes(prefix.array(), prefix.offset(), prefix.length());
        target.writeBytes(payload.array(), payload.offset(), payload.length());
        ByteWriter.putInt(target.getArray(), 0, computeChecksum(target.toSlice()));
    }

    /** Returns the payload, which follows the header in its array. */
    private ByteSlice openEnvelope(ByteSlice bytes, Supplier<String> subject) {
        if (bytes.length() < HEADER_BYTES
                || ByteReader.getInt(bytes.array(), bytes.offset()) != computeChecksum(bytes)) {
            throw refuseValue(subject, "is corrupt: its checksum does not match");
        }
        int storedVersion = bytes.array()[bytes.offset() + Integer.BYTES];
        if (storedVersion < FIRST_VERSION || storedVersion > version) {
            throw refuseValue(
                    subject,
                    "has format version %d, but this release reads versions %d to %d; upgrade Bullpen"
                            .formatted(storedVersion, FIRST_VERSION, version));
        }
        return new ByteSlice(bytes.array(), bytes.offset() + HEADER_BYTES, bytes.length() - HEADER_BYTES);
    }

    private static int computeChecksum(ByteSlice record) {
        CRC32C checksum = new CRC32C();
        checksum.update(record.array(), record.offset() + Integer.BYTES, record.length() - Integer.BYTES);
        return (int) checksum.getValue();
    }

    private QueryException refuseValue(Supplier<String> subject, String problem) {
        return new QueryException(
                SqlState.DATA_CORRUPTED,
                "the %s %s %s".formatted(name().toLowerCase(Locale.ROOT), subject.get(), problem));
    }
}
