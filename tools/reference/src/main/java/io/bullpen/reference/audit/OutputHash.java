package io.bullpen.reference.audit;

import io.bullpen.catalog.QueryEntry;
import io.bullpen.data.Column;
import io.bullpen.reference.encoding.RowFormats;
import io.bullpen.reference.store.RecordStore;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.List;
import java.util.Objects;
import org.apache.commons.codec.digest.DigestUtils;

/**
 * The sum, modulo 2^256, of the SHA-256 digests of a query's committed records. Rows with different keys may be
 * committed in any order, so only a commutative hash is reproducible.
 */
public final class OutputHash {
    private static final BigInteger MODULUS = BigInteger.ONE.shiftLeft(256);

    private BigInteger sum = BigInteger.ZERO;
    private long rowCount;

    private OutputHash() {}

    /** Omits the rows whose first TIMESTAMP column is outside {@code period}. */
    static OutputHash computeHash(RecordStore store, QueryEntry entry, AuditPeriod period) {
        OutputHash hash = new OutputHash();
        List<Column> columns = entry.query().plan().columns();
        boolean bounded = !period.equals(AuditPeriod.UNBOUNDED);
        store.scanTopic(entry.topic(), record -> {
            byte[] value = Objects.requireNonNullElse(record.value(), new byte[0]);
            Long timeNanos = bounded
                    ? RowFormats.decodeFirstTimestamp(
                            value, columns, entry.query().format())
                    : null;
            if (timeNanos == null || period.contains(timeNanos)) {
                hash.addRecord(Objects.requireNonNullElse(record.key(), new byte[0]), value);
            }
        });
        return hash;
    }

    public long getRowCount() {
        return rowCount;
    }

    public String formatHex() {
        return "%064x".formatted(sum.mod(MODULUS));
    }

    private void addRecord(byte[] key, byte[] value) {
        MessageDigest digest = DigestUtils.getSha256Digest();
        digest.update(ByteBuffer.allocate(Integer.BYTES).putInt(0, key.length));
        digest.update(key);
        sum = sum.add(new BigInteger(1, digest.digest(value)));
        rowCount++;
    }
}
