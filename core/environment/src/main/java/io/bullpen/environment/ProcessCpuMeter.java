package io.bullpen.environment;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.nio.ByteBuffer;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.zip.Deflater;

/**
 * Measures this process in three ways, because each cause of slowness shows in only some of them.
 *
 * <ul>
 *   <li>A timer is late while the process is stopped, throttled or swapped out, even if it has no work.
 *   <li>A thread's CPU time falls behind the clock while other processes or virtual machines take its core.
 *   <li>A fixed computation takes more CPU time on a slower core. It is native code, so it needs no warm-up.
 * </ul>
 */
public final class ProcessCpuMeter implements CpuMeter {
    private static final int TICK_MILLIS = 20;
    private static final int TICKS_PER_REFERENCE = 4;

    /** A timer is this late whenever the process's own threads occupy its cores. */
    private static final long MIN_STALL_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

    private static final long BENCHMARK_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
    private static final int REFERENCE_BYTES = 4096;
    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();
    private static final OperatingSystemMXBean SYSTEM =
            ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);

    /** The beans of concurrent cycles count time in which the program runs. */
    private static final List<GarbageCollectorMXBean> COLLECTORS =
            ManagementFactory.getGarbageCollectorMXBeans().stream()
                    .filter(collector -> !collector.getName().endsWith("Cycles"))
                    .toList();

    private final Scheduler timer;
    private final Scheduler benchmarkThread;
    private final List<MeteredThread> threads = new CopyOnWriteArrayList<>();
    private final ThreadCounter threadCounter = new ThreadCounter();
    private final Deflater deflater = new Deflater();
    private final ByteBuffer referenceInput = ByteBuffer.allocateDirect(REFERENCE_BYTES);
    private final ByteBuffer referenceOutput = ByteBuffer.allocateDirect(2 * REFERENCE_BYTES);
    private Totals sampled = Totals.readCurrent();
    private long tickDueNanos = sampled.elapsedNanos();
    private long tickCollectionNanos = sampled.collectionNanos();
    private long tickCount;
    private long stalledNanos;
    private long referenceNanos;
    private boolean referenceReported = true;

    /** True if a thread used more CPU time in the last sample than a benchmark does. */
    private boolean hasWork;

    private record Totals(long elapsedNanos, long processNanos, long collectionNanos) {
        static Totals readCurrent() {
            return new Totals(System.nanoTime(), SYSTEM.getProcessCpuTime(), readCollectionNanos());
        }
    }

    private record ThreadTime(long busyNanos, long cpuNanos) {}

    private ProcessCpuMeter(Scheduler timer) {
        this.timer = timer;
        benchmarkThread = meterThread(timer);
        new SplittableRandom(1).ints(REFERENCE_BYTES, 'a', 'i').forEach(letter -> referenceInput.put((byte) letter));
    }

    /** Starts a meter, which needs {@code timer} for itself. */
    public static ProcessCpuMeter start(Scheduler timer) {
        ProcessCpuMeter meter = new ProcessCpuMeter(timer);
        timer.execute(meter::runTick);
        return meter;
    }

    @Override
    public Scheduler meterThread(Scheduler thread) {
        MeteredThread metered = new MeteredThread(thread);
        threads.add(metered);
        return metered;
    }

    @Override
    public synchronized CpuSample takeSample() {
        // After a stall, the caller may run before the timer does.
        countStall();
        Totals start = sampled;
        sampled = Totals.readCurrent();
        // A thread that waits for a lock has little CPU time, and the one that holds it shows the machine's speed.
        ThreadTime busiest = threads.stream()
                .map(MeteredThread::takeTime)
                .max(Comparator.comparingLong(ThreadTime::cpuNanos))
                .orElseThrow();
        CpuSample sample = new CpuSample(
                (sampled.elapsedNanos() - start.elapsedNanos()) / 1000,
                stalledNanos / 1000,
                Math.max(0, busiest.busyNanos() - (sampled.collectionNanos() - start.collectionNanos())) / 1000,
                busiest.cpuNanos() / 1000,
                (sampled.processNanos() - start.processNanos())
                        / 1000
                        / Runtime.getRuntime().availableProcessors(),
                referenceNanos);
        stalledNanos = 0;
        referenceReported = true;
        hasWork = busiest.cpuNanos() > 3 * BENCHMARK_NANOS / 2;
        return sample;
    }

    @Override
    public List<ThreadTotals> listThreadTotals() {
        return threadCounter.listTotals(
                threads.stream()
                        .filter(thread -> !thread.equals(benchmarkThread))
                        .map(MeteredThread::readTotal)
                        .toList(),
                SYSTEM.getProcessCpuTime());
    }

    @Override
    public synchronized void requestBenchmark() {
        if (hasWork) {
            return;
        }
        benchmarkThread.execute(() -> {
            long startNanos = System.nanoTime();
            postponeTick(startNanos + BENCHMARK_NANOS);
            while (System.nanoTime() - startNanos < BENCHMARK_NANOS) {
                runReference();
            }
        });
    }

    private void runTick() {
        countStall();
        if (tickCount++ % TICKS_PER_REFERENCE == 0) {
            measureReference();
        }
        postponeTick(System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(TICK_MILLIS));
        timer.schedule(TICK_MILLIS, this::runTick);
    }

    private synchronized void postponeTick(long dueNanos) {
        countStall();
        tickDueNanos = Math.max(tickDueNanos, dueNanos);
    }

    private synchronized void countStall() {
        long nowNanos = System.nanoTime();
        long collectionNanos = readCollectionNanos();
        long lateNanos = nowNanos - tickDueNanos - (collectionNanos - tickCollectionNanos);
        if (lateNanos >= MIN_STALL_NANOS) {
            stalledNanos += lateNanos;
        }
        tickDueNanos = Math.max(tickDueNanos, nowNanos);
        tickCollectionNanos = collectionNanos;
    }

    /** The first run fills the caches, whose contents depend on what else the process does. */
    private void measureReference() {
        runReference();
        long startNanos = THREADS.getCurrentThreadCpuTime();
        runReference();
        recordReference(THREADS.getCurrentThreadCpuTime() - startNanos);
    }

    private void runReference() {
        deflater.reset();
        deflater.setInput(referenceInput.rewind());
        deflater.finish();
        deflater.deflate(referenceOutput.clear());
    }

    /** A sample has the fastest run, because interrupts only add time. */
    private synchronized void recordReference(long durationNanos) {
        referenceNanos = referenceReported ? durationNanos : Math.min(referenceNanos, durationNanos);
        referenceReported = false;
    }

    private static long readCollectionNanos() {
        return TimeUnit.MILLISECONDS.toNanos(COLLECTORS.stream()
                .mapToLong(GarbageCollectorMXBean::getCollectionTime)
                .sum());
    }

    private static final class MeteredThread extends DelegatingScheduler {
        private long threadId;
        private boolean busy;
        private long changeNanos;
        private long busyNanos;
        private long sampledBusyNanos;
        private long sampledCpuNanos;

        MeteredThread(Scheduler thread) {
            super(thread);
        }

        @Override
        public void execute(Runnable action) {
            parent.execute(() -> runAction(action));
        }

        @Override
        public void schedule(long delayMillis, Runnable action) {
            parent.schedule(delayMillis, () -> runAction(action));
        }

        /** Includes the part of a running action that precedes the call. */
        synchronized ThreadTime takeTime() {
            setBusy(busy);
            long cpuNanos = threadId == 0 ? 0 : THREADS.getThreadCpuTime(threadId);
            ThreadTime time = new ThreadTime(busyNanos - sampledBusyNanos, cpuNanos - sampledCpuNanos);
            sampledBusyNanos = busyNanos;
            sampledCpuNanos = cpuNanos;
            return time;
        }

        synchronized ThreadCounter.BusyTime readTotal() {
            setBusy(busy);
            return new ThreadCounter.BusyTime(threadId, busyNanos);
        }

        private void runAction(Runnable action) {
            beginAction();
            try {
                action.run();
            } finally {
                setBusy(false);
            }
        }

        private synchronized void beginAction() {
            threadId = Thread.currentThread().threadId();
            setBusy(true);
        }

        private synchronized void setBusy(boolean nowBusy) {
            long nowNanos = System.nanoTime();
            if (busy) {
                busyNanos += nowNanos - changeNanos;
            }
            changeNanos = nowNanos;
            busy = nowBusy;
        }
    }
}
