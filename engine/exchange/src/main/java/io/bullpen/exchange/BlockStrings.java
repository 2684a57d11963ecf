package io.bullpen.exchange;

import io.bullpen.data.StringDictionary;
import org.jspecify.annotations.Nullable;

/**
 * The strings to which the codes of a column refer.
 *
 * @param entries never changes, so any thread may read it
 * @param owner the dictionary of which {@code entries} is a snapshot, or null if the codes mean nothing to other blocks
 */
record BlockStrings(StringDictionary entries, @Nullable SharedDictionary owner) {
    static BlockStrings of(SharedDictionary owner) {
        return new BlockStrings(owner.getSnapshot(), owner);
    }
}
