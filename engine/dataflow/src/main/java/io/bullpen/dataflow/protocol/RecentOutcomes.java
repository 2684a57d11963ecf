package io.bullpen.dataflow.protocol;

import io.bullpen.catalog.RecordCounts;

/**
 * What has become of the latest records of one source partition.
 *
 * @param total all records that the dataflow has read
 * @param recent the records of the last one to two minutes
 * @param sinceAdvance the records since the watermark last advanced
 * @param lastRejection why the last rejected record was rejected, or empty
 */
public record RecentOutcomes(RecordCounts total, RecordCounts recent, RecordCounts sinceAdvance, String lastRejection) {
    public static final RecentOutcomes NONE =
            new RecentOutcomes(RecordCounts.ZERO, RecordCounts.ZERO, RecordCounts.ZERO, "");
}
