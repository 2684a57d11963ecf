package io.bullpen.generator;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class WatermarkTimelineTest {
    @Test
    void forgetsOldEntriesInsteadOfAnsweringWithALaterTime() {
        WatermarkTimeline timeline = new WatermarkTimeline();
        for (long tick = 0; tick < 2_500_000; tick++) {
            timeline.recordWatermark(tick * 10, tick);
        }
        assertThat(timeline.findSendTimeNanos(15)).isEmpty();
        assertThat(timeline.findSendTimeNanos(15_000_000)).hasValue(1_500_000);
        assertThat(timeline.findSendTimeNanos(24_000_001)).hasValue(2_400_001);
        assertThat(timeline.findSendTimeNanos(25_000_000)).isEmpty();
    }
}
