package io.bullpen.kafka.batch;

import org.jspecify.annotations.Nullable;

/**
 * What a broker uses to discard duplicate and fenced writes.
 *
 * @param transactionalId null for a producer without transactions
 */
public record ProducerIdentity(@Nullable String transactionalId, long id, short epoch) {}
