/** Kafka's idempotent and transactional write protocols, and the fencing of failed writers. */
package io.bullpen.kafka.producer;
