package io.bullpen.dataflow.graph;

import io.bullpen.data.ArrayPool;
import io.bullpen.data.ByteReader;
import io.bullpen.data.ByteSlice;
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
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * The channels from one stage to the next, which share one message per receiver and step. A message without frames is
 * empty. Its bytes are:
 *
 * <pre>
 * message: | frames | padding |
 * frame:   | channel index: varint | length: int32 | content |
 * </pre>
 */
final class ExchangeGroup implements StageLink {
    private final TaskLocation location;
    private final List<StageChannel> channels = new ArrayList<>();
    private final List<OutgoingBuffer> buffers;
    private final BitSet receivers = new BitSet();
    private final Int2ObjectMap<List<StageMessage.SharedFrame>> sharedFramesByReceiver = new Int2ObjectOpenHashMap<>();

    ExchangeGroup(TaskLocation location) {
        this.location = location;
        buffers = Stream.generate(() -> new OutgoingBuffer(ArrayPool.NONE))
                .limit(location.taskCount())
                .toList();
    }

    @Override
    public Outbox addChannel(StageChannel channel) {
        int channelIndex = channels.size();
        channels.add(channel);
        return new Outbox() {
            @Override
            public void sendFrame(int receiver, Consumer<ByteWriter> contentWriter) {
                receivers.set(receiver);
                ByteWriter message = buffers.get(receiver).getWriter();
                message.writeVarint(channelIndex);
                SizedBlocks.writeBlock(message, contentWriter);
            }

            @Override
            public boolean tryShareRows(int receiver, Supplier<StageChannel.SharedRows> rows) {
                if (!location.localTasks().test(receiver)) {
                    return false;
                }
                sharedFramesByReceiver
                        .computeIfAbsent(receiver, _ -> new ArrayList<>())
                        .add(new StageMessage.SharedFrame(channelIndex, rows.get()));
                return true;
            }
        };
    }

    void flushChannels() {
        channels.forEach(StageChannel::flush);
    }

    /** Ends a step, and returns its messages by receiver. */
    List<StageMessage> takeMessages() {
        flushChannels();
        List<StageMessage> messages = new ArrayList<>(Collections.nCopies(buffers.size(), StageMessage.EMPTY));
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

    void receiveMessages(List<StageMessage> messages) {
        Int2ObjectMap<List<StageChannel.Frame>> framesByChannel = new Int2ObjectOpenHashMap<>();
        for (int sender = 0; sender < messages.size(); sender++) {
            StageMessage message = messages.get(sender);
            if (message.bytes().length() > 0) {
                readFrames(sender, new ByteReader(message.bytes()), framesByChannel);
            }
            for (StageMessage.SharedFrame frame : message.sharedFrames()) {
                framesByChannel
                        .computeIfAbsent(frame.channelIndex(), _ -> new ArrayList<>())
                        .add(new StageChannel.Frame(sender, ByteSlice.EMPTY, frame.rows()));
            }
        }
        framesByChannel
                .keySet()
                .intStream()
                .sorted()
                .forEach(index -> channels.get(index).receiveFrames(framesByChannel.get(index)));
    }

    private static void readFrames(
            int sender, ByteReader message, Int2ObjectMap<List<StageChannel.Frame>> framesByChannel) {
        while (message.getRemaining() > StageChannel.Frame.PADDING_BYTES) {
            framesByChannel
                    .computeIfAbsent(message.readVarintAsInt(), _ -> new ArrayList<>())
                    .add(new StageChannel.Frame(sender, SizedBlocks.readBlock(message)));
        }
    }
}
