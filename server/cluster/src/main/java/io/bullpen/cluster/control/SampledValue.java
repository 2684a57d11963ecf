package io.bullpen.cluster.control;

/** Measures for how long a sampled value has stayed the same. */
public final class SampledValue {
    private boolean sampled;
    private long value;
    private long changedMillis;

    /** Takes a sample, and returns the time since the first of the consecutive samples that equal it. */
    public long measureAgeMillis(long sample, long nowMillis) {
        if (!sampled || sample != value) {
            sampled = true;
            value = sample;
            changedMillis = nowMillis;
        }
        return nowMillis - changedMillis;
    }
}
