package io.bullpen.environment;

import java.util.List;

/** Measures how fast the machine runs this process. Any thread may call it. */
public interface CpuMeter {
    /** Returns a scheduler that runs its actions on {@code thread}, and includes them in the samples. */
    Scheduler meterThread(Scheduler thread);

    /** Returns the measurements since the previous call. */
    CpuSample takeSample();

    /** Returns the totals of all threads by name. Those that the JVM runs itself are named {@code jvm}. */
    List<ThreadTotals> listThreadTotals();

    /** Keeps one metered thread busy for about 20 ms, so that the next sample shows the speed of an idle process too. It may do nothing in a busy one. */
    void requestBenchmark();
}
