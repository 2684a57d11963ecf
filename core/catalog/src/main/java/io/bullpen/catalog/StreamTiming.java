package io.bullpen.catalog;

import io.bullpen.data.Stored;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The options of a stream that can change while its queries run. No replay depends on them.
 *
 * @param written the text of the options that are set
 * @param idleTimeoutNanos the value of {@code 'idle-timeout'}, or null if it is off
 * @param checkpointIntervalNanos the value of {@code 'checkpoint-interval'}, or null for the default
 * @param parallelism the value of {@code 'parallelism'}, or null for {@code 'auto'}
 * @param replicaCount the value of {@code 'replicas'}, which includes the copy that writes, or null for {@code 'auto'}
 */
public record StreamTiming(
        @Stored("written") Map<String, String> written,
        @Stored("idleTimeoutNanos") @Nullable Long idleTimeoutNanos,
        @Stored("checkpointIntervalNanos") @Nullable Long checkpointIntervalNanos,

        @Stored(value = "parallelism", defaultJson = "null") @Nullable
        Integer parallelism,

        @Stored(value = "replicaCount", defaultJson = "null") @Nullable
        Integer replicaCount) {
    public static final StreamTiming DEFAULT = new StreamTiming(Map.of(), null, null, null, null);
}
