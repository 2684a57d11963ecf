package io.bullpen.catalog;

import io.bullpen.catalog.ReferenceEntry.Change;
import io.bullpen.plan.table.ReferenceTable;
import io.bullpen.plan.table.ReferenceVersion;
import io.bullpen.plan.table.ReferenceVersion.Bounds;
import io.bullpen.plan.table.ReferenceWriter;
import java.util.AbstractList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The immutable changes of a reference table, as ranges of its one storage. The texts of a change are decoded when they are
 * read. A successor of the latest instance shares its arrays, so appending costs only the new rows.
 */
final class ChangeLog extends AbstractList<Change> {
    private final Entry[] entries;
    private final int size;

    /** The rows after all changes. */
    private final ReferenceVersion lastVersion;

    /** A change stores its deletions up to {@code upsertRow}, and then its upserts. */
    private record Entry(long timeNanos, boolean truncate, int upsertRow, Bounds bounds) {}

    private ChangeLog(Entry[] entries, int size, ReferenceVersion lastVersion) {
        this.entries = entries;
        this.size = size;
        this.lastVersion = lastVersion;
    }

    static ChangeLog of(ReferenceTable table, List<Change> changes) {
        if (changes instanceof ChangeLog log) {
            return log;
        }
        Builder builder = new Builder(table);
        changes.forEach(builder::addChange);
        return builder.build();
    }

    @Override
    public int size() {
        return size;
    }

    @Override
    public Change get(int index) {
        Entry entry = entries[Objects.checkIndex(index, size)];
        return new Change(
                entry.timeNanos(),
                entry.truncate(),
                lastVersion.listTexts(getBounds(index).endRow(), entry.upsertRow()),
                lastVersion.listTexts(entry.upsertRow(), entry.bounds().endRow()));
    }

    /** Compares no rows if the lengths differ. */
    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof List<?> list && list.size() == size && super.equals(other);
    }

    @Override
    public int hashCode() {
        return super.hashCode();
    }

    long getTimeNanos(int index) {
        return entries[index].timeNanos();
    }

    /** Returns the number of changes at or before {@code timeNanos}. */
    int countChanges(long timeNanos) {
        int low = 0;
        for (int high = size; low < high; ) {
            int middle = (low + high) >>> 1;
            if (entries[middle].timeNanos() <= timeNanos) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    /** Returns the bounds of the version after the first {@code changeCount} changes. */
    Bounds getBounds(int changeCount) {
        return changeCount == 0 ? Bounds.EMPTY : entries[changeCount - 1].bounds();
    }

    ReferenceVersion getVersion(int changeCount) {
        return lastVersion.rewindTo(getBounds(changeCount));
    }

    /** Returns the first {@code keptCount} changes followed by {@code change}, to whose time all later ones move. */
    ChangeLog appendChange(ReferenceTable table, int keptCount, Change change) {
        ReferenceWriter writer = getVersion(keptCount).openWriter();
        int unmovedCount = Math.min(keptCount, countChanges(change.timeNanos()));
        // Only the successor that has continued the storage may also continue the array.
        boolean isShared = writer.continuesStorage(lastVersion) && unmovedCount == size;
        Entry[] kept = isShared ? entries : Arrays.copyOf(entries, keptCount + 1);
        for (int index = unmovedCount; index < keptCount; index++) {
            Entry moved = kept[index];
            kept[index] = new Entry(change.timeNanos(), moved.truncate(), moved.upsertRow(), moved.bounds());
        }
        Builder builder = new Builder(table, writer, kept, keptCount);
        builder.addChange(change);
        return builder.build();
    }

    /** Replaces the first {@code changeCount} changes with one reload at the time of the last, and frees all other rows of theirs. */
    ChangeLog collapseChanges(int changeCount) {
        Bounds base = getBounds(changeCount);
        Entry[] kept = new Entry[size - changeCount + 1];
        kept[0] = new Entry(getTimeNanos(changeCount - 1), true, 1, base.translateAfter(base));
        for (int index = 1; index < kept.length; index++) {
            Entry entry = entries[changeCount - 1 + index];
            Bounds bounds = entry.bounds().translateAfter(base);
            int upsertRow = bounds.endRow() - (entry.bounds().endRow() - entry.upsertRow());
            kept[index] = new Entry(entry.timeNanos(), entry.truncate(), upsertRow, bounds);
        }
        return new ChangeLog(kept, kept.length, lastVersion.copyFrom(base).finishVersion());
    }

    /** Collects changes in the order of their times. */
    static final class Builder {
        private final ReferenceTable table;
        private final ReferenceWriter writer;
        private Entry[] entries;
        private int size;

        Builder(ReferenceTable table) {
            this(table, new ReferenceWriter(table), new Entry[0], 0);
        }

        private Builder(ReferenceTable table, ReferenceWriter writer, Entry[] entries, int size) {
            this.table = table;
            this.writer = writer;
            this.entries = entries;
            this.size = size;
        }

        void addChange(Change change) {
            if (size == entries.length) {
                entries = Arrays.copyOf(entries, 2 * size + 1);
            }
            if (change.truncate()) {
                writer.deleteAllRows();
            }
            Bounds start = writer.getBounds();
            entries[size++] = new Entry(change.timeNanos(), change.truncate(), start.endRow(), start);
            extendChange(change);
        }

        /** Adds the rows of {@code part} to the last change. No deletion may follow an upsert. */
        void extendChange(Change part) {
            Entry last = entries[size - 1];
            part.deletedRows().forEach(texts -> writer.deleteRow(table.parseRow(texts)));
            part.upsertedRows().forEach(texts -> writer.upsertRow(table.parseRow(texts)));
            entries[size - 1] = new Entry(
                    last.timeNanos(),
                    last.truncate(),
                    last.upsertRow() + part.deletedRows().size(),
                    writer.getBounds());
        }

        ChangeLog build() {
            return new ChangeLog(entries, size, writer.finishVersion());
        }
    }
}
