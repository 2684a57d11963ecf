package io.bullpen.runtime.join;

import static io.bullpen.data.SaturatingMath.addSaturated;

import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;

/**
 * Selects the rows of an interval join with a bitmap. Each demanded partner sets a bit for each <em>bucket</em> of time that its interval
 * overlaps, by a hash of that bucket, its key and its fingerprint.
 */
final class IntervalPruner implements RowPruner {
    /** A partner sets up to three. */
    private static final int BITS_PER_PARTNER = 64;

    private static final int MAX_BITMAP_WORDS = 1 << 17;
    private static final long KEY_FACTOR = 0xBF58476D1CE4E5B9L;
    private static final long HASH_FACTOR = 0x9E3779B97F4A7C15L;
    private static final int HASH_SHIFT = Long.SIZE - Integer.numberOfTrailingZeros(MAX_BITMAP_WORDS * Long.SIZE);

    private final RowSummaries summaries;
    private final JoinInput partners;

    // These two bound the time of a row minus that of its partner.
    private final long lowerNanos;
    private final long upperNanos;

    private final int bucketShift;
    private long firstRetainedNanos;
    private long[] bitmap = {};
    private int wordCount;

    IntervalPruner(JoinInput input, JoinInput partners, long lowerNanos, long upperNanos) {
        summaries = input.getSummaries();
        this.partners = partners;
        this.lowerNanos = lowerNanos;
        this.upperNanos = upperNanos;
        bucketShift = Long.SIZE - 1 - Long.numberOfLeadingZeros(Math.max(1, upperNanos - lowerNanos));
    }

    @Override
    public void beginRows(long startNanos, long newFirstRetainedNanos) {
        firstRetainedNanos = newFirstRetainedNanos;
        RowLog log = partners.getLog();
        long maxPartnerCount = log.getLiveBytes() / log.getRowBytes();
        wordCount =
                Integer.highestOneBit(Math.clamp(maxPartnerCount * BITS_PER_PARTNER / Long.SIZE, 1, MAX_BITMAP_WORDS));
        bitmap = LongArrays.grow(bitmap, wordCount, 0);
        Arrays.fill(bitmap, 0, wordCount, 0);
        log.getSegments()
                .visitOverlapping(
                        addSaturated(startNanos, -upperNanos),
                        addSaturated(firstRetainedNanos, -lowerNanos),
                        segment ->
                                log.visitChunks(segment, (keyId, _, chunk) -> addPartners(keyId, chunk, startNanos)));
    }

    @Override
    public int selectRows(KeyRuns runs, long[] times, int[] rows) {
        int rowCount = runs.getRowCount();
        int[] keyIds = runs.readRowKeyIds();
        long[] fingerprints = summaries.hasFingerprints() ? summaries.getBatchFingerprints() : times;
        long fingerprintMask = summaries.hasFingerprints() ? -1 : 0;
        long[] words = bitmap;
        int wordMask = wordCount - 1;
        long retainedNanos = firstRetainedNanos;
        int count = 0;
        for (int row = 0; row < rowCount; row++) {
            long timeNanos = times[row];
            int bit = hashBucket(keyIds[row], fingerprints[row] & fingerprintMask, timeNanos >> bucketShift);
            rows[count] = row;
            // The halves of two times have a difference without an overflow, and keep at most one more nanosecond.
            count += (int) ((words[(bit >>> 6) & wordMask] >>> bit)
                            | (~((timeNanos >> 1) - (retainedNanos >> 1)) >>> 63))
                    & 1;
        }
        return count;
    }

    @Override
    public long getHeapBytes() {
        return (long) bitmap.length * Long.BYTES;
    }

    private static int hashBucket(int keyId, long fingerprint, long bucket) {
        return (int) (((keyId * KEY_FACTOR + fingerprint + bucket) * HASH_FACTOR) >>> HASH_SHIFT);
    }

    private void addPartners(int keyId, long chunk, long startNanos) {
        RowLog log = partners.getLog();
        for (long row = chunk + log.getHeaderBytes(), last = log.getLastRow(chunk);
                row <= last;
                row += log.getRowBytes()) {
            long lastNanos = addSaturated(RowFormat.getTime(row), upperNanos);
            if (lastNanos >= startNanos && partners.isDemanded(row)) {
                long fingerprint = summaries.hasFingerprints()
                        ? partners.getSummaries().getFingerprint(partners.getSummary(row))
                        : 0;
                long firstBucket = addSaturated(RowFormat.getTime(row), lowerNanos) >> bucketShift;
                for (long offset = (lastNanos >> bucketShift) - firstBucket; offset >= 0; offset--) {
                    int bit = hashBucket(keyId, fingerprint, firstBucket + offset);
                    bitmap[(bit >>> 6) & (wordCount - 1)] |= 1L << bit;
                }
            }
        }
    }
}
