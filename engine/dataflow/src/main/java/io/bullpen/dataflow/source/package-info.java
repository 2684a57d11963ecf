/** Reads source partitions, classifies each record, and holds the accepted rows until a step releases them. */
package io.bullpen.dataflow.source;
