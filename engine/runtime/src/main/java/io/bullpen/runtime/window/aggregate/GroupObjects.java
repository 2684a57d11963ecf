package io.bullpen.runtime.window.aggregate;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Variable-size state, which is created only for the groups that need it. */
final class GroupObjects<T> {
    private final List<@Nullable T> objects = new ArrayList<>();
    private final Supplier<T> factory;
    private final ToLongFunction<T> sizeEstimator;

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
        }
        return object;
    }

    void removeObjects(int[] groups, int groupCount) {
        for (int i = 0; i < groupCount && !objects.isEmpty(); i++) {
            if (groups[i] < objects.size()) {
                objects.set(groups[i], null);
            }
        }
    }

    Stream<T> streamObjects() {
        return objects.stream().filter(Objects::nonNull);
    }

    long getRetainedBytes() {
        return (long) objects.size() * Integer.BYTES
                + streamObjects().mapToLong(sizeEstimator).sum();
    }
}
