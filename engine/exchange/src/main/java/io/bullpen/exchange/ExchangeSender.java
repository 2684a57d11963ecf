package io.bullpen.exchange;

import io.bullpen.data.ByteWriter;
import io.bullpen.data.KeyGroups;
import io.bullpen.data.SqlType;
import io.bullpen.plan.physical.PhysicalOperator;
import io.bullpen.plan.physical.Routing;
import io.bullpen.plan.physical.Slicing;
import io.bullpen.runtime.BoundColumns;
import io.bullpen.runtime.ColumnReader;
import io.bullpen.runtime.InputBinder;
import io.bullpen.runtime.StageLink;
import io.bullpen.runtime.Step;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Divides the rows of a step among tasks.
 *
 * <pre>
 * frame: | row count: varint | columns |
 * </pre>
 *
 * <p>With few tasks it encodes each batch while that is in the cache. With many, it first collects enough rows to
 * amortize a frame per task.
 */
final class ExchangeSender {
    private static final int TARGET_FRAME_ROWS = 256;

    private final Router router;
    private final BoundColumns routingKeys;
    private final List<ColumnReader> readers = new ArrayList<>();
    private final List<ColumnEncoder> encoders = new ArrayList<>();
    private final StageLink.Outbox outbox;

    /** By task index. An element is null until its task first gets a row. */
    private final @Nullable Destination[] destinations;

    /** The destinations of the buffered rows. */
    private final List<Destination> pendingDestinations = new ArrayList<>();

    private final @Nullable SliceRouter sliceRouter;
    private final @Nullable ColumnReader timeColumn;
    private int bufferedRowCount;

    /** The buffered rows for one task. */
    private static final class Destination {
        final int task;
        int[] rows = {};
        int rowCount;

        Destination(int task) {
            this.task = task;
        }

        void addRow(int row) {
            if (rowCount == rows.length) {
                rows = Arrays.copyOf(rows, 2 * rowCount + 1);
            }
            rows[rowCount++] = row;
        }
    }

    ExchangeSender(
            Routing routing, @Nullable Slicing slicing, InputBinder input, StageLink.Outbox outbox, int taskCount) {
        this.outbox = outbox;
        sliceRouter = slicing == null ? null : new SliceRouter(slicing, input);
        timeColumn = slicing == null ? null : input.bind(PhysicalOperator.TIME);
        router = new Router(routing);
        routingKeys = new BoundColumns(routing.keys(), input);
        destinations = new Destination[taskCount];
    }

    void addColumn(SqlType type, ColumnReader reader) {
        readers.add(reader);
        encoders.add(new ColumnEncoder(type, destinations.length));
    }

    void beginStep(Step step) {
        if (sliceRouter != null) {
            sliceRouter.beginStep(step);
        }
    }

    void addBatch(int rowCount) {
        for (int i = 0; i < readers.size(); i++) {
            if (!encoders.get(i).canAppend(readers.get(i).read())) {
                sendBufferedRows();
            }
        }
        int[] keyGroups = router.computeKeyGroups(routingKeys.readVectors(), rowCount);
        if (sliceRouter != null && timeColumn != null) {
            sliceRouter.assignSlices(keyGroups, timeColumn.read().getWords(), rowCount);
        }
        assignRows(keyGroups, rowCount);
        for (int i = 0; i < readers.size(); i++) {
            encoders.get(i).bufferRows(bufferedRowCount, readers.get(i).read(), rowCount);
        }
        bufferedRowCount += rowCount;
        if (bufferedRowCount >= TARGET_FRAME_ROWS * destinations.length) {
            sendBufferedRows();
        }
    }

    void sendBufferedRows() {
        for (Destination destination : pendingDestinations) {
            outbox.sendFrame(destination.task, frame -> writeRows(destination, frame));
            destination.rowCount = 0;
        }
        pendingDestinations.clear();
        bufferedRowCount = 0;
    }

    private void writeRows(Destination destination, ByteWriter frame) {
        frame.writeVarint(destination.rowCount);
        for (ColumnEncoder encoder : encoders) {
            encoder.writeRows(destination.task, destination.rows, destination.rowCount, frame);
        }
    }

    private void assignRows(int[] keyGroups, int rowCount) {
        for (int row = 0; row < rowCount; row++) {
            int task = KeyGroups.getOwner(keyGroups[row], destinations.length);
            Destination destination = destinations[task];
            if (destination == null || destination.rowCount == 0) {
                destination = addPendingDestination(task);
            }
            destination.addRow(bufferedRowCount + row);
        }
    }

    private Destination addPendingDestination(int task) {
        Destination destination = Objects.requireNonNullElseGet(destinations[task], () -> new Destination(task));
        destinations[task] = destination;
        pendingDestinations.add(destination);
        return destination;
    }
}
