/** Decides when state is saved, stores it in Kafka, and reads it back. */
package io.bullpen.dataflow.checkpoint;
