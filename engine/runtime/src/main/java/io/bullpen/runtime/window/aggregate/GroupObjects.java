package io.bullpen.runtime.window.aggregate;

import it.unimi.dsi.fastutil.booleans.BooleanArrays;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** Variable-size state, which is created only for the groups that need it. */
final class GroupObjects<T> {
    private List<@Nullable T> objects = new ArrayList<>();
    private final Supplier<T> factory;
    private final ToLongFunction<T> sizeEstimator;

    /** The groups whose objects may have changed since they were measured, as a list and as a set. */
    private IntArrayList changedGroups = new IntArrayList();

    private boolean[] changed = {};

    /** The size of the objects of all other groups. */
    private long measuredBytes;

    private long peakObjectBytes;

    GroupObjects(Supplier<T> factory, ToLongFunction<T> sizeEstimator) {
        this.factory = factory;
        this.sizeEstimator = sizeEstimator;
    }

    @Nullable
    T findObject(int group) {
        return group < objects.size() ? objects.get(group) : null;
    }

    T getOrCreateObject(int group) {
        T object = findObject(group);
        if (object == null) {
            while (objects.size() <= group) {
                objects.add(null);
            }
            object = factory.get();
            objects.set(group, object);
            changed = BooleanArrays.grow(changed, objects.size());
            markChanged(group, null);
        } else {
            markChanged(group, object);
        }
        return object;
    }

    void removeObjects(int[] groups, int groupCount) {
        for (int i = 0; i < groupCount && !objects.isEmpty(); i++) {
            if (groups[i] < objects.size()) {
                T removed = objects.set(groups[i], null);
                measuredBytes -= changed[groups[i]] ? 0 : measureObject(removed);
            }
        }
    }

    void clear() {
        objects = new ArrayList<>();
        changedGroups = new IntArrayList();
        changed = BooleanArrays.EMPTY_ARRAY;
        measuredBytes = 0;
        peakObjectBytes = 0;
    }

    /** Replaces each object with a new one, after passing both to {@code copier}. */
    void replaceObjects(BiConsumer<T, T> copier) {
        for (int group = 0; group < objects.size(); group++) {
            T object = objects.get(group);
            if (object != null) {
                markChanged(group, object);
                T replacement = factory.get();
                copier.accept(object, replacement);
                objects.set(group, replacement);
            }
        }
    }

    /** Returns an upper bound of the largest object's fraction of {@link #getRetainedBytes}. */
    double estimateLargestShare() {
        long totalBytes = Math.max(1, getRetainedBytes());
        return Math.min(1, (double) peakObjectBytes / totalBytes);
    }

    long getRetainedBytes() {
        for (int i = 0; i < changedGroups.size(); i++) {
            int group = changedGroups.getInt(i);
            changed[group] = false;
            long byteCount = measureObject(objects.get(group));
            measuredBytes += byteCount;
            peakObjectBytes = Math.max(peakObjectBytes, byteCount);
        }
        changedGroups.clear();
        return (long) objects.size() * Integer.BYTES + measuredBytes;
    }

    private void markChanged(int group, @Nullable T previous) {
        if (!changed[group]) {
            changed[group] = true;
            changedGroups.add(group);
            measuredBytes -= measureObject(previous);
        }
    }

    private long measureObject(@Nullable T object) {
        return object == null ? 0 : sizeEstimator.applyAsLong(object);
    }
}
