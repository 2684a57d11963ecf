package io.bullpen.reference.execution;

import io.bullpen.catalog.ReferenceEntry;
import io.bullpen.plan.expression.Literal;
import io.bullpen.plan.table.ReferenceTable;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Every version of every row of a reference table. It is immutable once constructed. */
final class ReferenceHistory {
    private final ReferenceEntry entry;
    private final ReferenceTable table;
    private final NavigableSet<Long> changeTimes = new TreeSet<>();
    private final Map<List<@Nullable Object>, Version> latestVersions = new HashMap<>();

    /** The row that is valid from {@code timeNanos}, which is null after a deletion. */
    private record Version(
            long timeNanos,
            @Nullable Object @Nullable [] row,
            @Nullable Version previous) {}

    ReferenceHistory(ReferenceEntry entry) {
        this.entry = entry;
        table = entry.table();
        for (ReferenceEntry.Change change : (Iterable<ReferenceEntry.Change>) entry.streamAllChanges()::iterator) {
            long timeNanos = change.timeNanos();
            changeTimes.add(timeNanos);
            if (change.truncate()) {
                latestVersions.replaceAll((_, previous) -> new Version(timeNanos, null, previous));
            }
            for (List<@Nullable String> texts : change.deletedRows()) {
                latestVersions.compute(
                        extractKey(parseRow(texts)), (_, previous) -> new Version(timeNanos, null, previous));
            }
            for (List<@Nullable String> texts : change.upsertedRows()) {
                @Nullable Object[] row = parseRow(texts);
                latestVersions.compute(extractKey(row), (_, previous) -> new Version(timeNanos, row, previous));
            }
        }
    }

    @Nullable
    Object @Nullable [] findRow(List<@Nullable Object> key, long timeNanos) {
        entry.requireVersion(timeNanos);
        Version version = latestVersions.get(key);
        while (version != null && version.timeNanos() > timeNanos) {
            version = version.previous();
        }
        return version == null ? null : version.row();
    }

    /** Returns the time of the first change at or after {@code timeNanos}, or {@code Long.MAX_VALUE}. */
    long findNextChange(long timeNanos) {
        return Objects.requireNonNullElse(changeTimes.ceiling(timeNanos), Long.MAX_VALUE);
    }

    /** Passes every version of every row to {@code visitor}, with its primary key. */
    void visitRows(BiConsumer<List<@Nullable Object>, @Nullable Object[]> visitor) {
        latestVersions.forEach((primaryKey, latest) -> {
            for (Version version = latest; version != null; version = version.previous()) {
                if (version.row() != null) {
                    visitor.accept(primaryKey, version.row());
                }
            }
        });
    }

    static List<@Nullable Object> extractColumns(@Nullable Object[] row, List<Integer> columns) {
        return Arrays.asList(columns.stream().map(index -> row[index]).toArray());
    }

    private @Nullable Object[] parseRow(List<@Nullable String> texts) {
        @Nullable Object[] row = new Object[texts.size()];
        for (int index = 0; index < row.length; index++) {
            row[index] =
                    new Literal(texts.get(index), table.columns().get(index).type()).toValue();
        }
        return row;
    }

    private List<@Nullable Object> extractKey(@Nullable Object[] row) {
        return extractColumns(row, table.primaryKeyIndexes());
    }
}
