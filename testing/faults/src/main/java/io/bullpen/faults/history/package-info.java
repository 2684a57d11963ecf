/** Stock Kafka and JDBC clients that record what they send and receive while faults occur. Times are epoch times. */
package io.bullpen.faults.history;
