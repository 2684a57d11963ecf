package io.bullpen.statistics;

import io.bullpen.data.ByteSlice;

/**
 * What one reader has seen since its last report.
 *
 * @param rowCount the accepted rows, of which {@code sampledCount} are in {@code rows}
 * @param rows for each row, its values as {@code VectorCodec} writes them, and then its sequence
 * @param sketches one length-prefixed HyperLogLog sketch per VARCHAR column
 */
public record SampleReport(long rowCount, int sampledCount, ByteSlice rows, ByteSlice sketches) {
    public static final int INTERVAL_MILLIS = 1000;
}
