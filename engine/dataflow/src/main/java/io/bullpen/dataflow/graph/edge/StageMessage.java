package io.bullpen.dataflow.graph.edge;

import io.bullpen.data.ByteSlice;
import io.bullpen.runtime.StageChannel;
import java.util.List;

/**
 * What one stage of a task sends in a step to the next stage of one task.
 *
 * @param bytes the encoded frames
 * @param sharedFrames the frames that are passed by reference, so that the message cannot leave the process
 */
public record StageMessage(ByteSlice bytes, List<SharedFrame> sharedFrames) {
    public static final StageMessage EMPTY = new StageMessage(ByteSlice.EMPTY);

    /** The {@code rows} of the channel at {@code channelIndex}. */
    public record SharedFrame(int channelIndex, StageChannel.SharedRows rows) {}

    public StageMessage(ByteSlice bytes) {
        this(bytes, List.of());
    }

    public boolean isEmpty() {
        return bytes.length() == 0 && sharedFrames.isEmpty();
    }

    /** Returns about the size that the message would have with all of its frames encoded. */
    public long getByteCount() {
        long byteCount = bytes.length();
        for (SharedFrame frame : sharedFrames) {
            byteCount += frame.rows().getByteCount();
        }
        return byteCount;
    }

    /** Returns the whole message as bytes, for a receiver in another process. */
    public ByteSlice requireEncoded() {
        if (!sharedFrames.isEmpty()) {
            throw new IllegalStateException(
                    "a message for another process has %d shared frames, expected 0".formatted(sharedFrames.size()));
        }
        return bytes;
    }
}
