package io.bullpen.dataflow.graph;

import io.bullpen.data.QueryException;
import io.bullpen.data.SqlState;
import io.bullpen.plan.expression.Frame;
import io.bullpen.runtime.StageChannel;
import io.bullpen.runtime.StageLink;
import io.bullpen.runtime.Step;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The link of one exchange. An exchange holds all rows of a step in memory, and no row budget limits the results of a
 * window. So when they exceed the worker's account, the queries after the exchange fail, and not the worker.
 */
final class BoundedLink implements StageLink {
    /** Decoded and sorted, or in a buffer that doubles, rows take about this many times their bytes in a message. */
    private static final int EXPANSION = 5;

    private final Stage sender;
    private final OperatorGuard guard;
    private final long maxBytes;
    private @Nullable Step sentStep;
    private long sentBytes;

    BoundedLink(Stage sender, OperatorGuard guard, long memoryBytes) {
        this.sender = sender;
        this.guard = guard;
        maxBytes = memoryBytes / EXPANSION;
    }

    @Override
    public Outbox addChannel(StageChannel channel) {
        Outbox outbox = sender.getExchanges().addChannel(new StageChannel() {
            @Override
            public void flush() {
                guard.runAction(channel::flush);
            }

            @Override
            public void receiveFrames(List<Frame> frames) {
                guard.runAction(() -> {
                    checkSize(frames.stream()
                            .mapToLong(frame -> frame.bytes().length())
                            .sum());
                    channel.receiveFrames(frames);
                });
            }
        });
        return (receiver, contentWriter) -> outbox.sendFrame(receiver, message -> {
            if (!sender.getStep().equals(sentStep)) {
                sentStep = sender.getStep();
                sentBytes = 0;
            }
            int start = message.getLength();
            contentWriter.accept(message);
            sentBytes += message.getLength() - start;
            checkSize(sentBytes);
        });
    }

    private void checkSize(long byteCount) {
        if (byteCount > maxBytes) {
            throw new QueryException(
                    SqlState.PROGRAM_LIMIT_EXCEEDED,
                    "one task has to exchange or sort more than %d bytes of rows of one event time; add workers or heap"
                            .formatted(maxBytes));
        }
    }
}
