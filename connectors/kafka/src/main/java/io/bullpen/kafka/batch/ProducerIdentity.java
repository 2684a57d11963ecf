package io.bullpen.kafka.batch;

import org.jspecify.annotations.Nullable;

/**
 * What a broker uses to discard duplicate and fenced writes.
 *
 * @param transactionalId null for a producer without transactions
 * @param legacyProtocol true if this epoch uses the transaction protocol before version 2
 */
public record ProducerIdentity(@Nullable String transactionalId, long id, short epoch, boolean legacyProtocol) {}
