package io.bullpen.runtime;

import io.bullpen.data.ByteSlice;
import io.bullpen.data.ByteWriter;
import java.util.List;

/** Carries one message per step from each task in one stage to each task in the next. Senders may be steps ahead. */
public interface StageChannel {
    /** Returns true only if no task has a message, which saves asking for each. */
    default boolean isIdle() {
        return false;
    }

    /** Returns true if the current step has an unwritten message for {@code task}. */
    boolean hasMessage(int task);

    /** Appends the step's message for {@code task}, if there is one. */
    void writeMessage(int task, ByteWriter target);

    /** Processes the possibly empty message of each task for one step, by task index. */
    void receiveMessages(List<ByteSlice> messages);
}
