package io.bullpen.catalog;

import io.bullpen.data.Stored;
import org.jspecify.annotations.Nullable;

/**
 * A result topic that a generation cannot write.
 *
 * @param refusal why Kafka has refused a write, or null if the topic lacks running replicas
 */
public record WriteFailure(
        @Stored("topic") String topic,
        @Stored("refusal") @Nullable String refusal) {}
