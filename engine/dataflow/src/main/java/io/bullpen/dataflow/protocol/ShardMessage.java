package io.bullpen.dataflow.protocol;

/** A message between two shards of one generation, which travels in a {@link TaskMessage.ShardEnvelope}. */
public sealed interface ShardMessage permits CheckpointPart, ShardMessage.OutputCommitted {
    /** Reports that the output of a shard, or of a subtree of shards, is committed up to the open checkpoint. */
    record OutputCommitted() implements ShardMessage {}
}
