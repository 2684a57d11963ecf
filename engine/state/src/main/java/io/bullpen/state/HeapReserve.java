package io.bullpen.state;

import java.lang.ref.SoftReference;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * A part of the heap that the garbage collector frees just before it would throw an {@link OutOfMemoryError}. All threads
 * continue on it until a task has noticed that and has stopped. Any thread may call it.
 */
final class HeapReserve {
    private final AtomicReference<@Nullable SoftReference<byte[]>> reserve = new AtomicReference<>();

    /** Allocates the reserve, unless it exists or the heap has no room for it. */
    void refill(int byteCount) {
        SoftReference<byte[]> current = reserve.get();
        if (byteCount > 0 && (current == null || current.get() == null)) {
            try {
                reserve.set(new SoftReference<>(new byte[byteCount]));
            } catch (OutOfMemoryError _) {
                reserve.set(null);
            }
        }
    }

    void release() {
        reserve.set(new SoftReference<>(null));
    }

    /** Returns true once after the reserve has been freed. Each call counts as a use, so that age alone does not free it. */
    boolean pollExhaustion() {
        SoftReference<byte[]> current = reserve.get();
        return current != null && current.get() == null && reserve.compareAndSet(current, null);
    }
}
