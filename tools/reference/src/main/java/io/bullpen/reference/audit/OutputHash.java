package io.bullpen.reference.audit;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.QueryEntry;
import io.bullpen.environment.log.OffsetRange;
import io.bullpen.reference.store.RecordStore;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.apache.commons.codec.digest.DigestUtils;

/**
 * The sum, modulo 2^256, of the SHA-256 digests of a query's committed records. Rows with different keys may be
 * committed in any order, so only a commutative hash is reproducible.
 */
public final class OutputHash {
    private static final BigInteger MODULUS = BigInteger.ONE.shiftLeft(256);

    private BigInteger sum = BigInteger.ZERO;
    private long rowCount;

    private long untimedRowCount;
    private boolean shortened;

    private OutputHash() {}

    /** Hashes the rows in the topic of {@code entry} whose {@linkplain ResultTimes time} is in {@code period}. */
    static OutputHash computeHash(RecordStore store, Catalog catalog, QueryEntry entry, AuditPeriod period) {
        OutputHash hash = new OutputHash();
        ResultTimes times =
                new ResultTimes(catalog, entry, store.findTopicId(entry.topic()).orElse(null));
        boolean bounded = !period.equals(AuditPeriod.UNBOUNDED) && times.hasTimestampColumn();
        store.scanTopic(entry.topic(), record -> {
            byte[] value = Objects.requireNonNullElse(record.value(), new byte[0]);
            Optional<Boolean> included = bounded ? times.findTime(value).map(period::contains) : Optional.of(true);
            if (included.isEmpty()) {
                hash.untimedRowCount++;
            } else if (included.get()) {
                hash.addRecord(Objects.requireNonNullElse(record.key(), new byte[0]), value);
            }
        });
        List<OffsetRange> stored = store.listOffsets(entry.topic());
        hash.shortened = stored.isEmpty()
                || stored.stream().anyMatch(range -> range.start() > 0)
                || catalog.failures().stream()
                        .anyMatch(failure ->
                                failure.topicDeleted() && failure.topic().equals(entry.topic()));
        return hash;
    }

    /** Describes the rows of {@code query} that may belong in this hash and are not in it. */
    List<String> listWarnings(String query) {
        List<String> warnings = new ArrayList<>();
        if (untimedRowCount > 0) {
            warnings.add("%d rows of %s have no known time, so only an audit without --from and --to hashes them"
                    .formatted(untimedRowCount, query));
        }
        if (shortened) {
            warnings.add("the hash of %s may lack rows, because the first records of its topic are no longer retained"
                    .formatted(query));
        }
        return warnings;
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
