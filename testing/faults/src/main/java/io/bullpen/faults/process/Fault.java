package io.bullpen.faults.process;

import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;

/** A fault that lasts until its repair. */
@FunctionalInterface
interface Fault {
    Repair inject() throws IOException, InterruptedException;

    /** Returns a fault that, on a thread of its own, injects this one for {@code duration} of every {@code period}. */
    default Fault repeatPeriodically(Duration duration, Duration period) {
        return () -> {
            CountDownLatch repaired = new CountDownLatch(1);
            FutureTask<Boolean> repetition = new FutureTask<>(() -> {
                do {
                    Repair repair = inject();
                    Thread.sleep(duration);
                    repair.run();
                } while (!repaired.await(period.minus(duration).toMillis(), TimeUnit.MILLISECONDS));
                return true;
            });
            Thread.ofPlatform().name("fault").daemon().start(repetition);
            return () -> {
                repaired.countDown();
                try {
                    repetition.get();
                } catch (ExecutionException failure) {
                    throw new IOException("a periodic fault failed", failure);
                }
            };
        };
    }
}
