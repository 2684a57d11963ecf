/**
 * The log interfaces on Apache Kafka. Records move as whole batches, through the request classes and network client of
 * kafka-clients, because its producer and consumer cost several times the engine's budget per record.
 *
 * <pre>
 * caller's thread        client's thread
 * BatchEncoder  ------>  BatchSender ----> BrokerClient ----> brokers
 * BatchCursor   &lt;------  CommittedBatches &lt;-- BrokerClient &lt;-- brokers
 * </pre>
 *
 * <p>Each reader and writer has its own connections, because a broker serves a connection one request at a time.
 */
package io.bullpen.kafka;
