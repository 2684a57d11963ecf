package io.bullpen.runtime.stateless;

import io.bullpen.data.StringDictionary;
import io.bullpen.plan.table.ReferenceVersion;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The strings that one join has read from a column of a reference table. Its dictionary belongs to one thread at a time and
 * outlives versions, so later operators keep what they have cached per code when the table changes.
 */
final class JoinedStrings {
    private final int column;
    private StringDictionary dictionary = new StringDictionary();

    /** By code of the table, the code in {@link #dictionary} plus one, or 0. */
    private int[] codes = {};

    private @Nullable Object storageId;

    JoinedStrings(int column) {
        this.column = column;
    }

    /** Replaces the first {@code count} of {@code words}, which are codes of {@code version}, with codes of the returned dictionary. */
    StringDictionary translateCodes(ReferenceVersion version, long[] words, int count) {
        if (dictionary.isFull() || !version.getStorageId().equals(storageId)) {
            dictionary = dictionary.isFull() ? new StringDictionary() : dictionary;
            storageId = version.getStorageId();
            Arrays.fill(codes, 0);
        }
        for (int i = 0; i < count; i++) {
            int tableCode = (int) words[i];
            int code = tableCode < codes.length ? codes[tableCode] : 0;
            words[i] = code != 0 ? code - 1 : addString(version, tableCode);
        }
        return dictionary;
    }

    private int addString(ReferenceVersion version, int tableCode) {
        codes = IntArrays.grow(codes, tableCode + 1);
        codes[tableCode] = version.internString(column, tableCode, dictionary) + 1;
        return codes[tableCode] - 1;
    }
}
