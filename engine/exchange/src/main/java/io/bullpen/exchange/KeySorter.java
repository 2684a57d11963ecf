package io.bullpen.exchange;

import io.bullpen.data.Vector;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Computes a {@code MergeOrder}: it groups the rows of a {@link TimeSorter} by key. */
final class KeySorter implements RowOrder {
    private final ReceivedRows received;
    private final Vector[] keys;
    private final TimeSorter timeSorter;
    private final KeyGrouper grouper;

    /** {@code keys} hold all received rows of each step. */
    KeySorter(ReceivedRows received, Vector[] keys, TimeSorter timeSorter, @Nullable KeyClusters clusters) {
        this.received = received;
        this.keys = keys;
        this.timeSorter = timeSorter;
        grouper = new KeyGrouper(Arrays.stream(keys).map(Vector::getType).toList(), clusters);
    }

    KeyGrouper getGrouper() {
        return grouper;
    }

    @Override
    public void beginStep() {
        grouper.loadKeys(keys, received.getRowCount());
    }

    @Override
    public OrderedRows orderRows(Lane lane) {
        int start = received.getStart(lane);
        int end = received.getEnd(lane);
        List<Section> sections = grouper.groupRows(timeSorter.sortRows(lane), start, end);
        timeSorter.resolveTies(grouper.getOrder(), start, end, grouper.getKeyIds());
        return new OrderedRows(received.orderRows(grouper.getOrder(), start, end), sections);
    }
}
