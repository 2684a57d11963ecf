package io.bullpen.catalog;

import io.bullpen.data.QueryException;
import io.bullpen.data.SqlState;
import io.bullpen.data.Stored;
import io.bullpen.plan.expression.Literal;
import io.bullpen.plan.table.ReferenceRows;
import io.bullpen.plan.table.ReferenceTable;
import io.bullpen.plan.table.ReferenceVersion;
import io.bullpen.plan.table.ReferenceVersion.Bounds;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A reference table and its changes, in nondecreasing order of event time. Changes at {@link #STAGED_NANOS} are the leading parts
 * of a large change that is still being recorded, and belong to no version.
 *
 * @param oldestNanos the time before which the versions have been freed
 * @param feed null if statements change the rows
 * @param schedule the changes with an explicit time that are not yet among {@code changes}, and at or above the times of those
 */
@Stored("ReferenceEntry")
public record ReferenceEntry(
        @Stored("table") ReferenceTable table,
        @Stored("changes") List<Change> changes,

        @Stored(value = "oldestNanos", defaultJson = "-9223372036854775808")
        long oldestNanos,

        @Stored(value = "feed", defaultJson = "null") @Nullable
        ReferenceFeed feed,

        @Stored(value = "schedule", defaultJson = "[]") List<Change> schedule)
        implements CatalogChange, ReferenceRows {
    public static final long STAGED_NANOS = Long.MAX_VALUE;

    /**
     * An atomic change that rows at or after {@code timeNanos} see. Values have the form of {@link Literal#text}.
     *
     * @param truncate true if all earlier rows are removed first
     * @param deletedRows rows whose primary keys are removed before {@code upsertedRows} are applied
     */
    public record Change(
            @Stored("timeNanos") long timeNanos,
            @Stored("truncate") boolean truncate,
            @Stored("deletedRows") List<List<@Nullable String>> deletedRows,
            @Stored("upsertedRows") List<List<@Nullable String>> upsertedRows) {
        public Change withTime(long otherNanos) {
            return new Change(otherNanos, truncate, deletedRows, upsertedRows);
        }
    }

    public ReferenceEntry {
        ChangeLog log = ChangeLog.of(table, changes);
        changes = log;
        schedule = new ChangeSchedule(table, log, schedule);
    }

    public ReferenceEntry(ReferenceTable table, List<Change> changes) {
        this(table, changes, Long.MIN_VALUE, null, List.of());
    }

    public ReferenceEntry withFeed(@Nullable ReferenceFeed newFeed) {
        return new ReferenceEntry(table, changes, oldestNanos, newFeed, schedule);
    }

    public ReferenceEntry withSchedule(List<Change> newSchedule) {
        return new ReferenceEntry(table, changes, oldestNanos, feed, newSchedule);
    }

    /** Returns the changes followed by the scheduled ones. */
    public Stream<Change> streamAllChanges() {
        return Stream.concat(changes.stream(), schedule.stream());
    }

    /** Returns true if a scheduled change is at or before {@code timeNanos}. */
    public boolean hasDueChange(long timeNanos) {
        return getSchedule().countChanges(timeNanos) > 0;
    }

    /** Throws a {@link QueryException} if the rows come from a topic. */
    public ReferenceEntry requireEditable() {
        if (feed != null) {
            throw new QueryException(
                    SqlState.FEATURE_NOT_SUPPORTED,
                    "statements cannot change the rows of table \"%s\"; produce records to its topic instead"
                            .formatted(table.name()));
        }
        return this;
    }

    /** Throws a {@link QueryException} if only a part of the table's topic has been read. */
    public void requireLoaded() {
        if (feed != null && !feed.progress().loaded()) {
            throw new QueryException(
                    SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                    "table \"%s\" has not read its topic to the end yet; %s"
                            .formatted(
                                    table.name(),
                                    Objects.requireNonNullElse(feed.progress().error(), "try again")));
        }
    }

    @Override
    public ReferenceVersion getVersion(long timeNanos) {
        requireVersion(timeNanos);
        ChangeLog log = hasDueChange(timeNanos)
                ? getSchedule().applyChanges(getSchedule().countChanges(timeNanos))
                : getLog();
        return log.getVersion(log.countChanges(Math.min(timeNanos, STAGED_NANOS - 1)));
    }

    /** Omits the scheduled changes. */
    public ReferenceVersion getNewestVersion() {
        return getLog().getVersion(countChanges(Long.MAX_VALUE));
    }

    /** Throws a {@link QueryException} if the version at {@code timeNanos} has been freed. */
    public void requireVersion(long timeNanos) {
        if (timeNanos < oldestNanos) {
            throw new QueryException(
                    SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                    "the versions of reference table \"%s\" before %s have been freed, so earlier rows cannot join it; start at that time or later"
                            .formatted(table.name(), Instant.EPOCH.plusNanos(oldestNanos)));
        }
    }

    @Override
    public long findLastChangeNanos(long timeNanos) {
        return hasDueChange(timeNanos)
                ? schedule.get(getSchedule().countChanges(timeNanos) - 1).timeNanos()
                : findLastAppliedNanos(timeNanos);
    }

    /** Is {@link #findLastChangeNanos} without the scheduled changes. */
    public long findLastAppliedNanos(long timeNanos) {
        int count = countChanges(timeNanos);
        return count == 0 ? Long.MIN_VALUE : getLog().getTimeNanos(count - 1);
    }

    /** Returns the time of the first change after {@code timeNanos}, or {@code Long.MAX_VALUE}. */
    public long findNextChangeNanos(long timeNanos) {
        int count = countChanges(timeNanos);
        int dueCount = getSchedule().countChanges(timeNanos);
        return Math.min(
                count == changes.size() ? Long.MAX_VALUE : getLog().getTimeNanos(count),
                dueCount == schedule.size()
                        ? Long.MAX_VALUE
                        : schedule.get(dueCount).timeNanos());
    }

    /** Returns the memory of all versions, without the spare capacity of arrays. */
    public long getUsedBytes() {
        return getNewestVersion().getStorageBytes();
    }

    /** Estimates the part of {@link #getUsedBytes} that no version from {@code timeNanos} on needs. */
    public long estimateBytesBefore(long timeNanos) {
        return estimateBytes(getLog().getBounds(countChanges(timeNanos)).countObsoleteRows());
    }

    /** Returns the earliest time for which {@link #estimateBytesBefore} reaches {@code byteCount}, or else that of the last change. */
    public long findTimeToFree(long byteCount) {
        return IntStream.range(0, countChanges(Long.MAX_VALUE))
                .filter(index -> estimateBytes(getLog().getBounds(index + 1).countObsoleteRows()) >= byteCount)
                .mapToLong(getLog()::getTimeNanos)
                .findFirst()
                .orElseGet(() -> findLastAppliedNanos(Long.MAX_VALUE));
    }

    /** Does not read the rows. */
    @Override
    public int hashCode() {
        return 31 * table.hashCode() + changes.size();
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof ReferenceEntry entry
                && table.equals(entry.table)
                && oldestNanos == entry.oldestNanos
                && Objects.equals(feed, entry.feed)
                && schedule.equals(entry.schedule)
                && changes.equals(entry.changes);
    }

    @Override
    public String toString() {
        return "%s with %d changes".formatted(table, changes.size());
    }

    /**
     * {@code change} edits the newest version, so it brings earlier changes forward that were deferred beyond its time.
     *
     * @param continuation true if the staged changes are the leading parts of this one, and false if they were abandoned
     */
    ReferenceEntry withChange(Change change, boolean continuation) {
        ChangeLog log =
                getLog().appendChange(table, continuation ? changes.size() : countChanges(Long.MAX_VALUE), change);
        Bounds newest = log.getBounds(log.size());
        // One version applies to all times. Copying it takes no longer than the changes that have left its obsolete
        // rows.
        boolean isDue = change.timeNanos() == Long.MIN_VALUE
                && newest.countObsoleteRows() >= Math.max(1, newest.rowCount() / 4);
        return new ReferenceEntry(
                table,
                isDue ? log.collapseChanges(log.size()) : log,
                Math.min(oldestNanos, change.timeNanos()),
                feed,
                schedule);
    }

    /** Moves the scheduled changes at or before {@code timeNanos} to the others. */
    ReferenceEntry withDueChanges(long timeNanos) {
        int count = getSchedule().countChanges(timeNanos);
        return new ReferenceEntry(
                table, getSchedule().applyChanges(count), oldestNanos, feed, schedule.subList(count, schedule.size()));
    }

    /** Frees the versions that end at or before {@code timeNanos}. */
    ReferenceEntry withoutVersionsBefore(long timeNanos) {
        int count = countChanges(timeNanos);
        return count == 0
                ? this
                : new ReferenceEntry(
                        table, getLog().collapseChanges(count), getLog().getTimeNanos(count - 1), feed, schedule);
    }

    private long estimateBytes(int storedRowCount) {
        int totalCount = getLog().getBounds(changes.size()).endRow() - 1;
        return (long) ((double) getUsedBytes() * storedRowCount / Math.max(1, totalCount));
    }

    private int countChanges(long timeNanos) {
        return getLog().countChanges(Math.min(timeNanos, STAGED_NANOS - 1));
    }

    private ChangeSchedule getSchedule() {
        return (ChangeSchedule) schedule;
    }

    private ChangeLog getLog() {
        return (ChangeLog) changes;
    }
}
