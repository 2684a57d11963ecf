package io.bullpen.exchange;

import io.bullpen.data.ByteWriter;
import io.bullpen.data.KeyGroups;
import io.bullpen.data.SqlType;
import io.bullpen.plan.physical.Routing;
import io.bullpen.runtime.BoundColumns;
import io.bullpen.runtime.ColumnReader;
import io.bullpen.runtime.InputBinder;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Collects the rows of a step and divides them among tasks. An idle destination costs no buffer and no time. */
final class ExchangeSender {
    private final Router router;
    private final BoundColumns routingKeys;
    private final List<ColumnReader> readers = new ArrayList<>();
    private final List<ColumnEncoder> encoders = new ArrayList<>();
    private final IntArrayList[] rowsByTask;
    private int bufferedRowCount;
    private int writtenRowCount;

    ExchangeSender(Routing routing, InputBinder input, int taskCount) {
        router = new Router(routing);
        routingKeys = new BoundColumns(routing.keys(), input);
        rowsByTask = new IntArrayList[taskCount];
        Arrays.setAll(rowsByTask, _ -> new IntArrayList());
    }

    void addColumn(SqlType type, ColumnReader reader) {
        readers.add(reader);
        encoders.add(new ColumnEncoder(type, rowsByTask.length));
    }

    void addBatch(int rowCount) {
        if (writtenRowCount > 0) {
            throw new IllegalStateException(
                    "the previous step wrote " + writtenRowCount + " of its " + bufferedRowCount + " rows");
        }
        int[] keyGroups = router.computeKeyGroups(routingKeys.readVectors(), rowCount);
        for (int row = 0; row < rowCount; row++) {
            rowsByTask[KeyGroups.getOwner(keyGroups[row], rowsByTask.length)].add(bufferedRowCount + row);
        }
        for (int i = 0; i < readers.size(); i++) {
            encoders.get(i).bufferRows(bufferedRowCount, readers.get(i).read(), rowCount);
        }
        bufferedRowCount += rowCount;
    }

    boolean hasRows(int task) {
        return !rowsByTask[task].isEmpty();
    }

    /** Writes {@code | row count: varint | columns | padding |}. */
    void writeMessage(int task, ByteWriter target) {
        IntArrayList rows = rowsByTask[task];
        if (rows.isEmpty()) {
            return;
        }
        target.writeVarint(rows.size());
        for (ColumnEncoder encoder : encoders) {
            encoder.writeRows(task, rows.elements(), rows.size(), target);
        }
        WordCodec.writePadding(target);
        writtenRowCount += rows.size();
        rows.clear();
        if (writtenRowCount == bufferedRowCount) {
            writtenRowCount = 0;
            bufferedRowCount = 0;
        }
    }
}
