package io.bullpen.exchange;

import io.bullpen.data.ByteReader;
import io.bullpen.data.ByteSlice;
import io.bullpen.data.SqlType;
import io.bullpen.data.Vector;
import io.bullpen.runtime.BatchConsumer;
import io.bullpen.runtime.ColumnReader;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Decodes the messages of a step, and emits their rows in batches. */
final class ExchangeReceiver {
    private final BatchConsumer downstream;
    private final int taskCount;
    private final List<ColumnDecoder> decoders = new ArrayList<>();
    private @Nullable RowSorter sorter;
    private int[] arrivalOrder = {};
    private int[][] batchRows = {};
    private int receivedRowCount;
    private int batchIndex;
    private long stepNumber;

    /**
     * A column that is copied into batch order when it is first read. One batch has rows in nearly every cache line of
     * the step, so all remaining batches are copied together.
     */
    final class ReceivedColumn implements ColumnReader {
        private final Vector stepRows;
        private final List<Vector> batches = new ArrayList<>();
        private long gatheredStepNumber;

        private ReceivedColumn(Vector stepRows) {
            this.stepRows = stepRows;
        }

        /** Returns the vector that holds each step's rows in arrival order. */
        Vector getStepRows() {
            return stepRows;
        }

        @Override
        public Vector read() {
            if (gatheredStepNumber != stepNumber) {
                gatheredStepNumber = stepNumber;
                gatherBatches();
            }
            return batches.get(batchIndex);
        }

        private void gatherBatches() {
            while (batches.size() < batchRows.length) {
                batches.add(new Vector(stepRows.getType()));
            }
            for (int index = batchIndex; countBatchRows(index) > 0; index++) {
                batches.get(index).gather(stepRows, batchRows[index], countBatchRows(index));
            }
        }
    }

    ExchangeReceiver(BatchConsumer downstream, int taskCount) {
        this.downstream = downstream;
        this.taskCount = taskCount;
    }

    void setSorter(RowSorter sorter) {
        this.sorter = sorter;
    }

    ReceivedColumn addColumn(SqlType type) {
        decoders.add(new ColumnDecoder(type, taskCount));
        return new ReceivedColumn(decoders.getLast().getRows());
    }

    void receiveMessages(List<ByteSlice> messages) {
        int rowCount = decodeMessages(messages);
        if (rowCount == 0) {
            return;
        }
        int[] order = sorter == null ? getArrivalOrder(rowCount) : sorter.sortRows(rowCount);
        receivedRowCount = rowCount;
        stepNumber++;
        batchRows = new int[Math.ceilDiv(rowCount, Vector.BATCH_CAPACITY)][];
        Arrays.setAll(batchRows, index -> IntArrays.copy(order, index * Vector.BATCH_CAPACITY, countBatchRows(index)));
        for (int index = 0; index < batchRows.length; index++) {
            batchIndex = index;
            downstream.acceptBatch(countBatchRows(index));
        }
    }

    private int countBatchRows(int index) {
        return Math.min(receivedRowCount - index * Vector.BATCH_CAPACITY, Vector.BATCH_CAPACITY);
    }

    private int decodeMessages(List<ByteSlice> messages) {
        decoders.forEach(ColumnDecoder::startStep);
        int stepRowCount = 0;
        for (int task = 0; task < messages.size(); task++) {
            ByteReader source = new ByteReader(messages.get(task));
            while (source.getRemaining() > WordCodec.PADDING_BYTES) {
                int rowCount = source.readVarintAsInt();
                for (ColumnDecoder decoder : decoders) {
                    decoder.readRows(task, source, stepRowCount, rowCount);
                }
                stepRowCount += rowCount;
            }
        }
        return stepRowCount;
    }

    private int[] getArrivalOrder(int rowCount) {
        if (arrivalOrder.length < rowCount) {
            arrivalOrder = IntStream.range(0, rowCount * 2).toArray();
        }
        return arrivalOrder;
    }
}
