package io.bullpen.benchmark;

import java.time.Duration;
import java.util.function.ToDoubleFunction;

/** The part of a run between two samples. */
record MeasuredInterval(Sample first, Sample last) {
    double getSeconds() {
        return Duration.between(first.time(), last.time()).toNanos() / 1e9;
    }

    double computeIncrease(ToDoubleFunction<Sample> counter) {
        return counter.applyAsDouble(last) - counter.applyAsDouble(first);
    }

    double computeRate(ToDoubleFunction<Sample> counter) {
        return computeIncrease(counter) / getSeconds();
    }

    /** Returns the source records per CPU-second of workers and coordinators. */
    double computeEfficiency() {
        return computeIncrease(Sample::readRecordCount)
                / computeIncrease(sample -> sample.cpu().sumEngineSeconds());
    }
}
