package io.bullpen.reference.verification;

import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The record keys of one query that a {@link VerificationOptions.Sample} includes. Any thread may call it. */
final class KeySample implements Predicate<@Nullable String> {
    private final double keyFraction;
    private final long seed;
    private final AtomicReference<@Nullable String> firstKey = new AtomicReference<>();

    KeySample(VerificationOptions.Sample sample, String queryName) {
        keyFraction = sample.keyFraction();
        seed = new SplittableRandom(sample.seed() + queryName.hashCode()).nextLong();
    }

    @Override
    public boolean test(@Nullable String key) {
        if (key == null) {
            return true;
        }
        if (firstKey.get() == null) {
            firstKey.compareAndSet(null, key);
        }
        return key.equals(firstKey.get()) || new SplittableRandom(seed + key.hashCode()).nextDouble() < keyFraction;
    }
}
