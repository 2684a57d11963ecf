/** Records what a replay needs besides the source topic: partitions, marks, schemas, idleness and waiting records. */
package io.bullpen.cluster.source;
