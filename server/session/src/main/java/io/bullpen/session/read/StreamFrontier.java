package io.bullpen.session.read;

import static io.bullpen.data.SaturatingMath.addSaturated;

import io.bullpen.catalog.SourcePoint;
import org.jspecify.annotations.Nullable;

/**
 * How far the records of a stream reach.
 *
 * @param newestNanos the highest time of a row or below a watermark
 * @param lowestWatermark null if the statement reads the stream only up to {@code newestNanos}, and requires those rows to be final
 */
record StreamFrontier(long newestNanos, @Nullable SourcePoint lowestWatermark) {
    /** Returns the last time at which no further row is accepted. */
    long getFinalNanos() {
        return lowestWatermark == null ? newestNanos : addSaturated(lowestWatermark.watermarkNanos(), -1);
    }
}
