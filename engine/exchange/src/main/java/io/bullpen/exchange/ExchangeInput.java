package io.bullpen.exchange;

import io.bullpen.data.ByteReader;
import io.bullpen.plan.expression.Expression;
import io.bullpen.runtime.InputBinder;
import io.bullpen.runtime.StageChannel;
import io.bullpen.runtime.StageLink;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * What all {@link RowChannel}s with one input share, whatever their routing: a batch is packed once, a string is sent to a task
 * once, and the channels take turns in one receive buffer. It is itself the channel of the strings, which precedes the others.
 */
public final class ExchangeInput implements StageChannel {
    private final InputBinder input;
    private final int taskCount;
    private final ExchangeSender sender;
    private final ReceivedRows received = new ReceivedRows();
    private final WordSorter wordSorter = new WordSorter();
    private final Map<Expression, Integer> indexesByColumn = new HashMap<>();

    public ExchangeInput(InputBinder input, StageLink link, int taskCount) {
        this.input = input;
        this.taskCount = taskCount;
        sender = new ExchangeSender(link.addChannel(this), taskCount);
    }

    @Override
    public void flush() {
        sender.sendBufferedRows();
    }

    @Override
    public void receiveFrames(List<Frame> frames) {
        received.listStringDecoders().forEach(StringDecoder::beginStep);
        for (Frame frame : frames) {
            ByteReader source = new ByteReader(frame.bytes());
            received.getStringDecoder(source.readVarintAsInt()).readStrings(frame.sender(), source);
        }
    }

    InputBinder getBinder() {
        return input;
    }

    int getTaskCount() {
        return taskCount;
    }

    ExchangeSender getSender() {
        return sender;
    }

    ReceivedRows getReceivedRows() {
        return received;
    }

    WordSorter getWordSorter() {
        return wordSorter;
    }

    long getRetainedBytes() {
        return sender.getRetainedBytes() + received.getRetainedBytes() + wordSorter.getRetainedBytes();
    }

    /** Returns the index of {@code column}, which is the same in every task. */
    int bindColumn(Expression column) {
        return indexesByColumn.computeIfAbsent(column, _ -> {
            sender.addColumn(column.type(), input.bind(column));
            received.addColumn(column.type());
            return indexesByColumn.size();
        });
    }
}
