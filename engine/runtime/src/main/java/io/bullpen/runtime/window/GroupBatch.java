package io.bullpen.runtime.window;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;

/** Pairs of a key ID and a group, which are merged, emitted or written as one batch. */
final class GroupBatch {
    /** Small enough that the groups stay in the L2 cache while each accumulator passes over them. */
    static final int CAPACITY = 1024;

    private final int[] keyIds;
    private final int[] groups;

    GroupBatch(int[] keyIds, int[] groups) {
        this.keyIds = keyIds;
        this.groups = groups;
    }

    int[] getKeyIds() {
        return keyIds;
    }

    int[] getGroups() {
        return groups;
    }

    GroupBatch selectRows(int[] rows, int count) {
        var selected = new GroupBatch(new int[count], new int[count]);
        for (int i = 0; i < count; i++) {
            selected.keyIds[i] = keyIds[rows[i]];
            selected.groups[i] = groups[rows[i]];
        }
        return selected;
    }

    /** Returns the pairs to whose key IDs {@code mapping} assigns one that is not negative, with that ID. */
    GroupBatch mapKeys(IntUnaryOperator mapping) {
        int[] mappedIds = Arrays.stream(keyIds).map(mapping).toArray();
        int[] rows =
                IntStream.range(0, size()).filter(row -> mappedIds[row] >= 0).toArray();
        return new GroupBatch(mappedIds, groups).selectRows(rows, rows.length);
    }

    /** Returns copies of the pairs in [start, end), each with at most {@link #CAPACITY}. */
    List<GroupBatch> listBatches(int start, int end) {
        List<GroupBatch> batches = new ArrayList<>();
        for (int first = start; first < end; first += CAPACITY) {
            int last = Math.min(first + CAPACITY, end);
            batches.add(
                    new GroupBatch(Arrays.copyOfRange(keyIds, first, last), Arrays.copyOfRange(groups, first, last)));
        }
        return batches;
    }

    /** Returns the index of the first key ID that is at least {@code keyId}. The key IDs must ascend. */
    int findLowerBound(int keyId) {
        int index = Arrays.binarySearch(keyIds, keyId);
        return index < 0 ? ~index : index;
    }

    int size() {
        return keyIds.length;
    }
}
