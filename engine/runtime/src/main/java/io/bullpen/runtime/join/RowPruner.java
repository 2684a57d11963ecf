package io.bullpen.runtime.join;

import static io.bullpen.data.SaturatingMath.addSaturated;

import io.bullpen.plan.logical.JoinRange;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;

/**
 * Selects the rows of a batch that a join must store, once it has all of the step's rows of the other input, the <em>partners</em>. A
 * row that expires with the step is omitted unless it can pair with a partner. So the state after the step is the same.
 */
final class RowPruner {
    /** One in this many fingerprints passes the bitmap by chance, at most. */
    private static final int BITS_PER_FINGERPRINT = 32;

    private static final int MAX_BITMAP_WORDS = 1 << 15;

    private final RowSummaries summaries;
    private final JoinInput partners;
    private final KeyRows partnerRows;
    private final KeyRows.Cursor partner;
    private final boolean asOf;

    // These two bound the time of a row's partner minus its own.
    private final long lowerNanos;
    private final long upperNanos;

    private int[] rows = {};
    private int count;
    private long[] bitmap = {};

    /** {@code inputIndex} is that of {@code input}. The left rows of an outer join have results without a partner, so they cannot be pruned. */
    RowPruner(JoinRange range, int inputIndex, JoinInput input, JoinInput partners) {
        this.partners = partners;
        summaries = input.getSummaries();
        partnerRows = new KeyRows(partners);
        partner = partnerRows.new Cursor();
        asOf = range.asOf();
        lowerNanos = inputIndex == 0 ? range.lowerNanos() : -range.upperNanos();
        upperNanos = inputIndex == 0 ? range.upperNanos() : asOf ? lowerNanos : -range.lowerNanos();
    }

    /** Returns the rows that {@link #selectRows} has selected, in ascending order. */
    int[] getRows() {
        return rows;
    }

    long getHeapBytes() {
        return partnerRows.getHeapBytes() + (long) rows.length * Integer.BYTES + (long) bitmap.length * Long.BYTES;
    }

    /** Returns the number of selected rows, which include those with a key from {@code firstRetainedNanos} on. */
    int selectRows(KeyRuns runs, long[] times, long firstRetainedNanos) {
        rows = IntArrays.grow(rows, runs.getRowCount() + 1, 0);
        count = 0;
        int[] starts = runs.getStarts();
        int[] keyIds = runs.getKeyIds();
        partners.getLog().prefetchKeys(keyIds, runs.getCount());
        for (int run = 0; run < runs.getCount(); run++) {
            if (keyIds[run] != RowLog.NO_KEY) {
                int firstRetained = findRow(times, starts[run], starts[run + 1], firstRetainedNanos);
                if (firstRetained > starts[run]) {
                    selectExpiringRows(keyIds[run], times, starts[run], firstRetained);
                }
                addRows(firstRetained, starts[run + 1]);
            }
        }
        return count;
    }

    /** Returns the first row from {@code start} with at least {@code timeNanos}, or {@code end}. */
    private static int findRow(long[] times, int start, int end, long timeNanos) {
        int row = start;
        for (int length = end - start; length > 1; ) {
            int half = length >>> 1;
            row += times[row + half - 1] < timeNanos ? half : 0;
            length -= half;
        }
        return row < end && times[row] < timeNanos ? row + 1 : row;
    }

    private void selectExpiringRows(int keyId, long[] times, int start, int end) {
        long firstNanos = addSaturated(times[start], lowerNanos);
        long lastNanos = addSaturated(times[end - 1], upperNanos);
        partnerRows.loadKey(keyId, firstNanos, lastNanos);
        partner.moveToStart();
        partner.skipBefore(firstNanos);
        if (asOf) {
            selectLastRows(times, start, end, lastNanos);
        } else if (partner.getTimeNanos() > lastNanos) {
            return;
        } else if (summaries.hasFingerprints()) {
            selectEqualRows(start, end, lastNanos);
        } else {
            selectRowsInRange(times, start, end, lastNanos);
        }
    }

    /** Selects the match of each partner, and the last row, which is that of any later partner. */
    private void selectLastRows(long[] times, int start, int end, long lastNanos) {
        for (int row = start; partner.getTimeNanos() < lastNanos; ) {
            long matchNanos = partner.getTimeNanos() - lowerNanos;
            while (times[row + 1] <= matchNanos) {
                row++;
            }
            rows[count++] = row;
            partner.skipBefore(addSaturated(times[++row], lowerNanos));
        }
        rows[count++] = end - 1;
    }

    private void selectRowsInRange(long[] times, int start, int end, long lastNanos) {
        for (int row = start; row < end && partner.getTimeNanos() <= lastNanos; partner.advance()) {
            if (partners.isDemanded(partner.getAddress())) {
                long partnerNanos = partner.getTimeNanos();
                int first = findRow(times, row, end, addSaturated(partnerNanos, -upperNanos));
                long lastMatchNanos = addSaturated(partnerNanos, -lowerNanos);
                for (row = first; row < end && times[row] <= lastMatchNanos; row++) {
                    rows[count++] = row;
                }
            }
        }
    }

    /** Selects at least the rows with the fingerprint of a partner up to {@code lastNanos}. */
    private void selectEqualRows(int start, int end, long lastNanos) {
        long bitCount = (long) BITS_PER_FINGERPRINT * Integer.highestOneBit(-partner.getIndex()) * 2;
        int wordCount = (int) Math.min(bitCount / Long.SIZE, MAX_BITMAP_WORDS);
        bitmap = LongArrays.grow(bitmap, wordCount, 0);
        long[] words = bitmap;
        Arrays.fill(words, 0, wordCount, 0);
        for (RowSummaries others = partners.getSummaries(); partner.getTimeNanos() <= lastNanos; partner.advance()) {
            long summary = partners.getSummary(partner.getAddress());
            long fingerprint = others.getFingerprint(summary);
            long mask = others.getMask(summary);
            words[(int) (fingerprint >>> 6) & (wordCount - 1)] |= (mask | -mask) >>> 63 << fingerprint;
        }
        long[] fingerprints = summaries.getBatchFingerprints();
        int selectedCount = count;
        for (int row = start; row < end; row++) {
            long fingerprint = fingerprints[row];
            rows[selectedCount] = row;
            selectedCount += (int) (words[(int) (fingerprint >>> 6) & (wordCount - 1)] >>> fingerprint) & 1;
        }
        count = selectedCount;
    }

    private void addRows(int start, int end) {
        for (int row = start; row < end; row++) {
            rows[count + row - start] = row;
        }
        count += end - start;
    }
}
