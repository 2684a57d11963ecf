package io.bullpen.dataflow.step;

import io.bullpen.dataflow.protocol.Announcement;
import io.bullpen.dataflow.protocol.TaskId;
import io.bullpen.dataflow.protocol.TaskMessage;
import java.util.List;
import java.util.function.Consumer;

/** One task's part in moving the output of each stage to its receivers. It runs on the task's protocol thread. */
sealed interface Shuffle permits DirectShuffle, GridShuffle {
    /** {@code receiver} takes everything that all shards have sent to those of this task in a stage, after this task has sent its own part. */
    void setReceiver(Consumer<StageInput> receiver);

    /** Sends the {@code output} of all local shards in {@code stage}. Unless it is {@code needed}, all owners have finished the step. */
    void sendOutput(Announcement step, int stage, List<OutgoingMessages> output, boolean needed);

    /** Any thread may call it. */
    void deliverBundle(TaskId sender, TaskMessage.Bundle bundle);
}
