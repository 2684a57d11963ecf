package io.bullpen.cli.node;

import com.sun.management.GarbageCollectionNotificationInfo;
import io.bullpen.state.MemoryAccount;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.lang.management.MemoryType;
import java.lang.management.MemoryUsage;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import javax.management.Notification;
import javax.management.NotificationEmitter;
import javax.management.openmbean.CompositeData;

/**
 * Observes the live heap of a worker, and ends the process if a small allocation may have failed. That can happen on any
 * thread, where a future, an event loop or a class initializer would hide the error and leave its work undone.
 */
final class HeapMonitor {
    /** Of the old generation, beyond which every collection is a full one. */
    private static final int MAX_LIVE_PERCENT = 90;

    /** After this many consecutive collections that leave the old generation full, the process hardly does anything else. */
    private static final int MAX_OVERFLOW_COUNT = 20;

    private static final int RESERVE_DIVISOR = 20;
    private static final int MAX_RESERVE_BYTES = 128 << 20;

    /** Only arrays are this large, and each is allocated where its failure stops just a task or a connection. */
    private static final int LARGE_ARRAY_BYTES = 256 << 10;

    private final MemoryAccount account;
    private final long oldBytes = getOldGenerationBytes();
    private int overflowCount;
    private boolean lastCollectionLeftNoRoom;

    private HeapMonitor(MemoryAccount account) {
        this.account = account;
    }

    /** Counts at most seven eighths of the heap, for collectors whose generations have no fixed size. */
    static long getOldGenerationBytes() {
        long largestPoolBytes = streamHeapPools()
                .mapToLong(pool -> pool.getUsage().getMax())
                .max()
                .orElseThrow();
        return Math.min(largestPoolBytes, Runtime.getRuntime().maxMemory() / 8 * 7);
    }

    /** Tells {@code account} what each full collection shows. */
    static void monitorHeap(MemoryAccount account) {
        HeapMonitor monitor = new HeapMonitor(account);
        account.setHeapReserveBytes((int) Math.min(monitor.oldBytes / RESERVE_DIVISOR, MAX_RESERVE_BYTES));
        for (GarbageCollectorMXBean collector : ManagementFactory.getGarbageCollectorMXBeans()) {
            ((NotificationEmitter) collector)
                    .addNotificationListener((notification, _) -> monitor.onNotification(notification), null, null);
        }
        // The first notification initializes classes, which a full heap would make unusable.
        System.gc();
    }

    /** Runs on a thread of the JVM, which ignores failures. */
    private void onNotification(Notification notification) {
        try {
            var collection = GarbageCollectionNotificationInfo.from((CompositeData) notification.getUserData());
            if (collection.getGcAction().equals("end of major GC")) {
                onFullCollection(collection.getGcInfo().getMemoryUsageAfterGc());
            }
        } catch (RuntimeException | Error failure) {
            NodeLifecycle.exitOnFailure(failure);
        }
    }

    private void onFullCollection(Map<String, MemoryUsage> usageByPool) {
        long liveBytes = streamHeapPools()
                .mapToLong(pool ->
                        Objects.requireNonNull(usageByPool.get(pool.getName())).getUsed())
                .sum();
        // A large array that stays in the young generation can leave room in the old one.
        boolean leftNoRoom = streamHeapPools()
                .filter(pool -> !pool.getName().contains("Survivor"))
                .allMatch(pool -> countFreeBytes(pool, Objects.requireNonNull(usageByPool.get(pool.getName())))
                        < LARGE_ARRAY_BYTES);
        // An allocation fails only after two full collections, of which the second frees the reserve.
        if (leftNoRoom && lastCollectionLeftNoRoom) {
            throw new OutOfMemoryError("the heap is full with %d live bytes; add workers or heap".formatted(liveBytes));
        }
        lastCollectionLeftNoRoom = leftNoRoom;

        account.reconcileWithHeap(oldBytes * MAX_LIVE_PERCENT / 100 - liveBytes);
        if (liveBytes < oldBytes) {
            overflowCount = 0;
        } else if (++overflowCount % MAX_OVERFLOW_COUNT == 0 || leftNoRoom) {
            account.declareExhaustion();
        }
    }

    /** An allocation can expand the old generation, but not eden. */
    private static long countFreeBytes(MemoryPoolMXBean pool, MemoryUsage usage) {
        return (pool.getName().contains("Eden") ? usage.getCommitted() : usage.getMax()) - usage.getUsed();
    }

    private static Stream<MemoryPoolMXBean> streamHeapPools() {
        return ManagementFactory.getMemoryPoolMXBeans().stream().filter(pool -> pool.getType() == MemoryType.HEAP);
    }
}
