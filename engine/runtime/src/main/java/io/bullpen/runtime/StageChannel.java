package io.bullpen.runtime;

import io.bullpen.data.ByteSlice;
import java.util.List;

/** One user of a {@link StageLink}. Its sending side may be steps ahead of its receiving side. */
@FunctionalInterface
public interface StageChannel {
    /** Sends what is still buffered. It is called at least when the sending stage has finished a step. */
    default void flush() {}

    /** Processes the frames of a step that has any. They are ordered by sender, and then as they were sent. */
    void receiveFrames(List<Frame> frames);

    /** The bytes of one {@link StageLink.Outbox#sendFrame} call in the task {@code sender}. */
    record Frame(int sender, ByteSlice bytes) {
        /** At least this many readable bytes follow a frame in its array, so that decoders can load whole words. */
        public static final int PADDING_BYTES = Long.BYTES;
    }
}
