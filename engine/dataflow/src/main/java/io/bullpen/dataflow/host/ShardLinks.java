package io.bullpen.dataflow.host;

import io.bullpen.dataflow.protocol.ShardMessage;
import io.bullpen.dataflow.protocol.TaskGrid;
import io.bullpen.dataflow.protocol.TaskMessage;

/**
 * One shard's messages to other shards. They travel along the tree of a grid of all shards, in which every subtree has consecutive
 * shards, wherever those are computed. Its root, shard 0, is in the sequencer's task.
 */
public final class ShardLinks {
    public static final int ROOT_SHARD = 0;

    private final TaskLinks links;
    private final int shard;
    private final TaskGrid grid;
    private final int childCount;

    /** Up to {@code maxSingleRowShards} shards are all children of the root. */
    public ShardLinks(TaskLinks links, int shard, int maxSingleRowShards) {
        this.links = links;
        this.shard = shard;
        grid = TaskGrid.of(links.getShardMap().getShardCount(), maxSingleRowShards);
        childCount = grid.listChildren(shard).size();
    }

    public int getShard() {
        return shard;
    }

    public int getShardCount() {
        return grid.taskCount();
    }

    public boolean isRoot() {
        return shard == ROOT_SHARD;
    }

    public int getChildCount() {
        return childCount;
    }

    public boolean isLocalShard(int other) {
        return links.isLocalShard(other);
    }

    /** Sends {@code message} to the first shard of this shard's row, which may be itself. */
    public void sendToRowStart(long step, ShardMessage message) {
        sendMessage(grid.getRowStart(shard), step, message);
    }

    public void sendToRoot(long step, ShardMessage message) {
        sendMessage(ROOT_SHARD, step, message);
    }

    private void sendMessage(int receiver, long step, ShardMessage message) {
        links.sendMessage(
                links.getShardMap().getTask(receiver), new TaskMessage.ShardEnvelope(shard, receiver, step, message));
    }
}
