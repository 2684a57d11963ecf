package io.bullpen.reference.verification;

import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.lang.management.MemoryUsage;
import java.util.List;
import java.util.Objects;

/** Detects that the reference's state, which is boxed and grows with the number of keys, is about to fill the heap. */
final class ReferenceMemory {
    private static final double MAX_LIVE_FRACTION = 0.6;
    private static final List<MemoryPoolMXBean> POOLS = ManagementFactory.getMemoryPoolMXBeans();

    private ReferenceMemory() {}

    static boolean isMemoryLow() {
        if (!exceededLimitAfterCollection()) {
            return false;
        }
        // The last collection may have been partial, or may precede the release of some state.
        System.gc();
        return exceededLimitAfterCollection();
    }

    private static boolean exceededLimitAfterCollection() {
        long liveBytes = POOLS.stream()
                .map(MemoryPoolMXBean::getCollectionUsage)
                .filter(Objects::nonNull)
                .mapToLong(MemoryUsage::getUsed)
                .sum();
        return liveBytes > MAX_LIVE_FRACTION * Runtime.getRuntime().maxMemory();
    }
}
