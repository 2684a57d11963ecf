package io.bullpen.generator.options;

import io.bullpen.plan.table.StreamTable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/**
 * One stream of a feed. The feed's events have consecutive IDs, and each stream takes its share of every cycle of
 * {@code cycleLength} events.
 *
 * @param columns empty unless {@code kind} is {@link StreamKind#OTHER}
 * @param firstEventIndex the index in a cycle of the stream's first event
 */
public record StreamModel(StreamKind kind, List<ColumnModel> columns, int firstEventIndex, int cycleLength) {
    public static final StreamModel ONLY_TRADES = new StreamModel(StreamKind.TRADES, List.of(), 0, 1);

    /** Returns the model of {@code stream}, which is one of the {@code streams} of the workload in {@code directory}. */
    public static StreamModel readModel(StreamTable stream, List<StreamTable> streams, Path directory)
            throws IOException {
        StreamKind kind = StreamKind.ofColumns(stream.columns());
        Path columnFile = directory.resolve((streams.size() == 1 ? "feed" : stream.name()) + ".columns.csv");
        return new StreamModel(
                kind,
                kind == StreamKind.OTHER ? ColumnModel.readModels(stream.columns(), columnFile) : List.of(),
                sumEventsPerCycle(streams.subList(0, streams.indexOf(stream))),
                sumEventsPerCycle(streams));
    }

    public boolean hasEvent(long eventId) {
        return Math.floorMod(eventId - firstEventIndex, cycleLength) < kind.getEventsPerCycle();
    }

    /** Returns the number of the stream's events before its event {@code eventId}. */
    public long toRowIndex(long eventId) {
        return eventId / cycleLength * kind.getEventsPerCycle() + eventId % cycleLength - firstEventIndex;
    }

    private static int sumEventsPerCycle(List<StreamTable> streams) {
        return streams.stream()
                .mapToInt(stream -> StreamKind.ofColumns(stream.columns()).getEventsPerCycle())
                .sum();
    }
}
