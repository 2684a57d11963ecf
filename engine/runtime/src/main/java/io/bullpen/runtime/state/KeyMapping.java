package io.bullpen.runtime.state;

import java.util.Arrays;

/** The IDs that some keys have in a source table and in a target table. */
public final class KeyMapping {
    private final int[] sourceIds;
    private final int[] targetIds;
    private final int[] targetIdsBySourceId;

    /** {@code sourceIds} ascend, and each has the target ID at its index. */
    public KeyMapping(int[] sourceIds, int[] targetIds) {
        this.sourceIds = sourceIds;
        this.targetIds = targetIds;
        targetIdsBySourceId = new int[sourceIds.length == 0 ? 0 : sourceIds[sourceIds.length - 1] + 1];
        Arrays.fill(targetIdsBySourceId, -1);
        for (int i = 0; i < sourceIds.length; i++) {
            targetIdsBySourceId[sourceIds[i]] = targetIds[i];
        }
    }

    public int size() {
        return sourceIds.length;
    }

    /** Returns the ascending IDs in the source, which the caller must not change. */
    public int[] sourceIds() {
        return sourceIds;
    }

    /** Returns the ID in the target for each of {@link #sourceIds}, which the caller must not change. */
    public int[] targetIds() {
        return targetIds;
    }

    /** Returns -1 if the key is not selected. */
    public int getTargetId(int sourceId) {
        return sourceId < targetIdsBySourceId.length ? targetIdsBySourceId[sourceId] : -1;
    }
}
