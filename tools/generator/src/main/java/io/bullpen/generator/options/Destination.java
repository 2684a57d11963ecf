package io.bullpen.generator.options;

import io.bullpen.plan.table.DataFormat;
import java.time.Duration;

/**
 * Where and how trades are written.
 *
 * @param linger the interval between the appends of a paced feed
 * @param heartbeatInterval the interval between producer heartbeats on every partition, or zero for none
 */
public record Destination(
        String topic,
        int partitionCount,
        Layout layout,
        DataFormat format,
        Duration linger,
        Duration heartbeatInterval) {
    public static final Destination DEFAULT = of("trades", 64, Layout.SCATTERED, DataFormat.AVRO);

    public Destination {
        Ranges.checkRange("partition count", partitionCount, 1, (int) Short.MAX_VALUE);
        Ranges.checkRange("linger", linger, Ranges.TICK, Duration.ofSeconds(1));
        Ranges.checkOptionalInterval("heartbeat interval", heartbeatInterval);
    }

    /** Returns a destination with a linger of 5 ms and no heartbeats. */
    public static Destination of(String topic, int partitionCount, Layout layout, DataFormat format) {
        return new Destination(topic, partitionCount, layout, format, Duration.ofMillis(5), Duration.ZERO);
    }
}
