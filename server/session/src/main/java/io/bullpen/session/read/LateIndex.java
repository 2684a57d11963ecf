package io.bullpen.session.read;

import io.bullpen.catalog.Json;
import io.bullpen.data.Position;
import io.bullpen.dataflow.source.SideRecord;
import io.bullpen.environment.log.RecordCursor;
import io.bullpen.plan.table.StreamTable;
import java.util.Collections;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeSet;
import java.util.function.Consumer;

/** Locates late records through their side output, because one can follow the other records of its time at any distance. */
final class LateIndex {
    private static final int MAX_RECORD_COUNT = 100_000;
    private static final Json JSON = new Json();

    private LateIndex() {}

    /** Returns the {@link Position#toSequence sequences} of the committed late records that may have a row in {@code times}. */
    static NavigableSet<Long> findRecords(Topic lateTopic, StreamTable table, TimeRange times, Consumer<String> notices)
            throws InterruptedException {
        if (lateTopic.offsets().getFirst().start() > 0) {
            notices.accept("late records are not listed if retention has removed them from topic \"%s\""
                    .formatted(lateTopic.name()));
        }
        NavigableSet<Long> sequences = new TreeSet<>();
        try (TopicReader reader = new TopicReader(lateTopic, lateTopic.offsets())) {
            while (!reader.isFinished()) {
                reader.fetchRecords(_ -> true);
                for (RecordCursor record = reader.readRecord(); record != null; record = reader.readRecord()) {
                    SideRecord late = JSON.decodeValue(Objects.requireNonNull(record.getValue()), SideRecord.class);
                    long minTimeNanos = late.parseLateTime();
                    if (table.hasArrays() ? minTimeNanos <= times.lastNanos() : times.contains(minTimeNanos)) {
                        sequences.add(Position.toSequence(late.partition(), late.offset()));
                    }
                }
                if (sequences.size() > MAX_RECORD_COUNT) {
                    notices.accept(
                            "late records of \"%s\" are not listed, because the times on which the results may depend have more than %d"
                                    .formatted(table.name(), MAX_RECORD_COUNT));
                    return Collections.emptyNavigableSet();
                }
            }
        }
        return sequences;
    }
}
