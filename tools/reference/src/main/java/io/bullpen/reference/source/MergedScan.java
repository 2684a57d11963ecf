package io.bullpen.reference.source;

import io.bullpen.plan.table.StreamTable;
import io.bullpen.reference.execution.EventRow;
import io.bullpen.reference.execution.Parallelism;
import io.bullpen.reference.execution.SourceSelector;
import io.bullpen.reference.store.RecordStore;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Reads several streams once, and returns their rows in batches that end at the lowest of their watermarks. */
public final class MergedScan implements AutoCloseable {
    private final List<Input> inputs = new ArrayList<>();

    /**
     * By table, all remaining rows below {@code watermarkNanos} in event order, and late and rejected records.
     *
     * @param excludedRecords those that a reader passes before it reaches {@code watermarkNanos}
     * @param optionalRecords those of a stream that is ahead of the others, which may stay unread
     */
    public record Batch(
            Map<String, List<EventRow>> rows,
            long watermarkNanos,
            Map<String, List<RecordOutcome.Excluded>> excludedRecords,
            Map<String, List<RecordOutcome.Excluded>> optionalRecords) {}

    private static final class Input {
        final String table;
        final OrderedScan scan;
        final List<EventRow> rows = new ArrayList<>();
        final List<RecordOutcome.Excluded> excludedRecords = new ArrayList<>();
        long watermarkNanos = Long.MIN_VALUE;
        boolean finished;

        Input(String table, OrderedScan scan) {
            this.table = table;
            this.scan = scan;
        }

        /** Drops the rows at or above {@code limitNanos}, which can never become final. */
        void readBatch(long limitNanos) {
            OrderedScan.Batch batch = scan.readBatch();
            if (batch == null) {
                finished = true;
                return;
            }
            batch.rows().stream().takeWhile(row -> row.timeNanos() < limitNanos).forEach(rows::add);
            excludedRecords.addAll(batch.excludedRecords());
            watermarkNanos = batch.watermarkNanos();
        }
    }

    public MergedScan(
            RecordStore store,
            List<SourceSnapshot> sources,
            Function<StreamTable, SourceSelector> selectors,
            Parallelism parallelism) {
        for (SourceSnapshot source : sources) {
            inputs.add(new Input(
                    source.table().name(),
                    new OrderedScan(store, source, selectors.apply(source.table()), parallelism)));
        }
    }

    /** Must precede the first batch. */
    public void setExtender(OrderedScan.Extender extender) {
        inputs.forEach(input -> input.scan.setExtender(extender));
    }

    /** Returns the next batch, or null after the last one. */
    public @Nullable Batch readBatch() {
        Optional<Input> next = findLowest(input -> !input.finished);
        if (next.isEmpty()) {
            return null;
        }
        next.get()
                .readBatch(findLowest(input -> input.finished)
                        .map(input -> input.watermarkNanos)
                        .orElse(Long.MAX_VALUE));
        Input lowest = findLowest(_ -> true).orElseThrow();
        Batch batch = new Batch(new HashMap<>(), lowest.watermarkNanos, new HashMap<>(), new HashMap<>());
        for (Input input : inputs) {
            batch.rows().put(input.table, takeItems(input.rows, row -> row.timeNanos() < batch.watermarkNanos()));
            batch.excludedRecords()
                    .put(
                            input.table,
                            takeItems(
                                    input.excludedRecords,
                                    record -> inputs.size() == 1 || record.watermarkNanos() <= batch.watermarkNanos()));
            batch.optionalRecords().put(input.table, takeItems(input.excludedRecords, _ -> lowest.finished));
        }
        return batch;
    }

    @Override
    public void close() {
        inputs.forEach(input -> input.scan.close());
    }

    private Optional<Input> findLowest(Predicate<Input> filter) {
        return inputs.stream().filter(filter).min(Comparator.comparingLong(input -> input.watermarkNanos));
    }

    private static <T> List<T> takeItems(List<T> items, Predicate<T> filter) {
        List<T> taken = items.stream().filter(filter).toList();
        items.removeIf(filter);
        return taken;
    }
}
