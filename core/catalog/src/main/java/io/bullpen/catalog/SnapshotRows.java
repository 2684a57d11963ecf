package io.bullpen.catalog;

import io.bullpen.catalog.ReferenceEntry.Change;
import io.bullpen.data.Stored;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Splits the reference rows of a catalog snapshot into at least one part, and reassembles them, so that no node holds the texts of all. */
final class SnapshotRows implements Iterator<SnapshotRows.Part> {
    private final List<ReferenceEntry> entries;
    private int entryIndex;
    private int nextChangeIndex;
    private @Nullable ChangeSplitter splitter;

    record Part(@Stored("slices") List<Slice> slices) {}

    /** Consecutive rows of a change. If {@code continuation} is true, the previous slice belongs to the same change. */
    record Slice(
            @Stored("table") String table,
            @Stored("continuation") boolean continuation,
            @Stored("change") Change change) {}

    SnapshotRows(Catalog catalog) {
        entries = catalog.references().values().stream()
                .filter(entry -> !entry.changes().isEmpty())
                .toList();
    }

    /** Returns {@code snapshot} with the rows of {@code parts}. A snapshot without parts contains its rows. */
    static Catalog restoreRows(Catalog snapshot, Iterator<Part> parts) {
        Map<String, ChangeLog.Builder> buildersByTable = new HashMap<>();
        while (parts.hasNext()) {
            for (Slice slice : parts.next().slices()) {
                ChangeLog.Builder builder = buildersByTable.computeIfAbsent(
                        slice.table(),
                        name -> new ChangeLog.Builder(
                                Objects.requireNonNull(snapshot.references().get(name))
                                        .table()));
                if (slice.continuation()) {
                    builder.extendChange(slice.change());
                } else {
                    builder.addChange(slice.change());
                }
            }
        }
        return snapshot.withReferenceChanges(entry -> {
            ChangeLog.Builder builder = buildersByTable.get(entry.table().name());
            return builder == null ? entry.changes() : builder.build();
        });
    }

    @Override
    public boolean hasNext() {
        return entryIndex < entries.size();
    }

    @Override
    public Part next() {
        List<Slice> slices = new ArrayList<>();
        for (long characterCount = 0; characterCount < ChangeSplitter.PART_CHARACTERS && hasNext(); ) {
            ReferenceEntry entry = entries.get(entryIndex);
            ChangeSplitter current = splitter != null
                    ? splitter
                    : new ChangeSplitter(entry.changes().get(nextChangeIndex++));
            slices.add(new Slice(entry.table().name(), splitter != null, current.next()));
            characterCount += current.getPartCharacters();
            splitter = current.hasNext() ? current : null;
            if (splitter == null && nextChangeIndex == entry.changes().size()) {
                entryIndex++;
                nextChangeIndex = 0;
            }
        }
        return new Part(slices);
    }
}
