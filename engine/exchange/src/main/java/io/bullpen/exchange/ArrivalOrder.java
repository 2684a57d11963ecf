package io.bullpen.exchange;

import java.util.List;

/** The order of an exchange that merges nothing. */
record ArrivalOrder(ReceivedRows received) implements RowOrder {
    @Override
    public OrderedRows orderRows(Lane lane) {
        return new OrderedRows(
                received.getRows(), List.of(new Section(received.getStart(lane), received.getEnd(lane), 1)));
    }
}
