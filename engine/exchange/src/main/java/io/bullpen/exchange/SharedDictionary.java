package io.bullpen.exchange;

import io.bullpen.data.Hashing;
import io.bullpen.data.StringDictionary;
import it.unimi.dsi.fastutil.ints.IntArrayList;

/** A dictionary to which any thread may add. Only a string that is new takes the lock. */
final class SharedDictionary {
    /** The code of a marked row, which becomes 0. */
    static final long NO_STRING = -1;

    /** The cache misses of this many lookups overlap. */
    private static final int LOOKUP_GROUP_SIZE = 128;

    private static final int MIN_PREFETCHED_SIZE = 512;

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
        long[] hashes = new long[Math.min(count, LOOKUP_GROUP_SIZE)];
        int[] scratch = new int[2 * hashes.length];
        for (int first = 0; first < count; first += LOOKUP_GROUP_SIZE) {
            int end = Math.min(count, first + LOOKUP_GROUP_SIZE);
            if (known.size() >= MIN_PREFETCHED_SIZE && source.size() > 0) {
                source.readHashes(codes, first, end, hashes);
                known.prefetchEntries(hashes, end - first, scratch);
            }
            for (int index = first; index < end; index++) {
                int code = codes[index] == NO_STRING ? 0 : known.findCode(source, (int) codes[index]);
                if (code < 0) {
                    missingIndexes.add(index);
                } else {
                    codes[index] = code;
                }
            }
        }
        return missingIndexes.isEmpty() ? 0 : addStrings(source, codes, missingIndexes);
    }

    /** Writes the codes of {@code count} adjacent strings of {@code text} to {@code codes}, from {@code firstIndex} on. */
    void internText(byte[] text, int[] offsets, int count, long[] codes, int firstIndex) {
        StringDictionary known = snapshot;
        IntArrayList missingEntries = new IntArrayList();
        long[] hashes = new long[Math.min(count, LOOKUP_GROUP_SIZE)];
        int[] scratch = new int[2 * hashes.length];
        for (int first = 0; first < count; first += LOOKUP_GROUP_SIZE) {
            int end = Math.min(count, first + LOOKUP_GROUP_SIZE);
            for (int entry = first; entry < end; entry++) {
                hashes[entry - first] = Hashing.hashBytes(text, offsets[entry], offsets[entry + 1] - offsets[entry]);
            }
            if (known.size() >= MIN_PREFETCHED_SIZE) {
                known.prefetchEntries(hashes, end - first, scratch);
            }
            for (int entry = first; entry < end; entry++) {
                int code = known.findCode(
                        text, offsets[entry], offsets[entry + 1] - offsets[entry], hashes[entry - first]);
                codes[firstIndex + entry] = code < 0 ? hashes[entry - first] : code;
                if (code < 0) {
                    missingEntries.add(entry);
                }
            }
        }
        if (!missingEntries.isEmpty()) {
            addText(text, offsets, missingEntries, codes, firstIndex);
        }
    }

    /** The element of {@code codes} of each of {@code entries} holds its hash. */
    private synchronized void addText(byte[] text, int[] offsets, IntArrayList entries, long[] codes, int firstIndex) {
        for (int i = 0; i < entries.size(); i++) {
            int entry = entries.getInt(i);
            codes[firstIndex + entry] = strings.intern(
                    text, offsets[entry], offsets[entry + 1] - offsets[entry], codes[firstIndex + entry]);
        }
        snapshot = strings.createSnapshot();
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
