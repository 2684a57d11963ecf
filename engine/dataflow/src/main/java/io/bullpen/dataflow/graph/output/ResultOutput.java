package io.bullpen.dataflow.graph.output;

import io.bullpen.data.KeyGroups;
import io.bullpen.dataflow.graph.edge.NodeOutput;
import io.bullpen.formats.RowEncoder;
import io.bullpen.plan.physical.PhysicalOperator;
import io.bullpen.runtime.BatchConsumer;
import io.bullpen.runtime.BoundColumns;
import io.bullpen.runtime.RowMask;
import io.bullpen.runtime.expression.RowErrorListener;
import io.bullpen.runtime.stateless.ErrorFreeSelector;
import io.bullpen.runtime.stateless.SelectedRows;
import java.util.Arrays;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Runs {@link PhysicalOperator.Output}: encodes each result row without an error into the buffer of its partition. */
public final class ResultOutput implements BatchConsumer {

    private final int partitionCount;
    private final BoundColumns keys;
    private final BoundColumns columns;
    private final ErrorFreeSelector errorFreeRows;
    private final ResultSizeLimit sizeLimit;
    private final RowErrorListener errorListener;
    private final ResultRouter router;
    private final RowEncoder encoder;
    private final OutputBuffers buffers;
    private final SharedPrefixes.@Nullable View shared;
    private final Supplier<int[]> partitionBuffer;

    public ResultOutput(
            PhysicalOperator.Output plan,
            NodeOutput input,
            RowErrorListener errorListener,
            OutputBuffers buffers,
            OutputSharing sharing,
            SharedPrefixes.@Nullable View shared) {
        this.shared = shared;
        this.buffers = buffers;
        this.errorListener = errorListener;
        partitionCount = plan.query().partitionCount();
        keys = new BoundColumns(plan.keys(), input.getScope());
        columns = new BoundColumns(plan.columns(), input.getScope());
        errorFreeRows = new ErrorFreeSelector(plan.columns(), input.getScope(), errorListener);
        sizeLimit = new ResultSizeLimit(plan, input.getScope());
        router = new ResultRouter(plan, input, sharing);
        encoder = sharing.getEncoder(plan);
        partitionBuffer = input.getScope().getBorrower().bindIndexArray();
    }

    @Override
    public void acceptBatch(int rowCount) {
        if (buffers.isStepCommitted()) {
            return;
        }
        if (shared != null && shared.tryBeginBatch(rowCount)) {
            int[] partitions = assignPartitions(RowMask.listAllRows(), rowCount, rowCount);
            shared.appendRecords(rowCount, partitions, buffers.openWriters());
            buffers.finishAppending();
            return;
        }
        SelectedRows selection = sizeLimit.removeOversizedRows(errorFreeRows.selectRows(rowCount), errorListener);
        for (int start = 0; start < selection.count(); ) {
            int end = sizeLimit.findSliceEnd(selection, start);
            int[] rows = start == 0 ? selection.rows() : Arrays.copyOfRange(selection.rows(), start, end);
            int[] partitions = assignPartitions(rows, end - start, rowCount);
            encoder.encodeRows(
                    keys.readVectors(), columns.readVectors(), rows, end - start, partitions, buffers.openWriters());
            buffers.finishAppending();
            start = end;
        }
    }

    /** Counts the first {@code count} of {@code rows} in {@code buffers}, and returns their partitions if there are several. */
    private int @Nullable [] assignPartitions(int[] rows, int count, int rowCount) {
        if (partitionCount == 1) {
            buffers.addRowCount(0, count);
            return null;
        }
        int[] partitions = partitionBuffer.get();
        int[] keyGroups = router.computeKeyGroups(rowCount);
        for (int i = 0; i < count; i++) {
            int row = rows[i];
            partitions[row] = KeyGroups.getOwner(keyGroups[row], partitionCount);
            buffers.addRowCount(partitions[row], 1);
        }
        return partitions;
    }
}
