/** Builds and reads Kafka's record batch format, version 2, without I/O. */
package io.bullpen.kafka.batch;
