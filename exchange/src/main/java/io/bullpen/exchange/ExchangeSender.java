package io.bullpen.exchange;

import io.bullpen.data.ByteWriter;
import io.bullpen.data.KeyGroups;
import io.bullpen.data.SqlType;
import io.bullpen.plan.physical.Routing;
import io.bullpen.plan.physical.Slicing;
import io.bullpen.runtime.BoundColumns;
import io.bullpen.runtime.ColumnReader;
import io.bullpen.runtime.InputBinder;
import io.bullpen.runtime.Step;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Divides the rows of a step among tasks.
 *
 * <pre>
 * message: | blocks | padding |
 * block:   | row count: varint | columns |
 * </pre>
 *
 * <p>With few tasks it encodes each batch while that is in the cache. With many, it first collects enough rows to
 * amortize a block per task.
 */
final class ExchangeSender {
    private static final int TARGET_BLOCK_ROWS = 256;

    private final Router router;
    private final BoundColumns routingKeys;
    private final List<ColumnReader> readers = new ArrayList<>();
    private final List<ColumnEncoder> encoders = new ArrayList<>();
    private final int[][] rowsByTask;
    private final int[] rowCountsByTask;
    private final ByteWriter[] blocksByTask;
    private final @Nullable SliceRouter sliceRouter;
    private int bufferedRowCount;
    private int unsentMessageCount;

    ExchangeSender(Routing routing, @Nullable Slicing slicing, InputBinder input, int taskCount) {
        sliceRouter = slicing == null ? null : new SliceRouter(slicing, input);
        router = new Router(routing);
        routingKeys = new BoundColumns(routing.keys(), input);
        rowsByTask = new int[taskCount][0];
        rowCountsByTask = new int[taskCount];
        blocksByTask = new ByteWriter[taskCount];
        Arrays.setAll(blocksByTask, _ -> new ByteWriter(0));
    }

    void addColumn(SqlType type, ColumnReader reader) {
        readers.add(reader);
        encoders.add(new ColumnEncoder(type, rowsByTask.length));
    }

    void beginStep(Step step) {
        if (sliceRouter != null) {
            sliceRouter.beginStep(step);
        }
    }

    void addBatch(int rowCount) {
        for (int i = 0; i < readers.size(); i++) {
            if (!encoders.get(i).canAppend(readers.get(i).read())) {
                encodeBufferedRows();
            }
        }
        int[] keyGroups = router.computeKeyGroups(routingKeys.readVectors(), rowCount);
        if (sliceRouter != null) {
            sliceRouter.assignSlices(keyGroups, rowCount);
        }
        assignRows(keyGroups, rowCount);
        for (int i = 0; i < readers.size(); i++) {
            encoders.get(i).bufferRows(bufferedRowCount, readers.get(i).read(), rowCount);
        }
        bufferedRowCount += rowCount;
        if (bufferedRowCount >= TARGET_BLOCK_ROWS * rowsByTask.length) {
            encodeBufferedRows();
        }
    }

    boolean hasSlices() {
        return sliceRouter != null;
    }

    boolean isEmpty() {
        return bufferedRowCount == 0 && unsentMessageCount == 0;
    }

    boolean hasRows(int task) {
        return rowCountsByTask[task] > 0 || blocksByTask[task].getLength() > 0;
    }

    void writeMessage(int task, ByteWriter target) {
        encodeBufferedRows();
        ByteWriter blocks = blocksByTask[task];
        if (blocks.getLength() > 0) {
            target.writeBytes(blocks.getArray(), 0, blocks.getLength());
            WordCodec.writePadding(target);
            blocks.setLength(0);
            unsentMessageCount--;
        }
    }

    private void encodeBufferedRows() {
        for (int task = 0; bufferedRowCount > 0; task++) {
            int rowCount = rowCountsByTask[task];
            if (rowCount > 0) {
                unsentMessageCount += blocksByTask[task].getLength() == 0 ? 1 : 0;
                blocksByTask[task].writeVarint(rowCount);
                for (ColumnEncoder encoder : encoders) {
                    encoder.writeRows(task, rowsByTask[task], rowCount, blocksByTask[task]);
                }
                rowCountsByTask[task] = 0;
                bufferedRowCount -= rowCount;
            }
        }
    }

    private void assignRows(int[] keyGroups, int rowCount) {
        for (int row = 0; row < rowCount; row++) {
            int task = KeyGroups.getOwner(keyGroups[row], rowsByTask.length);
            int index = rowCountsByTask[task]++;
            if (index == rowsByTask[task].length) {
                rowsByTask[task] = Arrays.copyOf(rowsByTask[task], 2 * index + 1);
            }
            rowsByTask[task][index] = bufferedRowCount + row;
        }
    }
}
