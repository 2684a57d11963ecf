package io.bullpen.dataflow.graph;

import io.bullpen.data.ArrayPool;
import io.bullpen.data.ByteReader;
import io.bullpen.data.ByteSlice;
import io.bullpen.data.ByteWriter;
import io.bullpen.dataflow.graph.output.OutgoingBuffer;
import io.bullpen.runtime.StageChannel;
import io.bullpen.runtime.StageLink;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;

/**
 * The channels from one stage to the next, which share one message per receiver and step. A message without frames is
 * empty.
 *
 * <pre>
 * message: | frames | padding |
 * frame:   | channel index: varint | length: int32 | content |
 * </pre>
 */
final class ExchangeGroup implements StageLink {
    private final List<StageChannel> channels = new ArrayList<>();
    private final List<OutgoingBuffer> buffers;
    private final BitSet receivers = new BitSet();

    ExchangeGroup(int taskCount) {
        buffers = Stream.generate(() -> new OutgoingBuffer(ArrayPool.NONE))
                .limit(taskCount)
                .toList();
    }

    @Override
    public Outbox addChannel(StageChannel channel) {
        int channelIndex = channels.size();
        channels.add(channel);
        return (receiver, contentWriter) -> {
            receivers.set(receiver);
            ByteWriter message = buffers.get(receiver).getWriter();
            message.writeVarint(channelIndex);
            SizedBlocks.writeBlock(message, contentWriter);
        };
    }

    void flushChannels() {
        channels.forEach(StageChannel::flush);
    }

    /** Ends a step, and returns its messages by receiver. */
    List<ByteSlice> takeMessages() {
        flushChannels();
        List<ByteSlice> messages = new ArrayList<>(Collections.nCopies(buffers.size(), ByteSlice.EMPTY));
        receivers.stream().forEach(receiver -> {
            OutgoingBuffer buffer = buffers.get(receiver);
            buffer.getWriter().writeLong(0);
            messages.set(receiver, buffer.takeBytes());
        });
        receivers.clear();
        return messages;
    }

    void receiveMessages(List<ByteSlice> messages) {
        Int2ObjectMap<List<StageChannel.Frame>> framesByChannel = new Int2ObjectOpenHashMap<>();
        for (int sender = 0; sender < messages.size(); sender++) {
            if (messages.get(sender).length() > 0) {
                readFrames(sender, new ByteReader(messages.get(sender)), framesByChannel);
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
