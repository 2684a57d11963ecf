/** Connections, partition leaders, retries and error translation, for clients written as sequential code. */
package io.bullpen.kafka.client;
