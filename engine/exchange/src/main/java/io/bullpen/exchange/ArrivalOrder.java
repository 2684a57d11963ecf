package io.bullpen.exchange;

import java.util.List;
import java.util.stream.IntStream;

/** The order of an exchange that merges nothing. */
final class ArrivalOrder implements RowOrder {
    private final ReceivedRows received;
    private int[] rows = {};

    ArrivalOrder(ReceivedRows received) {
        this.received = received;
    }

    @Override
    public List<Section> orderRows(Lane lane) {
        if (rows.length < received.getRowCount()) {
            rows = IntStream.range(0, received.getRowCount() + rows.length / 2).toArray();
        }
        return List.of(new Section(rows, received.getStart(lane), received.getEnd(lane), 1));
    }
}
