package io.bullpen.runtime;

import io.bullpen.data.ByteWriter;
import java.util.function.Consumer;

/** Carries frames from one stage to the next stage of any task. Its cost follows the frames, not the task count. */
@FunctionalInterface
public interface StageLink {
    /** Adds a channel, which receives a step after those added before it. Every task must add the same ones. */
    Outbox addChannel(StageChannel channel);

    /** The sending side of a channel. */
    @FunctionalInterface
    interface Outbox {
        /** Adds what {@code contentWriter} appends during this call to the current step's message for {@code receiver}. */
        void sendFrame(int receiver, Consumer<ByteWriter> contentWriter);

        /** Passes {@code rows} as a frame without encoding them, or returns false if {@code receiver} runs in another process. */
        default boolean tryShareRows(int receiver, StageChannel.SharedRows rows) {
            return false;
        }
    }
}
