package io.bullpen.environment.log;

import org.jspecify.annotations.Nullable;

/**
 * A request for the records from {@code offset}.
 *
 * @param topicId the expected {@link TopicDescription#id}, or null to accept any
 * @param maxBytes a limit on stored bytes, which a single larger record batch exceeds
 */
public record PartitionFetch(
        LogPartition partition, @Nullable String topicId, long offset, int maxBytes) {}
