package io.bullpen.environment;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.management.ManagementFactory;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class ProcessCpuMeterTest {
    @Test
    void reportsTheThreadThatComputesAndNotTheOneThatWaitsForIt() {
        try (ThreadScheduler timer = new ThreadScheduler("timer");
                ThreadScheduler first = new ThreadScheduler("waiting-1");
                ThreadScheduler second = new ThreadScheduler("computing-1")) {
            ProcessCpuMeter meter = ProcessCpuMeter.start(timer);
            CompletableFuture<Void> released = new CompletableFuture<>();
            meter.meterThread(first).execute(released::join);
            CompletableFuture.runAsync(ProcessCpuMeterTest::computeFor50Millis, meter.meterThread(second))
                    .join();
            CompletableFuture.runAsync(() -> {}, timer).join();

            CpuSample sample = meter.takeSample();
            released.complete(null);
            assertThat(sample.cpuMicros()).isGreaterThanOrEqualTo(50_000);
            assertThat(sample.referenceNanos()).isPositive();
            assertThat(meter.takeSample().cpuMicros()).isLessThan(50_000);
            assertThat(meter.listThreadTotals())
                    .filteredOn(totals -> totals.name().equals("computing"))
                    .singleElement()
                    .matches(totals -> totals.cpuMillis() >= 50 && totals.busyMillis() != null);
        }
    }

    private static void computeFor50Millis() {
        while (ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() < 50_000_000) {
            Thread.onSpinWait();
        }
    }
}
