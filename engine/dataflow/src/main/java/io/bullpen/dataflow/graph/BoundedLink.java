package io.bullpen.dataflow.graph;

import io.bullpen.data.ByteWriter;
import io.bullpen.data.QueryException;
import io.bullpen.data.SqlState;
import io.bullpen.plan.expression.Frame;
import io.bullpen.runtime.StageChannel;
import io.bullpen.runtime.StageLink;
import io.bullpen.runtime.Step;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The link of one exchange. An exchange holds all rows of a step in memory, and no row budget limits the results of a
 * window. So when they exceed the worker's account, the queries after the exchange fail, and not the worker.
 */
final class BoundedLink implements StageLink {
    /** Decoded and sorted, or in a buffer that doubles, rows take about this many times their bytes in a message. */
    private static final int EXPANSION = 5;

    private final StageLink link;
    private final Supplier<Step> senderStep;
    private final OperatorGuard guard;
    private final long maxBytes;
    private @Nullable Step sentStep;
    private long sentBytes;

    /** {@code senderStep} supplies the current step of the sending stage. */
    BoundedLink(StageLink link, Supplier<Step> senderStep, OperatorGuard guard, long memoryBytes) {
        this.link = link;
        this.senderStep = senderStep;
        this.guard = guard;
        maxBytes = memoryBytes / EXPANSION;
    }

    @Override
    public Outbox addChannel(StageChannel channel) {
        Outbox outbox = link.addChannel(new StageChannel() {
            @Override
            public void flush() {
                guard.runAction(channel::flush);
            }

            @Override
            public void receiveFrames(List<Frame> frames) {
                guard.runAction(() -> {
                    checkSize(frames.stream().mapToLong(Frame::getByteCount).sum());
                    channel.receiveFrames(frames);
                });
            }
        });
        return new Outbox() {
            @Override
            public void sendFrame(int receiver, Consumer<ByteWriter> contentWriter) {
                outbox.sendFrame(receiver, message -> {
                    int start = message.getLength();
                    contentWriter.accept(message);
                    addSentBytes(message.getLength() - start);
                });
            }

            @Override
            public boolean tryShareRows(int receiver, StageChannel.SharedRows rows) {
                boolean shared = outbox.tryShareRows(receiver, rows);
                addSentBytes(shared ? rows.getByteCount() : 0);
                return shared;
            }
        };
    }

    private void addSentBytes(long byteCount) {
        if (!senderStep.get().equals(sentStep)) {
            sentStep = senderStep.get();
            sentBytes = 0;
        }
        sentBytes += byteCount;
        if (sentBytes > maxBytes) {
            // The first exchange of an input sends the rows of all its channels.
            guard.runAction(() -> checkSize(sentBytes));
        }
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
