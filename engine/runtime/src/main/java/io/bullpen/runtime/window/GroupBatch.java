package io.bullpen.runtime.window;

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

    int size() {
        return keyIds.length;
    }
}
