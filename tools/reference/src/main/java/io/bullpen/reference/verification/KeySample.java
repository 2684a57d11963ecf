package io.bullpen.reference.verification;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The record keys of one query that a {@link VerificationOptions.Sample} includes. Any thread may call it.
 *
 * <p>The reference computes a query on one thread, so the keys that have a known share of the source are drawn within a
 * budget of source rows. The most frequent one is included in addition. All other keys are drawn by their hash.
 */
final class KeySample implements Predicate<@Nullable String> {
    /** A small key fraction is raised until it covers this many source rows or {@link #MAX_RAISED_FRACTION} of them. */
    private static final double MIN_SOURCE_ROW_COUNT = 1_000_000;

    private static final double MAX_RAISED_FRACTION = 0.1;

    /** About a minute of one thread. A key with more source rows must fit the budget, or be the stream's hot key. */
    private static final double MAX_FREQUENT_KEY_ROW_COUNT = 20_000_000;

    private final double keyFraction;
    private final long seed;
    private final Map<String, Boolean> inclusionByKey = new HashMap<>();

    /** Is included in any case. If no key has a known share, it is the first key that is tested. */
    private final AtomicReference<@Nullable String> requiredKey = new AtomicReference<>();

    /**
     * {@code keyShares} has the estimated shares of keys in the source, which has {@code recordCount} records.
     * {@code hotKey} is included at any cost.
     */
    KeySample(
            VerificationOptions.Sample sample,
            Map<String, Double> keyShares,
            long recordCount,
            @Nullable String hotKey) {
        keyFraction = Math.max(sample.keyFraction(), Math.min(MAX_RAISED_FRACTION, MIN_SOURCE_ROW_COUNT / recordCount));
        seed = sample.seed();
        if (!keyShares.isEmpty()) {
            drawKeys(new ArrayList<>(keyShares.entrySet()), MAX_FREQUENT_KEY_ROW_COUNT / recordCount);
        }
        if (hotKey != null) {
            inclusionByKey.put(hotKey, true);
        }
    }

    @Override
    public boolean test(@Nullable String key) {
        if (key == null) {
            return true;
        }
        if (requiredKey.get() == null) {
            requiredKey.compareAndSet(null, key);
        }
        return key.equals(requiredKey.get()) || inclusionByKey.getOrDefault(key, drawRank(key) < keyFraction);
    }

    /** All queries rank a key alike, so that they tend to need the same source rows. */
    private double drawRank(String key) {
        return new SplittableRandom(seed + key.hashCode()).nextDouble();
    }

    private void drawKeys(List<Map.Entry<String, Double>> shares, double maxFrequentShare) {
        shares.sort(Map.Entry.comparingByValue());
        String infrequentKey = shares.get(new SplittableRandom(seed).nextInt(Math.ceilDiv(shares.size(), 2)))
                .getKey();
        // The most frequent key is offered first, because the engine splits it before any other.
        shares.subList(0, shares.size() - 1).sort(Comparator.comparingDouble(share -> -drawRank(share.getKey())));
        double remainingShare = keyFraction;
        for (Map.Entry<String, Double> share : shares.reversed()) {
            boolean included = share.getValue() <= remainingShare;
            inclusionByKey.put(share.getKey(), included);
            remainingShare -= included ? share.getValue() : 0;
        }
        if (shares.getLast().getValue() <= maxFrequentShare) {
            inclusionByKey.put(shares.getLast().getKey(), true);
        }
        requiredKey.set(inclusionByKey.entrySet().stream()
                .filter(Map.Entry::getValue)
                .map(Map.Entry::getKey)
                .findFirst()
                .orElse(infrequentKey));
    }
}
