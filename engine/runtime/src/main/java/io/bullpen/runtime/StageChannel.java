package io.bullpen.runtime;

import io.bullpen.data.ByteSlice;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One user of a {@link StageLink}. Its sending side may be steps ahead of its receiving side. */
@FunctionalInterface
public interface StageChannel {
    /** Sends what is still buffered. It is called at least when the sending stage has finished a step. */
    default void flush() {}

    /** Processes the frames of a step that has any. They are ordered by sender, and then as they were sent. */
    void receiveFrames(List<Frame> frames);

    /** Immutable rows that a task passes to another one of its worker by reference. */
    interface SharedRows {
        /** Returns the size that flow control attributes to the rows. */
        long getByteCount();
    }

    /** What the task {@code sender} passed to one call of its {@link StageLink.Outbox}: either bytes or shared rows. */
    record Frame(int sender, ByteSlice bytes, @Nullable SharedRows sharedRows) {
        /** At least this many readable bytes follow a frame in its array, so that decoders can load whole words. */
        public static final int PADDING_BYTES = Long.BYTES;

        public Frame(int sender, ByteSlice bytes) {
            this(sender, bytes, null);
        }

        public long getByteCount() {
            return sharedRows == null ? bytes.length() : sharedRows.getByteCount();
        }
    }
}
