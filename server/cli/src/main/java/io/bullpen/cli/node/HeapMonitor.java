package io.bullpen.cli.node;

import com.sun.management.GarbageCollectionNotificationInfo;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryType;
import java.lang.management.MemoryUsage;
import java.util.Map;
import java.util.Objects;
import java.util.function.LongConsumer;
import javax.management.NotificationEmitter;
import javax.management.openmbean.CompositeData;

/** Observes the live heap of this process. */
final class HeapMonitor {
    private HeapMonitor() {}

    /** Passes the bytes that each full collection leaves to {@code listener}, on a thread of the JVM. */
    static void addListener(LongConsumer listener) {
        for (GarbageCollectorMXBean collector : ManagementFactory.getGarbageCollectorMXBeans()) {
            ((NotificationEmitter) collector)
                    .addNotificationListener(
                            (notification, _) -> {
                                var collection = GarbageCollectionNotificationInfo.from(
                                        (CompositeData) notification.getUserData());
                                if (collection.getGcAction().equals("end of major GC")) {
                                    listener.accept(
                                            sumHeapBytes(collection.getGcInfo().getMemoryUsageAfterGc()));
                                }
                            },
                            null,
                            null);
        }
    }

    private static long sumHeapBytes(Map<String, MemoryUsage> usageByPool) {
        return ManagementFactory.getMemoryPoolMXBeans().stream()
                .filter(pool -> pool.getType() == MemoryType.HEAP)
                .mapToLong(pool ->
                        Objects.requireNonNull(usageByPool.get(pool.getName())).getUsed())
                .sum();
    }
}
