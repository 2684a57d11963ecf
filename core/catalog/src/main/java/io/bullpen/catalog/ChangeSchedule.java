package io.bullpen.catalog;

import io.bullpen.catalog.ReferenceEntry.Change;
import io.bullpen.plan.table.ReferenceTable;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * The immutable changes of a reference table that have an explicit time, in the order of those times. They stay outside the {@link ChangeLog}
 * until a version needs them, because a change at an earlier time would otherwise have to copy the table.
 */
final class ChangeSchedule extends AbstractList<Change> {
    private final List<Change> changes;
    private final ReferenceTable table;

    /** At index n, the log with the first n changes. It is its own lock. */
    private final List<ChangeLog> logs = new ArrayList<>();

    ChangeSchedule(ReferenceTable table, ChangeLog base, List<Change> changes) {
        this.table = table;
        this.changes = changes.stream()
                .sorted(Comparator.comparingLong(Change::timeNanos))
                .toList();
        logs.add(base);
    }

    @Override
    public int size() {
        return changes.size();
    }

    @Override
    public Change get(int index) {
        return changes.get(index);
    }

    /** Returns the number of changes at or before {@code timeNanos}. */
    int countChanges(long timeNanos) {
        int count = 0;
        while (count < changes.size() && changes.get(count).timeNanos() <= timeNanos) {
            count++;
        }
        return count;
    }

    /** Returns the base log with the first {@code changeCount} changes, in place of its staged ones. */
    ChangeLog applyChanges(int changeCount) {
        synchronized (logs) {
            while (logs.size() <= changeCount) {
                ChangeLog last = logs.getLast();
                logs.add(last.appendChange(
                        table, last.countChanges(ReferenceEntry.STAGED_NANOS - 1), changes.get(logs.size() - 1)));
            }
            return logs.get(changeCount);
        }
    }
}
