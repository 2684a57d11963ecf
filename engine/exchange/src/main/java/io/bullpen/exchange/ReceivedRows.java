package io.bullpen.exchange;

import io.bullpen.data.ByteReader;
import io.bullpen.plan.expression.Expression;
import io.bullpen.runtime.StageChannel;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The rows that a task has received through one channel for the current step, in arrival order. */
final class ReceivedRows {
    private final Map<Expression, ColumnDecoder> decodersByColumn = new LinkedHashMap<>();
    private final List<Runnable> consumers = new ArrayList<>();
    /** The first row of each {@link Lane} of each frame, followed by the row count. */
    private final IntArrayList laneStarts = new IntArrayList();

    private int rowCount;
    private long stepNumber;

    @FunctionalInterface
    interface RangeConsumer {
        void acceptRange(int startRow, int endRow);
    }

    /** Adds a consumer, which runs for each step that has rows. */
    void addConsumer(Runnable consumer) {
        consumers.add(consumer);
    }

    /** Returns the decoder of {@code column}. If that is new, {@code sender} adds the column to its frames. */
    ColumnDecoder bindColumn(Expression column, ExchangeSender sender) {
        return decodersByColumn.computeIfAbsent(column, _ -> {
            sender.addColumn(column);
            return new ColumnDecoder(column.type());
        });
    }

    int getRowCount() {
        return rowCount;
    }

    /** Returns a positive number that is different for each step. */
    long getStepNumber() {
        return stepNumber;
    }

    long getRetainedBytes() {
        return decodersByColumn.values().stream()
                .mapToLong(decoder -> (long) decoder.getRows().getWords().length * Long.BYTES
                        + decoder.getRows().getDictionary().getRetainedBytes())
                .sum();
    }

    void forEachRange(Lane lane, RangeConsumer consumer) {
        for (int index = lane.toIndex(0); index + 1 < laneStarts.size(); index += Lane.COUNT) {
            if (laneStarts.getInt(index) < laneStarts.getInt(index + 1)) {
                consumer.acceptRange(laneStarts.getInt(index), laneStarts.getInt(index + 1));
            }
        }
    }

    void receiveFrames(List<StageChannel.Frame> frames) {
        stepNumber++;
        rowCount = 0;
        laneStarts.clear();
        decodersByColumn.values().forEach(ColumnDecoder::startStep);
        frames.forEach(this::readFrame);
        laneStarts.add(rowCount);
        if (rowCount > 0) {
            consumers.forEach(Runnable::run);
        }
        decodersByColumn.values().forEach(ColumnDecoder::finishStep);
    }

    private void readFrame(StageChannel.Frame frame) {
        ByteReader source = new ByteReader(frame.bytes());
        int firstRow = rowCount;
        for (int lane = 0; lane < Lane.COUNT; lane++) {
            laneStarts.add(rowCount);
            rowCount += source.readVarintAsInt();
        }
        for (ColumnDecoder decoder : decodersByColumn.values()) {
            decoder.readBlock(frame.sender(), source, firstRow, rowCount - firstRow);
        }
    }
}
