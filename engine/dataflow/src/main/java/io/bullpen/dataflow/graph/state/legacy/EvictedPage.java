package io.bullpen.dataflow.graph.state.legacy;

import io.bullpen.data.ByteReader;
import io.bullpen.data.ByteSlice;
import io.bullpen.data.Hashing;
import io.bullpen.runtime.KeyFilter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The entry of a directory for a snapshot of a few evicted keys. The new pages of a directory follow it in the file.
 *
 * <pre>
 * entry: | number: varint | length: varint | removed key count: varint | their hashes: int32 |
 * </pre>
 *
 * @param length 0 if the previous file has the page
 * @param removedHashes the sorted hashes of the keys that had returned to their operator
 */
public record EvictedPage(int number, int length, int[] removedHashes) {
    public static List<EvictedPage> readDirectory(ByteSlice bytes) {
        List<EvictedPage> pages = new ArrayList<>();
        for (ByteReader directory = new ByteReader(bytes); directory.getRemaining() > 0; ) {
            int number = directory.readVarintAsInt();
            int length = directory.readVarintAsInt();
            int[] removedHashes = new int[directory.readVarintAsInt()];
            Arrays.setAll(removedHashes, _ -> directory.readInt());
            pages.add(new EvictedPage(number, length, removedHashes));
        }
        return pages;
    }

    /** Returns {@code filter} without the removed keys. */
    KeyFilter excludeRemovedKeys(KeyFilter filter) {
        return (keys, keyCount) -> {
            long[] hashes = new long[keyCount];
            Hashing.hashRows(keys, keyCount, hashes);
            return Arrays.stream(filter.selectKeys(keys, keyCount))
                    .filter(row -> Arrays.binarySearch(removedHashes, (int) hashes[row]) < 0)
                    .toArray();
        };
    }
}
