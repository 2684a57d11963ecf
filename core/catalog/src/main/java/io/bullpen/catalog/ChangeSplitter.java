package io.bullpen.catalog;

import io.bullpen.catalog.ReferenceEntry.Change;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.NoSuchElementException;
import org.jspecify.annotations.Nullable;

/** Divides a change into at least one part, so that no node holds the JSON of a large one, or is busy with it for long. */
public final class ChangeSplitter implements Iterator<Change> {
    /** About the length of a part's JSON. */
    static final int PART_CHARACTERS = 1 << 20;

    private static final int FRAMING_CHARACTERS = 80;

    private final Change change;
    private final Iterator<List<@Nullable String>> deletedRows;
    private final Iterator<List<@Nullable String>> upsertedRows;
    private boolean started;
    private long partCharacters;

    public ChangeSplitter(Change change) {
        this.change = change;
        deletedRows = change.deletedRows().iterator();
        upsertedRows = change.upsertedRows().iterator();
    }

    @Override
    public boolean hasNext() {
        return !started || deletedRows.hasNext() || upsertedRows.hasNext();
    }

    @Override
    public Change next() {
        if (!hasNext()) {
            throw new NoSuchElementException();
        }
        boolean truncate = change.truncate() && !started;
        started = true;
        partCharacters = FRAMING_CHARACTERS;
        return new Change(change.timeNanos(), truncate, takeRows(deletedRows), takeRows(upsertedRows));
    }

    /** Returns about the length of the JSON of the last part. */
    long getPartCharacters() {
        return partCharacters;
    }

    private List<List<@Nullable String>> takeRows(Iterator<List<@Nullable String>> source) {
        List<List<@Nullable String>> rows = new ArrayList<>();
        while (partCharacters < PART_CHARACTERS && source.hasNext()) {
            rows.add(source.next());
            for (String text : rows.getLast()) {
                partCharacters += 4 + (text == null ? 0 : text.length());
            }
        }
        return rows;
    }
}
