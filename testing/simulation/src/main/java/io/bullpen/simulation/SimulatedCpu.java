package io.bullpen.simulation;

import io.bullpen.environment.CpuMeter;
import io.bullpen.environment.CpuSample;
import io.bullpen.environment.DelegatingScheduler;
import io.bullpen.environment.Scheduler;
import io.bullpen.environment.ThreadTotals;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Queue;

/**
 * The cores of one process. Each action of a metered thread occupies that thread before it takes effect, for a time that
 * is 0 until {@link #setActionMicros} changes it.
 */
public final class SimulatedCpu implements CpuMeter {
    private static final int REFERENCE_NANOS = 100_000;
    private static final int BENCHMARK_MICROS = 20_000;

    private final Simulator simulator;
    private final SimulatedProcess process;
    private final Usage benchmark = new Usage();
    private final List<Usage> usages = new ArrayList<>(List.of(benchmark));
    private long actionMicros;
    private double share = 1;
    private double coreSpeed = 1;
    private long slowUntilMillis;
    private long sampleMicros;
    private long stalledMicros;
    private long stalledUntilMicros;

    /** The time of one thread since the last sample. */
    private final class Usage {
        long busyMicros;
        long cpuMicros;
        private long countedUntilMicros;
        private long workEndMicros;
        private double workShare;

        /** Returns when the work ends. */
        long startWork(long durationMicros, double cpuShare) {
            countWork();
            countedUntilMicros = simulator.getElapsedMicros();
            workEndMicros = countedUntilMicros + durationMicros;
            workShare = cpuShare;
            return workEndMicros;
        }

        void countWork() {
            long addedMicros = Math.min(simulator.getElapsedMicros(), workEndMicros) - countedUntilMicros;
            countedUntilMicros += addedMicros;
            busyMicros += addedMicros;
            cpuMicros += (long) (addedMicros * workShare);
        }
    }

    SimulatedCpu(Simulator simulator, SimulatedProcess process) {
        this.simulator = simulator;
        this.process = process;
        sampleMicros = simulator.getElapsedMicros();
    }

    /** Sets the CPU time of an action at full speed. A process with more of it than the others has skewed work. */
    public void setActionMicros(long actionMicros) {
        this.actionMicros = actionMicros;
    }

    /** Lets other processes take the cores, except for {@code newShare} of the time. */
    public void shareCores(double newShare, long durationMillis) {
        reduceSpeed(newShare, 1, durationMillis);
    }

    /** Makes all work take more CPU time, as a lower frequency does. */
    public void slowCores(double newCoreSpeed, long durationMillis) {
        reduceSpeed(1, newCoreSpeed, durationMillis);
    }

    /** Stops the whole process for {@code pauseMillis} of every {@code periodMillis}, as a CPU quota does. */
    public void throttleProcess(long pauseMillis, long periodMillis, long durationMillis) {
        for (long startMillis = 0; startMillis < durationMillis; startMillis += periodMillis) {
            simulator.schedule(startMillis, () -> process.pause(pauseMillis));
        }
    }

    @Override
    public Scheduler meterThread(Scheduler thread) {
        MeteredThread metered = new MeteredThread(thread);
        usages.add(metered.usage);
        return metered;
    }

    @Override
    public CpuSample takeSample() {
        usages.forEach(Usage::countWork);
        Usage busiest = Collections.max(usages, Comparator.comparingLong(usage -> usage.cpuMicros));
        CpuSample sample = new CpuSample(
                simulator.getElapsedMicros() - sampleMicros,
                stalledMicros,
                busiest.busyMicros,
                busiest.cpuMicros,
                /* coreMicros= */ 0,
                (long) (REFERENCE_NANOS / (isSlow() ? coreSpeed : 1)));
        sampleMicros = simulator.getElapsedMicros();
        stalledMicros = 0;
        for (Usage usage : usages) {
            usage.busyMicros = 0;
            usage.cpuMicros = 0;
        }
        return sample;
    }

    @Override
    public List<ThreadTotals> listThreadTotals() {
        return List.of();
    }

    @Override
    public void requestBenchmark() {
        var _ = benchmark.startWork(BENCHMARK_MICROS, isSlow() ? share : 1);
    }

    /** Counts a pause of the process that begins now. */
    void addStall(long durationMillis) {
        long startMicros = Math.max(stalledUntilMicros, simulator.getElapsedMicros());
        stalledUntilMicros = Math.max(startMicros, simulator.getElapsedMicros() + durationMillis * 1000);
        stalledMicros += stalledUntilMicros - startMicros;
    }

    private void reduceSpeed(double newShare, double newCoreSpeed, long durationMillis) {
        share = newShare;
        coreSpeed = newCoreSpeed;
        slowUntilMillis = simulator.getElapsedMillis() + durationMillis;
    }

    private boolean isSlow() {
        return simulator.getElapsedMillis() < slowUntilMillis;
    }

    private final class MeteredThread extends DelegatingScheduler {
        final Usage usage = new Usage();
        private final Queue<Runnable> actions = new ArrayDeque<>();

        MeteredThread(Scheduler thread) {
            super(thread);
        }

        @Override
        public void execute(Runnable action) {
            parent.execute(() -> enqueueAction(action));
        }

        @Override
        public void schedule(long delayMillis, Runnable action) {
            parent.schedule(delayMillis, () -> enqueueAction(action));
        }

        private void enqueueAction(Runnable action) {
            if (actionMicros == 0 && actions.isEmpty()) {
                action.run();
                return;
            }
            actions.add(action);
            if (actions.size() == 1) {
                startNextAction();
            }
        }

        private void startNextAction() {
            double currentShare = isSlow() ? share : 1;
            long durationMicros = (long) (actionMicros / (isSlow() ? coreSpeed : 1) / currentShare);
            process.scheduleAt(usage.startWork(durationMicros, currentShare), () -> {
                actions.element().run();
                actions.remove();
                if (!actions.isEmpty()) {
                    startNextAction();
                }
            });
        }
    }
}
