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

    /** Returns the increase of {@code counter} per CPU-second of workers and coordinators. */
    double computeEfficiency(ToDoubleFunction<Sample> counter) {
        return computeIncrease(counter) / computeIncrease(sample -> sample.cpu().sumEngineSeconds());
    }
}
