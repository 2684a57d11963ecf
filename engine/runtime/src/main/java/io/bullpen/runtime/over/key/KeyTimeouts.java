package io.bullpen.runtime.over.key;

import io.bullpen.data.ByteReader;
import io.bullpen.data.ByteWriter;
import io.bullpen.runtime.Step;
import io.bullpen.runtime.over.block.KeyRuns;
import it.unimi.dsi.fastutil.ints.IntArrayList;

/**
 * Finds the keys that have had no row for a timeout. It keeps the end of the step of each key's last row, and so reads no
 * row's time.
 *
 * <pre>
 * state: | for each key: its time minus that of the previous key: varint |
 * </pre>
 */
public final class KeyTimeouts {
    /** The time of a key that arrived without one. Its timeout starts at the next {@link #listLiveKeys}. */
    private static final long UNKNOWN = Long.MAX_VALUE;

    private final OperatorKeys keys;
    private final long timeoutNanos;
    private final int timeField;
    private long stepEndNanos = UNKNOWN;

    public KeyTimeouts(OperatorKeys keys, long timeoutNanos) {
        this.keys = keys;
        this.timeoutNanos = timeoutNanos;
        timeField = keys.getRecords().allocateField();
    }

    public void beginStep(Step step) {
        stepEndNanos = step.end().timeNanos();
    }

    /** Restarts the timeouts of the keys of the current block. */
    public void processBlock() {
        KeyRuns runs = keys.getRuns();
        for (int run = 0; run < runs.getCount(); run++) {
            setTime(runs.getKeyId(run), stepEndNanos);
        }
    }

    public void restartTimeouts(int[] keyIds) {
        for (int keyId : keyIds) {
            setTime(keyId, stepEndNanos);
        }
    }

    /** Returns the keys with rows whose timeout has not passed at the end of the step. */
    public int[] listLiveKeys() {
        IntArrayList liveKeyIds = new IntArrayList();
        for (int keyId = 0; keyId < keys.size(); keyId++) {
            setTime(keyId, Math.min(getTime(keyId), stepEndNanos));
            if (keys.getRowCount(keyId) > 0 && Long.compareUnsigned(stepEndNanos - getTime(keyId), timeoutNanos) <= 0) {
                liveKeyIds.add(keyId);
            }
        }
        return liveKeyIds.toIntArray();
    }

    /** Gives the key with ID i the time that {@code sourceKeyIds[i]} has in {@code source}. */
    public void copyTimes(KeyTimeouts source, int[] sourceKeyIds) {
        stepEndNanos = source.stepEndNanos;
        for (int keyId = 0; keyId < sourceKeyIds.length; keyId++) {
            setTime(keyId, source.getTime(sourceKeyIds[keyId]));
        }
    }

    public void writeState(ByteWriter target, KeyChanges changes) {
        long previousNanos = 0;
        for (int keyId : changes.keyIds()) {
            target.writeVarint(getTime(keyId) - previousNanos);
            previousNanos = getTime(keyId);
        }
    }

    public void readState(ByteReader source, KeyChanges changes) {
        long timeNanos = 0;
        for (int i = 0; i < changes.size(); i++) {
            timeNanos += source.readVarint();
            if (changes.isSelected(i)) {
                setTime(changes.keyIds()[i], timeNanos);
            }
        }
    }

    /** The field of a new key is 0, which therefore encodes {@link #UNKNOWN}. */
    private long getTime(int keyId) {
        return keys.getRecords().getField(keyId, timeField) ^ UNKNOWN;
    }

    private void setTime(int keyId, long timeNanos) {
        keys.getRecords().setField(keyId, timeField, timeNanos ^ UNKNOWN);
    }
}
