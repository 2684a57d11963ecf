package io.bullpen.catalog;

import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The options of a stream that can change while its queries run. No replay depends on them.
 *
 * @param written the text of the options that are set
 * @param idleTimeoutNanos the value of {@code 'idle-timeout'}, or null if it is off
 * @param checkpointIntervalNanos the value of {@code 'checkpoint-interval'}, or null for the default
 */
public record StreamTiming(
        Map<String, String> written,
        @Nullable Long idleTimeoutNanos,
        @Nullable Long checkpointIntervalNanos) {
    public static final StreamTiming DEFAULT = new StreamTiming(Map.of(), null, null);
}
