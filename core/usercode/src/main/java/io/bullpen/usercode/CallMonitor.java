package io.bullpen.usercode;

import java.lang.management.ManagementFactory;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Ends a call of a Java function that has computed or waited for a second. The call runs on its query's thread, whose CPU time counts it.
 * Scans and CPU time measure that second, so neither a pause of the process nor a lack of cores ends a healthy call.
 */
public final class CallMonitor {
    private static final int SCAN_MILLIS = 100;
    private static final int MAX_SCAN_COUNT = 10;
    private static final long MAX_CPU_NANOS = TimeUnit.MILLISECONDS.toNanos(SCAN_MILLIS * MAX_SCAN_COUNT);

    private static final Queue<CallMonitor> MONITORS = new ConcurrentLinkedQueue<>();
    private static final ThreadLocal<CallMonitor> CURRENT = ThreadLocal.withInitial(CallMonitor::register);
    private static final AtomicInteger ABORTED_COUNT = new AtomicInteger();

    static {
        var _ = Executors.newSingleThreadScheduledExecutor(Thread.ofPlatform()
                        .name("java-function-monitor")
                        .daemon()
                        .factory())
                .scheduleWithFixedDelay(CallMonitor::scanAll, SCAN_MILLIS, SCAN_MILLIS, TimeUnit.MILLISECONDS);
    }

    private final Thread thread = Thread.currentThread();

    /** Counts the starts and ends of calls, so it is odd during one. */
    private final AtomicLong eventCount = new AtomicLong();

    private volatile boolean aborted;

    // Only the scans use these.
    private long scannedEventCount;
    private long scannedCpuNanos;
    private int waitingScanCount;

    /** Unwinds an aborted call. */
    private static final class AbortError extends Error {
        private static final long serialVersionUID = 1;
    }

    private CallMonitor() {}

    /** The classes of a JAR call this in each method and loop. */
    public static void checkAborted() {
        if (ABORTED_COUNT.getOpaque() > 0 && CURRENT.get().aborted) {
            throw new AbortError();
        }
    }

    static CallMonitor getCurrent() {
        return CURRENT.get();
    }

    long getCallCount() {
        return eventCount.getPlain() / 2;
    }

    void beginCall() {
        eventCount.setRelease(eventCount.getPlain() + 1);
    }

    /** Returns false if the call was aborted. */
    boolean endCall() {
        // This write precedes the read of the flag, and a scan does the reverse, so one of the two sees the other.
        eventCount.set(eventCount.getPlain() + 1);
        return !aborted || !clearAbort();
    }

    private synchronized boolean clearAbort() {
        if (!aborted) {
            return false;
        }
        aborted = false;
        ABORTED_COUNT.decrementAndGet();
        var _ = Thread.interrupted();
        return true;
    }

    private static CallMonitor register() {
        var monitor = new CallMonitor();
        MONITORS.add(monitor);
        return monitor;
    }

    private static void scanAll() {
        MONITORS.removeIf(monitor -> !monitor.thread.isAlive());
        MONITORS.forEach(CallMonitor::scanCall);
    }

    private synchronized void scanCall() {
        long count = eventCount.get();
        // A virtual thread has no CPU time, so all its scans count as waiting.
        long cpuNanos = ManagementFactory.getThreadMXBean().getThreadCpuTime(thread.threadId());
        if (count % 2 == 0 || count != scannedEventCount) {
            scannedEventCount = count;
            scannedCpuNanos = cpuNanos;
            waitingScanCount = 0;
            return;
        }
        waitingScanCount += cpuNanos < 0 || thread.getState() != Thread.State.RUNNABLE ? 1 : 0;
        if (aborted) {
            thread.interrupt();
        } else if (waitingScanCount >= MAX_SCAN_COUNT || cpuNanos - scannedCpuNanos >= MAX_CPU_NANOS) {
            aborted = true;
            if (eventCount.get() == count) {
                ABORTED_COUNT.incrementAndGet();
                thread.interrupt();
            } else {
                aborted = false;
            }
        }
    }
}
