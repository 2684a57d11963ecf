package io.bullpen.exchange;

import io.bullpen.data.StringDictionary;
import it.unimi.dsi.fastutil.ints.IntArrayList;

/** A dictionary to which any thread may add. Only a string that is new takes the lock. */
final class SharedDictionary {
    /** The code of a marked row, which becomes 0. */
    static final long NO_STRING = -1;

    private final StringDictionary strings = new StringDictionary();
    private volatile StringDictionary snapshot = strings.createSnapshot();

    /** Returns an immutable instance that has every code which a finished call has returned. */
    StringDictionary getSnapshot() {
        return snapshot;
    }

    /** Replaces the first {@code count} of {@code codes}, which are those of {@code source}. Returns the bytes of the new strings. */
    long internCodes(StringDictionary source, long[] codes, int count) {
        StringDictionary known = snapshot;
        IntArrayList missingIndexes = new IntArrayList();
        for (int index = 0; index < count; index++) {
            int code = codes[index] == NO_STRING ? 0 : known.findCode(source, (int) codes[index]);
            if (code < 0) {
                missingIndexes.add(index);
            } else {
                codes[index] = code;
            }
        }
        return missingIndexes.isEmpty() ? 0 : addStrings(source, codes, missingIndexes);
    }

    private synchronized long addStrings(StringDictionary source, long[] codes, IntArrayList indexes) {
        int previousBytes = strings.getOffset(strings.size());
        for (int i = 0; i < indexes.size(); i++) {
            codes[indexes.getInt(i)] = strings.intern(source, (int) codes[indexes.getInt(i)]);
        }
        snapshot = strings.createSnapshot();
        return (long) strings.getOffset(strings.size()) - previousBytes;
    }
}
