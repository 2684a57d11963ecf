package io.bullpen.exchange;

import it.unimi.dsi.fastutil.ints.IntArrays;

/** The order of an exchange that merges nothing. */
final class ArrivalOrder implements RowOrder {
    private final ReceivedRows received;
    private final Lane splitLane;
    private int[] rows = {};
    private int count;

    /** Creates an order that takes the rows of split keys from {@code splitLane}. */
    ArrivalOrder(ReceivedRows received, Lane splitLane) {
        this.received = received;
        this.splitLane = splitLane;
    }

    @Override
    public OrderedRows orderRows() {
        rows = IntArrays.grow(rows, received.getRowCount(), 0);
        count = 0;
        received.forEachRange(splitLane, this::appendRange);
        int splitCount = count;
        received.forEachRange(Lane.UNSPLIT, this::appendRange);
        return new OrderedRows(rows, splitCount, count, 1, 1);
    }

    private void appendRange(int startRow, int endRow) {
        for (int row = startRow; row < endRow; row++) {
            rows[count + row - startRow] = row;
        }
        count += endRow - startRow;
    }
}
