package io.bullpen.runtime.window;

import java.util.Arrays;

/** Pairs of a key ID and a group, which are merged, emitted or written as one batch. */
final class GroupBatch {
    /** Small enough that the groups stay in the L2 cache while each accumulator passes over them. */
    static final int CAPACITY = 1024;

    private int[] keyIds;
    private int[] groups;
    private int size;

    GroupBatch() {
        this(new int[0], new int[0], 0);
    }

    GroupBatch(int[] keyIds, int[] groups, int size) {
        this.keyIds = keyIds;
        this.groups = groups;
        this.size = size;
    }

    int[] getKeyIds() {
        return keyIds;
    }

    int[] getGroups() {
        return groups;
    }

    int size() {
        return size;
    }

    void addGroup(int keyId, int group) {
        if (size == keyIds.length) {
            keyIds = Arrays.copyOf(keyIds, Math.max(4, size * 16));
            groups = Arrays.copyOf(groups, keyIds.length);
        }
        keyIds[size] = keyId;
        groups[size] = group;
        size++;
    }
}
