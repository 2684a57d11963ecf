package io.bullpen.dataflow.protocol;

import io.bullpen.data.Position;
import java.util.List;
import java.util.Map;

/**
 * What a stopped task or follower offers to the next generation.
 *
 * @param copyNumber that of the task, or of the {@link ShardMove} of a follower
 * @param committed a position up to which all tasks have committed their output
 * @param shards those that can be resumed on the task's worker
 */
public record SuspensionReport(
        int dataflowId,
        int generation,
        int copyNumber,
        StepJournal journal,
        Position committed,
        List<SuspendedShard> shards) {

    /**
     * A shard that has run every stage up to {@code consumedStep}, and has the output of each stage that it ran after {@code loggedStep}.
     *
     * @param sharedSteps by receiving shard, the last step with a message that cannot leave the worker
     */
    public record SuspendedShard(int shard, long loggedStep, long consumedStep, Map<Integer, Long> sharedSteps) {}
}
