/**
 * Decides when state is saved, stores it in Kafka or a blob store, and reads it back.
 *
 * <pre>
 * Checkpoint --+-- the state files of a task --- the manifest of the last one --+-- page file
 *              '-- index file --- the state files of further tasks ...          '-- ...
 * </pre>
 *
 * <p>Files never change, and later checkpoints name earlier files again. Tasks only write and read them; the leader deletes them.
 */
package io.bullpen.dataflow.checkpoint;
