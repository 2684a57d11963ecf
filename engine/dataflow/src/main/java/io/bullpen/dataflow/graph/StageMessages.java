package io.bullpen.dataflow.graph;

import io.bullpen.data.ByteReader;
import io.bullpen.data.ByteSlice;
import io.bullpen.data.ByteWriter;
import io.bullpen.dataflow.graph.edge.StageMessage;
import io.bullpen.runtime.StageChannel;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;

/**
 * Combines and divides the messages of a stage. A message without frames is empty. Its bytes are:
 *
 * <pre>
 * message: | frames | padding |
 * frame:   | channel index: varint | length: int32 | content |
 * </pre>
 */
final class StageMessages {
    private StageMessages() {}

    /** Returns the frames that the {@code messages} of all senders have for each channel, by its index. */
    static Int2ObjectMap<List<StageChannel.Frame>> groupFrames(List<StageMessage> messages) {
        Int2ObjectMap<List<StageChannel.Frame>> framesByChannel = new Int2ObjectOpenHashMap<>();
        for (int sender = 0; sender < messages.size(); sender++) {
            StageMessage message = messages.get(sender);
            if (message.isEmpty()) {
                continue;
            }
            ByteReader bytes = new ByteReader(message.bytes());
            while (bytes.getRemaining() > StageChannel.Frame.PADDING_BYTES) {
                framesByChannel
                        .computeIfAbsent(bytes.readVarintAsInt(), _ -> new ArrayList<>())
                        .add(new StageChannel.Frame(sender, SizedBlocks.readBlock(bytes)));
            }
            for (StageMessage.SharedFrame frame : message.sharedFrames()) {
                framesByChannel
                        .computeIfAbsent(frame.channelIndex(), _ -> new ArrayList<>())
                        .add(new StageChannel.Frame(sender, ByteSlice.EMPTY, frame.rows()));
            }
        }
        return framesByChannel;
    }

    /** Returns one message with the frames that several fragments have for one receiver. None of {@code parts} is empty. */
    static StageMessage uniteMessages(List<StageMessage> parts) {
        if (parts.size() <= 1) {
            return parts.isEmpty() ? StageMessage.EMPTY : parts.getFirst();
        }
        ByteWriter bytes = new ByteWriter(
                parts.stream().mapToInt(part -> part.bytes().length()).sum());
        List<StageMessage.SharedFrame> sharedFrames = new ArrayList<>();
        for (StageMessage part : parts) {
            if (part.bytes().length() > 0) {
                bytes.setLength(Math.max(0, bytes.getLength() - StageChannel.Frame.PADDING_BYTES));
                bytes.writeBytes(
                        part.bytes().array(),
                        part.bytes().offset(),
                        part.bytes().length());
            }
            sharedFrames.addAll(part.sharedFrames());
        }
        return new StageMessage(bytes.toSlice(), sharedFrames);
    }
}
