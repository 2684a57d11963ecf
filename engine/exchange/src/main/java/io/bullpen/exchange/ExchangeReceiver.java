package io.bullpen.exchange;

import io.bullpen.data.TypeKind;
import io.bullpen.data.Vector;
import io.bullpen.runtime.BatchConsumer;
import io.bullpen.runtime.ColumnReader;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Emits the rows of a step in batches. A batch has either only rows of split keys or none. */
final class ExchangeReceiver {
    /** An operator passes over the state of a batch's keys many times, so that state should fit the L2 cache and the TLB. */
    private static final int MAX_MEAN_BATCH_KEYS = 2048;

    private final ReceivedRows received;
    private final RowOrder order;
    private final BatchConsumer downstream;
    private final List<int[]> batchRows = new ArrayList<>();
    private final List<ReceivedColumn> columns = new ArrayList<>();
    private int[] scratch = {};
    private int batchIndex;
    private int splitBatchCount;

    /**
     * A column that is copied into batch order when it is first read. One batch has rows in nearly every cache line of
     * the step, so all batches are copied together.
     */
    private final class ReceivedColumn implements ColumnReader {
        private final ColumnDecoder decoder;
        private final List<Vector> batches = new ArrayList<>();
        private long gatheredStepNumber;

        ReceivedColumn(ColumnDecoder decoder) {
            this.decoder = decoder;
        }

        @Override
        public Vector read() {
            if (order instanceof ArrivalOrder && batchRows.getFirst().length == received.getRowCount()) {
                return decoder.decodeRows();
            }
            if (gatheredStepNumber != received.getStepNumber()) {
                gatheredStepNumber = received.getStepNumber();
                while (batches.size() < batchRows.size()) {
                    batches.add(new Vector(decoder.getRows().getType()));
                }
                // An unused vector would keep the strings of an earlier step.
                if (decoder.getRows().getType().kind() == TypeKind.VARCHAR) {
                    batches.forEach(
                            batch -> batch.setDictionary(decoder.getRows().getDictionary()));
                }
                scratch = IntArrays.grow(scratch, received.getRowCount(), 0);
                decoder.gatherBatches(batchRows, scratch, batches);
            }
            return batches.get(batchIndex);
        }
    }

    ExchangeReceiver(ReceivedRows received, RowOrder order, BatchConsumer downstream) {
        this.received = received;
        this.order = order;
        this.downstream = downstream;
    }

    boolean hasBatchSplitKeys() {
        return batchIndex < splitBatchCount;
    }

    ColumnReader createReader(ColumnDecoder decoder) {
        columns.add(new ReceivedColumn(decoder));
        return columns.getLast();
    }

    long getRetainedBytes() {
        return columns.stream()
                        .flatMap(column -> column.batches.stream())
                        .mapToLong(Vector::getArrayBytes)
                        .sum()
                + (long) scratch.length * Integer.BYTES;
    }

    void emitBatches() {
        RowOrder.OrderedRows ordered = order.orderRows();
        batchRows.clear();
        addBatches(ordered.rows(), 0, ordered.splitCount(), ordered.splitKeyCount());
        splitBatchCount = batchRows.size();
        addBatches(ordered.rows(), ordered.splitCount(), ordered.count(), ordered.unsplitKeyCount());
        for (int index = 0; index < batchRows.size(); index++) {
            batchIndex = index;
            downstream.acceptBatch(batchRows.get(index).length);
        }
    }

    /** Divides {@code [start, end)} of {@code rows}, which has {@code keyCount} keys, into batches. */
    private void addBatches(int[] rows, int start, int end, int keyCount) {
        int minBatchCount = Math.max(1, Math.ceilDiv(keyCount, MAX_MEAN_BATCH_KEYS));
        int batchRowCount = Math.min(Math.ceilDiv(end - start, minBatchCount), downstream.getMaxRowCount());
        for (int first = start; first < end; first += batchRowCount) {
            batchRows.add(Arrays.copyOfRange(rows, first, Math.min(first + batchRowCount, end)));
        }
    }
}
