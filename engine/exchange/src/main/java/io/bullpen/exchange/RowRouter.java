package io.bullpen.exchange;

import io.bullpen.data.KeyGroups;
import io.bullpen.plan.physical.Routing;
import io.bullpen.plan.physical.Slicing;
import io.bullpen.runtime.BoundColumns;
import io.bullpen.runtime.InputBinder;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Lists the rows that each task receives in each {@link Lane} of one channel. */
final class RowRouter {
    private final InputBinder input;
    private final Router router;
    private final BoundColumns routingKeys;
    private final int taskCount;
    private @Nullable SliceRouter sliceRouter;
    private @Nullable LastSliceRows lastSliceRows;
    private boolean sendsAllRowsToOwners;

    /** An entry is a row and its destination, which is the index of a task's lane. */
    private int[] entryRows = {};

    private int[] entryDestinations = {};
    private int entryCount;
    private int[] sortedRows = {};
    private int[] laneStarts = {};

    RowRouter(Routing routing, InputBinder input, int taskCount) {
        this.input = input;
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

    /** Adds the rows of the current batch, which get the indexes from {@code firstRow} on. */
    void addBatch(int firstRow, int rowCount) {
        int firstEntry = entryCount;
        entryCount += rowCount;
        entryRows = IntArrays.grow(entryRows, entryCount, firstEntry);
        entryDestinations = IntArrays.grow(entryDestinations, entryCount, firstEntry);
        int[] keyGroups = router.computeKeyGroups(routingKeys.readVectors(), rowCount);
        for (int row = 0; row < rowCount; row++) {
            entryRows[firstEntry + row] = firstRow + row;
            entryDestinations[firstEntry + row] = Lane.UNSPLIT.toIndex(KeyGroups.getOwner(keyGroups[row], taskCount));
        }
        if (sliceRouter != null) {
            redirectSlicedRows(sliceRouter, firstEntry, rowCount);
            copyLastRows(sliceRouter, firstEntry, keyGroups);
        }
    }

    /** Returns the added rows in a reused array, stably sorted by task and lane, and forgets them. */
    int[] takeSortedRows() {
        int destinationCount = taskCount * Lane.COUNT;
        laneStarts = IntArrays.ensureCapacity(laneStarts, destinationCount + 1);
        int[] offsets = laneStarts;
        Arrays.fill(offsets, 0);
        for (int entry = 0; entry < entryCount; entry++) {
            offsets[entryDestinations[entry]]++;
        }
        for (int destination = 1; destination <= destinationCount; destination++) {
            offsets[destination] += offsets[destination - 1];
        }
        sortedRows = IntArrays.grow(sortedRows, entryCount, 0);
        for (int entry = entryCount - 1; entry >= 0; entry--) {
            sortedRows[--offsets[entryDestinations[entry]]] = entryRows[entry];
        }
        entryCount = 0;
        return sortedRows;
    }

    /** Returns the first index of each task's lanes in the last result of {@link #takeSortedRows}, followed by the end of the last one. */
    int[] getLaneStarts() {
        return laneStarts;
    }

    private void redirectSlicedRows(SliceRouter slices, int firstEntry, int rowCount) {
        slices.assignSlices(rowCount, (row, task) -> {
            if (sendsAllRowsToOwners) {
                addEntry(entryRows[firstEntry + row], entryDestinations[firstEntry + row] + Lane.OWNER_COPY.toIndex(0));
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
                    .forEach(destination -> addEntry(entryRows[firstEntry + row], destination)));
        }
    }

    private void addEntry(int row, int destination) {
        entryRows = IntArrays.grow(entryRows, entryCount + 1);
        entryDestinations = IntArrays.grow(entryDestinations, entryCount + 1);
        entryRows[entryCount] = row;
        entryDestinations[entryCount++] = destination;
    }
}
