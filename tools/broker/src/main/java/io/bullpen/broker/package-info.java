/** Runs Apache Kafka in this process, with settings for many partitions and frequent transactions. */
package io.bullpen.broker;
