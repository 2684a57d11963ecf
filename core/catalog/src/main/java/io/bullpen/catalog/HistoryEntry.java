package io.bullpen.catalog;

import io.bullpen.data.Stored;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** What a statement of {@code user} did to one object. Every user who can see the object can read it, so {@code detail} holds no secret. */
@Stored("HistoryEntry")
public record HistoryEntry(
        @Stored("timeNanos") long timeNanos,
        @Stored("user") String user,
        @Stored("action") Action action,
        @Stored("kind") String kind,
        @Stored("name") String name,
        @Stored("detail") String detail)
        implements CatalogChange {
    /** Applies to each action alone, so that frequent changes of rows cannot evict a drop. */
    public static final int MAX_COUNT_PER_ACTION = 2_000;

    public static final int MAX_DETAIL_LENGTH = 1_000;

    /** {@code UPDATE} changes the rows or the watermark of a table. */
    public enum Action {
        @Stored("CREATE")
        CREATE,
        @Stored("REPLACE")
        REPLACE,
        @Stored("ALTER")
        ALTER,
        @Stored("UPDATE")
        UPDATE,
        @Stored("DROP")
        DROP,
        @Stored("PURGE")
        PURGE,
        /** Precedes the deletion of topics. The {@code PURGE} with the same time and name replaces it. */
        @Stored("INCOMPLETE_PURGE")
        INCOMPLETE_PURGE
    }

    public HistoryEntry {
        if (detail.codePointCount(0, detail.length()) > MAX_DETAIL_LENGTH) {
            detail = detail.substring(0, detail.offsetByCodePoints(0, MAX_DETAIL_LENGTH - 1)) + "\u2026";
        }
    }

    /** Returns the entry that announces this purge. */
    public HistoryEntry toIncompletePurge() {
        return new HistoryEntry(timeNanos, user, Action.INCOMPLETE_PURGE, kind, name, detail);
    }

    List<HistoryEntry> appendTo(List<HistoryEntry> history) {
        List<HistoryEntry> entries = new ArrayList<>(history);
        if (action == Action.PURGE) {
            entries.remove(toIncompletePurge());
        }
        entries.add(this);
        int peerCount = 0;
        int firstPeerIndex = 0;
        for (int index = entries.size() - 1; index >= 0; index--) {
            if (entries.get(index).action == action) {
                peerCount++;
                firstPeerIndex = index;
            }
        }
        if (peerCount > MAX_COUNT_PER_ACTION) {
            entries.remove(firstPeerIndex);
        }
        return Collections.unmodifiableList(entries);
    }
}
