package io.bullpen.catalog;

import io.bullpen.catalog.ReferenceEntry.Change;
import io.bullpen.data.Stored;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Splits the reference rows of a catalog snapshot into parts, and reassembles them, so that no node holds the JSON of all. */
final class SnapshotRows {
    private static final int PART_BYTES = 2 << 20;

    private final Map<String, List<Change>> changesByTable = new HashMap<>();

    record Part(@Stored("slices") List<Slice> slices) {}

    /** Consecutive rows of a change. If {@code continuation} is true, the previous slice belongs to the same change. */
    record Slice(
            @Stored("table") String table,
            @Stored("continuation") boolean continuation,
            @Stored("change") Change change) {}

    /** Returns at least one part. The parts are views of the rows of {@code catalog}. */
    static List<Part> splitRows(Catalog catalog) {
        List<Part> parts = new ArrayList<>();
        List<Slice> slices = new ArrayList<>();
        long partBytes = 0;
        for (ReferenceEntry entry : catalog.references().values()) {
            for (Change change : entry.changes()) {
                int start = 0;
                int end = 0;
                for (List<List<@Nullable String>> rows : List.of(change.deletedRows(), change.upsertedRows())) {
                    for (List<@Nullable String> row : rows) {
                        if (partBytes >= PART_BYTES) {
                            if (start < end) {
                                slices.add(createSlice(entry, change, start, end));
                            }
                            parts.add(new Part(slices));
                            slices = new ArrayList<>();
                            partBytes = 0;
                            start = end;
                        }
                        partBytes += ReferenceEntry.estimateTextRowBytes(row);
                        end++;
                    }
                }
                slices.add(createSlice(entry, change, start, end));
            }
        }
        parts.add(new Part(slices));
        return parts;
    }

    void addPart(Part part) {
        for (Slice slice : part.slices()) {
            List<Change> changes = changesByTable.computeIfAbsent(slice.table(), _ -> new ArrayList<>());
            Change change = slice.change();
            if (!slice.continuation()) {
                ReferenceEntry.appendChange(
                        changes,
                        new Change(change.timeNanos(), change.truncate(), new ArrayList<>(), new ArrayList<>()));
            }
            changes.getLast().deletedRows().addAll(change.deletedRows());
            changes.getLast().upsertedRows().addAll(change.upsertedRows());
        }
    }

    /** Returns {@code snapshot} with the rows of the added parts. A snapshot without parts contains its rows. */
    Catalog restoreRows(Catalog snapshot) {
        return snapshot.withReferenceChanges(
                entry -> List.copyOf(changesByTable.getOrDefault(entry.table().name(), entry.changes())));
    }

    /** {@code start} and {@code end} index the deleted rows of {@code change}, followed by its upserted rows. */
    private static Slice createSlice(ReferenceEntry entry, Change change, int start, int end) {
        int deletedCount = change.deletedRows().size();
        return new Slice(
                entry.table().name(),
                start > 0,
                new Change(
                        change.timeNanos(),
                        change.truncate(),
                        change.deletedRows().subList(Math.min(start, deletedCount), Math.min(end, deletedCount)),
                        change.upsertedRows()
                                .subList(Math.max(start - deletedCount, 0), Math.max(end - deletedCount, 0))));
    }
}
