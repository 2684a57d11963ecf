package io.bullpen.runtime.stateless;

import io.bullpen.data.Prefetcher;
import io.bullpen.data.StringDictionary;
import io.bullpen.data.Vector;
import io.bullpen.plan.table.ReferenceVersion;
import io.bullpen.plan.table.ReferenceVersion.Bounds;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The reference row that matches each string of one dictionary. A string is looked up when it first occurs, and after its row changes. */
final class StringMatches {
    private static final int UNKNOWN = -1;

    /** Clearing an entry costs about this fraction of finding the one that a changed row affects. */
    private static final int ENTRIES_PER_CHANGED_ROW = 4;

    private final int keyColumn;

    /** A match plus one, so that 0 is {@link #UNKNOWN}: first that of a marked row, and then one per dictionary code. */
    private int[] entries = {ReferenceVersion.NO_ROW + 1};

    // These two identify the version that the entries reflect.
    private @Nullable Object storageId;
    private Bounds bounds = Bounds.EMPTY;

    StringMatches(int keyColumn) {
        this.keyColumn = keyColumn;
    }

    /** Writes the row of {@code version} for each of {@code strings}, or {@link ReferenceVersion#NO_ROW}. */
    void findRows(ReferenceVersion version, Vector strings, int rowCount, int[] matches) {
        int entryCount = 1 + strings.getDictionary().size();
        entries = IntArrays.grow(entries, entryCount);
        forgetChangedRows(version, strings.getDictionary());
        Prefetcher.prefetchTable(entries, entryCount, rowCount);
        if (!tryTranslateCodes(strings, rowCount, matches)) {
            lookUpUnknownRows(version, strings, rowCount, matches);
        }
    }

    private void forgetChangedRows(ReferenceVersion version, StringDictionary dictionary) {
        Bounds next = version.getBounds();
        int changedCount = next.endRow() - bounds.endRow();
        if (!version.getStorageId().equals(storageId)
                || next.firstRow() != bounds.firstRow()
                || changedCount < 0
                || changedCount > entries.length / ENTRIES_PER_CHANGED_ROW) {
            Arrays.fill(entries, 1, entries.length, UNKNOWN + 1);
        } else {
            for (int row = bounds.endRow(); row < next.endRow(); row++) {
                int code = version.findString(keyColumn, row, dictionary);
                if (code >= 0) {
                    entries[1 + code] = UNKNOWN + 1;
                }
            }
        }
        storageId = version.getStorageId();
        bounds = next;
    }

    private boolean tryTranslateCodes(Vector strings, int rowCount, int[] matches) {
        long[] codes = strings.getWords();
        int signBits = 0;
        for (int row = 0; row < rowCount; row++) {
            matches[row] = entries[(1 + (int) codes[row]) & ((strings.getMark(row) - 1) >> 31)] - 1;
            signBits |= matches[row];
        }
        return signBits >= 0;
    }

    private void lookUpUnknownRows(ReferenceVersion version, Vector strings, int rowCount, int[] matches) {
        long[] codes = strings.getWords();
        IntArrayList firstRows = new IntArrayList();
        for (int row = 0; row < rowCount; row++) {
            if (matches[row] == UNKNOWN && entries[1 + (int) codes[row]] == UNKNOWN + 1) {
                entries[1 + (int) codes[row]] = ReferenceVersion.NO_ROW + 1;
                firstRows.add(row);
            }
        }
        int count = firstRows.size();
        Vector unknownStrings = new Vector(strings.getType());
        unknownStrings.gather(strings, firstRows.elements(), count);
        version.findRows(new Vector[] {unknownStrings}, count, new long[count], matches);
        for (int i = 0; i < count; i++) {
            entries[1 + (int) unknownStrings.getWords()[i]] = matches[i] + 1;
        }
        tryTranslateCodes(strings, rowCount, matches);
    }
}
