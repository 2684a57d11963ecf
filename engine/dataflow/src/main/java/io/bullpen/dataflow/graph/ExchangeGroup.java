package io.bullpen.dataflow.graph;

import io.bullpen.data.ArrayPool;
import io.bullpen.data.ByteWriter;
import io.bullpen.dataflow.graph.edge.StageMessage;
import io.bullpen.dataflow.graph.output.OutgoingBuffer;
import io.bullpen.runtime.StageChannel;
import io.bullpen.runtime.StageLink;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;

/** The channels through which one stage of one fragment sends, which share one of the {@link StageMessages} per receiver and step. */
final class ExchangeGroup {
    private final TaskLocation location;
    private final List<StageChannel> channels = new ArrayList<>();
    private final Int2ObjectMap<OutgoingBuffer> buffers = new Int2ObjectOpenHashMap<>();
    private final BitSet receivers = new BitSet();
    private final Int2ObjectMap<List<StageMessage.SharedFrame>> sharedFramesByReceiver = new Int2ObjectOpenHashMap<>();

    ExchangeGroup(TaskLocation location) {
        this.location = location;
    }

    StageLink.Outbox addChannel(int channelIndex, StageChannel channel) {
        channels.add(channel);
        return new StageLink.Outbox() {
            @Override
            public void sendFrame(int receiver, Consumer<ByteWriter> contentWriter) {
                receivers.set(receiver);
                ByteWriter message = buffers.computeIfAbsent(receiver, _ -> new OutgoingBuffer(ArrayPool.NONE))
                        .getWriter();
                message.writeVarint(channelIndex);
                SizedBlocks.writeBlock(message, contentWriter);
            }

            @Override
            public boolean tryShareRows(int receiver, StageChannel.SharedRows rows) {
                if (!location.localTasks().test(receiver)) {
                    return false;
                }
                sharedFramesByReceiver
                        .computeIfAbsent(receiver, _ -> new ArrayList<>())
                        .add(new StageMessage.SharedFrame(channelIndex, rows));
                return true;
            }
        };
    }

    private void flushChannels() {
        channels.forEach(StageChannel::flush);
    }

    /** Ends a step, and returns its messages by receiver. */
    List<StageMessage> takeMessages() {
        flushChannels();
        List<StageMessage> messages = new ArrayList<>(Collections.nCopies(location.taskCount(), StageMessage.EMPTY));
        receivers.stream().forEach(receiver -> {
            OutgoingBuffer buffer = buffers.get(receiver);
            buffer.getWriter().writeLong(0);
            messages.set(receiver, new StageMessage(buffer.takeBytes()));
        });
        receivers.clear();
        sharedFramesByReceiver.forEach((receiver, frames) ->
                messages.set(receiver, new StageMessage(messages.get(receiver).bytes(), frames)));
        sharedFramesByReceiver.clear();
        return messages;
    }
}
