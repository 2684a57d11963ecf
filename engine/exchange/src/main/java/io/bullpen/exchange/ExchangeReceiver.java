package io.bullpen.exchange;

import io.bullpen.data.ByteReader;
import io.bullpen.data.SqlType;
import io.bullpen.data.Vector;
import io.bullpen.runtime.BatchConsumer;
import io.bullpen.runtime.ColumnReader;
import io.bullpen.runtime.StageChannel;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Decodes the frames of a step, and emits their rows in batches. A batch has either only sliced rows or none. */
final class ExchangeReceiver {
    /** An operator passes over the state of a batch's keys many times, so that state should fit the L2 cache and the TLB. */
    private static final int MAX_MEAN_BATCH_KEYS = 2048;

    private final BatchConsumer downstream;

    private final List<ColumnDecoder> decoders = new ArrayList<>();
    private final List<ColumnDecoder> sortedDecoders = new ArrayList<>();
    private final List<int[]> batchRows = new ArrayList<>();
    private @Nullable RowSorter sorter;
    private @Nullable SliceRouter sliceRouter;
    private int[] arrivalOrder = {};
    private int[] scratch = {};
    private int batchIndex;
    private int slicedBatchCount;
    private long stepNumber;

    /**
     * A column that is copied into batch order when it is first read. One batch has rows in nearly every cache line of
     * the step, so all batches are copied together.
     */
    final class ReceivedColumn implements ColumnReader {
        private final ColumnDecoder decoder;
        private final List<Vector> batches = new ArrayList<>();
        private long gatheredStepNumber;

        private ReceivedColumn(ColumnDecoder decoder) {
            this.decoder = decoder;
        }

        /** Returns the vector that holds each step's rows in arrival order before the sorter runs. */
        Vector bindSortColumn() {
            sortedDecoders.add(decoder);
            return decoder.getRows();
        }

        long getRetainedBytes() {
            return (long) decoder.getRows().getWords().length * Long.BYTES;
        }

        @Override
        public Vector read() {
            if (sorter == null && batchRows.size() == 1) {
                return decoder.decodeRows();
            }
            if (gatheredStepNumber != stepNumber) {
                gatheredStepNumber = stepNumber;
                while (batches.size() < batchRows.size()) {
                    batches.add(new Vector(decoder.getRows().getType()));
                }
                decoder.gatherBatches(batchRows, scratch, batches);
            }
            return batches.get(batchIndex);
        }
    }

    ExchangeReceiver(BatchConsumer downstream) {
        this.downstream = downstream;
    }

    void setSorter(RowSorter sorter) {
        this.sorter = sorter;
    }

    /** Sets a router whose input is the rows of a whole step, in arrival order. */
    void setSliceRouter(SliceRouter sliceRouter) {
        this.sliceRouter = sliceRouter;
    }

    boolean isBatchSliced() {
        return batchIndex < slicedBatchCount;
    }

    ReceivedColumn addColumn(SqlType type) {
        decoders.add(new ColumnDecoder(type));
        return new ReceivedColumn(decoders.getLast());
    }

    void receiveFrames(List<StageChannel.Frame> frames) {
        int rowCount = readFrames(frames);
        if (rowCount == 0) {
            return;
        }
        sortedDecoders.forEach(ColumnDecoder::decodeRows);
        int[] order = sorter == null ? listArrivalOrder(rowCount) : sorter.sortRows(rowCount);
        int keyCount = sorter == null ? 1 : sorter.getStepKeyCount();
        stepNumber++;
        batchRows.clear();
        scratch = IntArrays.grow(scratch, rowCount, 0);
        int slicedRowCount = sliceRouter == null ? 0 : sliceRouter.partitionRows(order, rowCount, scratch);
        // A task has few split keys, unless every row is sliced.
        addBatches(order, 0, slicedRowCount, slicedRowCount == rowCount ? keyCount : 1);
        slicedBatchCount = batchRows.size();
        addBatches(order, slicedRowCount, rowCount, keyCount);
        for (int index = 0; index < batchRows.size(); index++) {
            batchIndex = index;
            downstream.acceptBatch(batchRows.get(index).length);
        }

        decoders.forEach(ColumnDecoder::finishStep);
    }

    /** Divides {@code [start, end)} of {@code order}, which has about {@code keyCount} keys, into batches. */
    private void addBatches(int[] order, int start, int end, int keyCount) {
        int minBatchCount = Math.ceilDiv(keyCount, MAX_MEAN_BATCH_KEYS);
        int batchRowCount = Math.min(Math.ceilDiv(end - start, minBatchCount), Vector.BATCH_CAPACITY);
        for (int first = start; first < end; first += batchRowCount) {
            batchRows.add(Arrays.copyOfRange(order, first, Math.min(first + batchRowCount, end)));
        }
    }

    private int readFrames(List<StageChannel.Frame> frames) {
        decoders.forEach(ColumnDecoder::startStep);
        int stepRowCount = 0;
        for (StageChannel.Frame frame : frames) {
            ByteReader source = new ByteReader(frame.bytes());
            int rowCount = source.readVarintAsInt();
            for (ColumnDecoder decoder : decoders) {
                decoder.readBlock(frame.sender(), source, stepRowCount, rowCount);
            }
            stepRowCount += rowCount;
        }
        return stepRowCount;
    }

    private int[] listArrivalOrder(int rowCount) {
        arrivalOrder = IntArrays.grow(arrivalOrder, rowCount, 0);
        for (int row = 0; row < rowCount; row++) {
            arrivalOrder[row] = row;
        }
        return arrivalOrder;
    }
}
