package io.bullpen.dataflow.graph.output;

import io.bullpen.data.ArrayPool;
import io.bullpen.data.ByteSlice;
import io.bullpen.data.ByteWriter;
import org.jspecify.annotations.Nullable;

/** A buffer whose bytes are given away after each step. It is sized from the last step that wrote to it. */
public final class OutgoingBuffer {
    private static final int SLACK_BYTES = 256;

    private final ArrayPool pool;
    private @Nullable ByteWriter writer;
    private int previousLength;

    public OutgoingBuffer(ArrayPool pool) {
        this.pool = pool;
    }

    public ByteWriter getWriter() {
        if (writer == null) {
            writer = new ByteWriter(pool);
            writer.reserve(previousLength + previousLength / 8 + SLACK_BYTES);
        }
        return writer;
    }

    public ByteSlice takeBytes() {
        if (writer == null) {
            return ByteSlice.EMPTY;
        }
        ByteSlice bytes = writer.toSlice();
        writer = null;
        previousLength = bytes.length();
        // The caller budgets memory by length, so a short step must not pin an array that was sized for a long one.
        return bytes.length() < bytes.array().length / 4
                ? new ByteSlice(pool.resizeArray(bytes.array(), bytes.length(), bytes.length()), 0, bytes.length())
                : bytes;
    }
}
