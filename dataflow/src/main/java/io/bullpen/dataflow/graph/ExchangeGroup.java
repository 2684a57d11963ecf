package io.bullpen.dataflow.graph;

import io.bullpen.data.ByteReader;
import io.bullpen.data.ByteSlice;
import io.bullpen.data.ByteWriter;
import io.bullpen.runtime.StageChannel;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * The exchanges of one stage, which share one message per destination and step. A message has one frame for each
 * exchange that has rows for the destination:
 *
 * <pre>
 * | exchange index: varint | length: int32 | rows |
 * </pre>
 */
final class ExchangeGroup {
    private final List<StageChannel> exchanges = new ArrayList<>();
    private final List<StepBuffer> buffers;

    ExchangeGroup(int taskCount) {
        buffers = Stream.generate(StepBuffer::new).limit(taskCount).toList();
    }

    void addExchange(StageChannel exchange) {
        exchanges.add(exchange);
    }

    List<ByteSlice> writeMessages() {
        for (int index = 0; index < exchanges.size(); index++) {
            if (exchanges.get(index).isIdle()) {
                continue;
            }
            for (int task = 0; task < buffers.size(); task++) {
                writeFrame(index, task);
            }
        }
        return buffers.stream().map(StepBuffer::takeBytes).toList();
    }

    void receiveMessages(List<ByteSlice> messages) {
        SortedMap<Integer, List<ByteSlice>> framesByExchange = new TreeMap<>();
        for (int sender = 0; sender < messages.size(); sender++) {
            ByteReader message = new ByteReader(messages.get(sender));
            while (message.getRemaining() > 0) {
                List<ByteSlice> frames = framesByExchange.computeIfAbsent(
                        message.readVarintAsInt(),
                        _ -> new ArrayList<>(Collections.nCopies(messages.size(), ByteSlice.EMPTY)));
                frames.set(sender, SizedBlocks.readBlock(message));
            }
        }
        framesByExchange.forEach((index, frames) -> exchanges.get(index).receiveMessages(frames));
    }

    private void writeFrame(int exchangeIndex, int task) {
        StageChannel exchange = exchanges.get(exchangeIndex);
        if (exchange.hasMessage(task)) {
            ByteWriter message = buffers.get(task).getWriter();
            message.writeVarint(exchangeIndex);
            SizedBlocks.writeBlock(message, target -> exchange.writeMessage(task, target));
        }
    }
}
