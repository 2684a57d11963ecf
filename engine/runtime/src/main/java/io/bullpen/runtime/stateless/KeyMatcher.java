package io.bullpen.runtime.stateless;

import io.bullpen.data.StringDictionary;
import io.bullpen.data.TypeKind;
import io.bullpen.data.Vector;
import io.bullpen.plan.table.ReferenceTable;
import io.bullpen.plan.table.ReferenceVersion;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Map;
import java.util.WeakHashMap;

/** Finds the rows of one reference table for the joins of one scope. */
final class KeyMatcher {
    private final int firstKeyColumn;
    private final Map<StringDictionary, StringMatches> matchesByDictionary = new WeakHashMap<>();
    private long[] hashes = {};

    KeyMatcher(ReferenceTable table) {
        firstKeyColumn = table.primaryKeyIndexes().getFirst();
    }

    /** Writes the row of {@code version} that has each of {@code count} keys to {@code matches}, or {@link ReferenceVersion#NO_ROW}. */
    void findRows(ReferenceVersion version, Vector[] keys, int count, int[] matches) {
        if (keys.length == 1 && keys[0].getType().kind() == TypeKind.VARCHAR) {
            matchesByDictionary
                    .computeIfAbsent(keys[0].getDictionary(), _ -> new StringMatches(firstKeyColumn))
                    .findRows(version, keys[0], count, matches);
        } else {
            hashes = LongArrays.grow(hashes, count, 0);
            version.findRows(keys, count, hashes, matches);
        }
    }
}
