package io.bullpen.cli.common;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;

/** The memory of nodes. */
public final class MemorySizes {
    /** The heap of a large worker is this fraction of its memory. The rest holds pages of state. */
    public static final int HEAP_DIVISOR = 6;

    private static final long MIN_HEAP_BYTES = 1536L << 20;
    private static final long MIN_THREAD_HEAP_BYTES = 128L << 20;

    /** A shard of 300 queries with many keys has about 500 MiB of buffers, caches and open panes. Full collections are rare at twice that. */
    private static final long PREFERRED_THREAD_HEAP_BYTES = 1L << 30;

    private static final int PREFERRED_HEAP_DIVISOR = 3;

    private MemorySizes() {}

    /** Returns the memory of the machine or container. */
    public static long getMachineBytes() {
        return ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
    }

    /** Returns the bytes of {@code size}, which is the value of {@code option} in the syntax of {@code -Xmx}. */
    public static long parseSize(String option, String size) {
        if (!size.matches("[1-9][0-9]{0,7}[mMgG]")) {
            throw new CommandException("%s is %s; use a size such as 512m or 4g".formatted(option, size));
        }
        int shift = Character.toLowerCase(size.charAt(size.length() - 1)) == 'g' ? 30 : 20;
        return Long.parseLong(size.substring(0, size.length() - 1)) << shift;
    }

    /** Returns the default number of threads for {@code coreCount} cores. Each thread has a shard, whose buffers need heap. */
    public static int computeThreadCount(int coreCount, long heapBytes) {
        return Math.clamp(heapBytes / MIN_THREAD_HEAP_BYTES, 1, Math.max(1, coreCount));
    }

    /** Returns the heap of a worker that has {@code totalBytes} in all. Plans and buffers need a part that does not shrink with those. */
    public static long computeHeapBytes(long totalBytes, int threadCount) {
        long preferredBytes = Math.min(
                totalBytes / PREFERRED_HEAP_DIVISOR, MIN_HEAP_BYTES + PREFERRED_THREAD_HEAP_BYTES * threadCount);
        return Math.max(
                Math.max(totalBytes / HEAP_DIVISOR, preferredBytes),
                Math.min(totalBytes / 4 * 3, MIN_HEAP_BYTES + MIN_THREAD_HEAP_BYTES * threadCount));
    }
}
