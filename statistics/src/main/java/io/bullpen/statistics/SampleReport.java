package io.bullpen.statistics;

import io.bullpen.data.ByteSlice;

/**
 * What one reader has seen since its last report.
 *
 * @param rowCount the accepted rows, of which {@code sampledCount} are in {@code columns}
 * @param columns the table's columns and then the sequence, each as {@code VectorCodec} writes it
 * @param sketches one length-prefixed HyperLogLog sketch per VARCHAR column
 */
public record SampleReport(long rowCount, int sampledCount, ByteSlice columns, ByteSlice sketches) {
    public static final int INTERVAL_MILLIS = 1000;
}
