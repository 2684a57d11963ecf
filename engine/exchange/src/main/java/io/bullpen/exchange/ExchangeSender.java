package io.bullpen.exchange;

import io.bullpen.data.ByteWriter;
import io.bullpen.data.KeyGroups;
import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.physical.Routing;
import io.bullpen.plan.physical.Slicing;
import io.bullpen.runtime.BoundColumns;
import io.bullpen.runtime.InputBinder;
import io.bullpen.runtime.StageLink;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Divides the rows of a step among tasks.
 *
 * <pre>
 * frame: | row count of each {@link Lane}: varint | columns |
 * </pre>
 *
 * <p>With few tasks it encodes each batch while that is in the cache. With many, it first collects enough rows to
 * amortize a frame per task.
 */
final class ExchangeSender {
    private static final int TARGET_FRAME_ROWS = 256;

    private final InputBinder input;
    private final Routing routing;
    private final Router router;
    private final BoundColumns routingKeys;
    private final List<ColumnEncoder> encoders = new ArrayList<>();
    private final StageLink.Outbox outbox;
    private final int taskCount;
    private @Nullable SliceRouter sliceRouter;
    private @Nullable LastSliceRows lastSliceRows;
    private boolean sendsAllRowsToOwners;
    private int bufferedRowCount;
    /** An entry is a buffered row and its destination, which is the index of a task's lane. */
    private int[] entryRows = {};

    private int[] entryDestinations = {};
    private int entryCount;
    private int[] sortedRows = {};
    private int[] destinationEnds = {};

    ExchangeSender(Routing routing, InputBinder input, StageLink.Outbox outbox, int taskCount) {
        this.routing = routing;
        this.input = input;
        this.outbox = outbox;
        this.taskCount = taskCount;
        router = new Router(routing);
        routingKeys = new BoundColumns(routing.keys(), input);
    }

    /** Makes it send what an exchange with {@code slicing} needs. All slicings that are not null must be equal. */
    void addSlicing(@Nullable Slicing slicing) {
        if (slicing == null) {
            sendsAllRowsToOwners = true;
        } else if (sliceRouter == null) {
            sliceRouter = new SliceRouter(slicing, input, taskCount);
            lastSliceRows = slicing.joinSide() == Slicing.JoinSide.RIGHT
                    ? new LastSliceRows(Objects.requireNonNull(slicing.column()), input)
                    : null;
        }
    }

    SliceRouter getSliceRouter() {
        return Objects.requireNonNull(sliceRouter);
    }

    void addColumn(Expression column) {
        encoders.add(new ColumnEncoder(
                column.type(), input.bind(column), taskCount, routing.keys().equals(List.of(column))));
    }

    void addBatch(int rowCount) {
        for (ColumnEncoder encoder : encoders) {
            if (bufferedRowCount > 0 && !encoder.canAppendBatch()) {
                sendBufferedRows();
            }
        }
        addEntries(rowCount);
        boolean full = bufferedRowCount + rowCount >= TARGET_FRAME_ROWS * taskCount;
        for (ColumnEncoder encoder : encoders) {
            if (full && bufferedRowCount == 0) {
                encoder.borrowBatch();
            } else {
                encoder.bufferBatch(bufferedRowCount, rowCount);
            }
        }
        bufferedRowCount += rowCount;
        if (full) {
            sendBufferedRows();
        }
    }

    void sendBufferedRows() {
        if (bufferedRowCount == 0) {
            return;
        }
        sortEntries();
        for (ColumnEncoder encoder : encoders) {
            encoder.packRows(bufferedRowCount, sortedRows, entryCount);
        }
        for (int task = 0; task < taskCount; task++) {
            int receiver = task;
            if (getFirstEntry(task * Lane.COUNT) < getFirstEntry((task + 1) * Lane.COUNT)) {
                outbox.sendFrame(task, frame -> writeFrame(receiver, frame));
            }
        }
        bufferedRowCount = 0;
        entryCount = 0;
    }

