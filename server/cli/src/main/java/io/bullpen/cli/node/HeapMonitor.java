package io.bullpen.cli.node;

import com.sun.management.GarbageCollectionNotificationInfo;
import io.bullpen.dataflow.memory.MemoryAccount;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.lang.management.MemoryType;
import java.lang.management.MemoryUsage;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongConsumer;
import java.util.stream.Stream;
import javax.management.NotificationEmitter;
import javax.management.openmbean.CompositeData;

/** Observes the live heap of this process. */
final class HeapMonitor {
    /** Of the old generation, beyond which every collection is a full one. */
    private static final int MAX_LIVE_PERCENT = 90;

    /** After this many consecutive collections that leave the old generation full, the process hardly does anything else. */
    private static final int MAX_OVERFLOW_COUNT = 20;

    private static final int RESERVE_DIVISOR = 20;
    private static final int MAX_RESERVE_BYTES = 128 << 20;

    private HeapMonitor() {}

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
        long oldBytes = getOldGenerationBytes();
        account.setHeapReserveBytes((int) Math.min(oldBytes / RESERVE_DIVISOR, MAX_RESERVE_BYTES));
        AtomicInteger overflowCount = new AtomicInteger();
        addListener(liveBytes -> {
            account.reconcileWithHeap(oldBytes * MAX_LIVE_PERCENT / 100 - liveBytes);
            if (liveBytes < oldBytes) {
                overflowCount.set(0);
            } else if (overflowCount.incrementAndGet() % MAX_OVERFLOW_COUNT == 0) {
                account.declareExhaustion();
            }
        });
    }

    /** Passes the bytes that each full collection leaves to {@code listener}, on a thread of the JVM. */
    private static void addListener(LongConsumer listener) {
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
        return streamHeapPools()
                .mapToLong(pool ->
                        Objects.requireNonNull(usageByPool.get(pool.getName())).getUsed())
                .sum();
    }

    private static Stream<MemoryPoolMXBean> streamHeapPools() {
        return ManagementFactory.getMemoryPoolMXBeans().stream().filter(pool -> pool.getType() == MemoryType.HEAP);
    }
}