    private void addEntries(int rowCount) {
        int firstEntry = entryCount;
        int maxCount = firstEntry + (sliceRouter != null && sendsAllRowsToOwners ? 2 : 1) * rowCount;
        entryRows = IntArrays.grow(entryRows, maxCount, firstEntry);
        entryDestinations = IntArrays.grow(entryDestinations, maxCount, firstEntry);
        int[] keyGroups = router.computeKeyGroups(routingKeys.readVectors(), rowCount);
        for (int row = 0; row < rowCount; row++) {
            entryRows[firstEntry + row] = bufferedRowCount + row;
            entryDestinations[firstEntry + row] = Lane.UNSPLIT.toIndex(KeyGroups.getOwner(keyGroups[row], taskCount));
        }
        entryCount += rowCount;
        if (sliceRouter != null) {
            redirectSlicedRows(sliceRouter, firstEntry, rowCount);
            copyLastRows(sliceRouter, firstEntry, keyGroups);
        }
    }

    private void redirectSlicedRows(SliceRouter slices, int firstEntry, int rowCount) {
        slices.assignSlices(rowCount, (row, task) -> {
            if (sendsAllRowsToOwners) {
                entryRows[entryCount] = bufferedRowCount + row;
                entryDestinations[entryCount++] = entryDestinations[firstEntry + row] + Lane.OWNER_COPY.toIndex(0);
            }
            entryDestinations[firstEntry + row] = Lane.SLICE.toIndex(task);
            if (lastSliceRows != null) {
                lastSliceRows.addRow(row, slices.getKeyIndex(row), task);
            }
        });
    }

    /** Implements {@link Slicing.JoinSide#RIGHT}. */
    private void copyLastRows(SliceRouter slices, int firstEntry, int[] keyGroups) {
        if (lastSliceRows != null) {
            lastSliceRows.takeRows(row -> IntStream.concat(
                            IntStream.rangeClosed(slices.findTask(row, 0), slices.findTask(row, 1)),
                            IntStream.of(KeyGroups.getOwner(keyGroups[row], taskCount)))
                    .distinct()
                    .map(Lane.SLICE::toIndex)
                    .filter(destination -> destination != entryDestinations[firstEntry + row])
                    .forEach(destination -> addEntry(row, destination)));
        }
    }

    private void addEntry(int row, int destination) {
        entryRows = IntArrays.grow(entryRows, entryCount + 1);
        entryDestinations = IntArrays.grow(entryDestinations, entryCount + 1);
        entryRows[entryCount] = bufferedRowCount + row;
        entryDestinations[entryCount++] = destination;
    }

    /** Fills {@code sortedRows} and {@code destinationEnds} by a stable counting sort. */
    private void sortEntries() {
        sortedRows = IntArrays.grow(sortedRows, entryCount, 0);
        destinationEnds = IntArrays.ensureCapacity(destinationEnds, taskCount * Lane.COUNT);
        int[] offsets = destinationEnds;
        Arrays.fill(offsets, 0);
        for (int entry = 0; entry < entryCount; entry++) {
            offsets[entryDestinations[entry]]++;
        }
        TimeSorter.replaceCountsByOffsets(offsets, offsets.length);
        for (int entry = 0; entry < entryCount; entry++) {
            sortedRows[offsets[entryDestinations[entry]]++] = entryRows[entry];
        }
    }

    private void writeFrame(int task, ByteWriter frame) {
        int firstDestination = task * Lane.COUNT;
        for (int destination = firstDestination; destination < firstDestination + Lane.COUNT; destination++) {
            frame.writeVarint((long) destinationEnds[destination] - getFirstEntry(destination));
        }
        for (ColumnEncoder encoder : encoders) {
            encoder.writeRows(
                    task, getFirstEntry(firstDestination), getFirstEntry(firstDestination + Lane.COUNT), frame);
        }
    }

    private int getFirstEntry(int destination) {
        return destination == 0 ? 0 : destinationEnds[destination - 1];
    }
}
