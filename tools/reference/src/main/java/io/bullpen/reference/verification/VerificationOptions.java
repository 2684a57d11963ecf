package io.bullpen.reference.verification;

import io.bullpen.reference.execution.Parallelism;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * What to compare, and how.
 *
 * @param timeout how long to wait while an output lacks expected records and gains none of them
 * @param queryNames the queries to compare, or empty for all
 * @param sample null to compare every row of every query
 * @param complete false if the output may be any prefix of the expected one, as during a failure
 */
public record VerificationOptions(
        Duration timeout, List<String> queryNames, @Nullable Sample sample, boolean complete, Parallelism parallelism) {
    /** For a store that does not change: no wait and no other thread. */
    public static final VerificationOptions IN_MEMORY =
            new VerificationOptions(Duration.ZERO, List.of(), null, true, Parallelism.CALLING_THREAD);

    /**
     * A random choice of {@code queryCount} queries. In each, it has the result keys of about {@code keyFraction} of the
     * source rows, more in a short source, and the most frequent key. Error records are compared only if all keys are.
     */
    public record Sample(int queryCount, double keyFraction, long seed) {
        /** A sample with fewer result rows is enlarged, until it has that many or includes everything. */
        static final int MIN_ROW_COUNT = 10_000;

        public Sample {
            if (queryCount < 1 || !(keyFraction > 0 && keyFraction <= 1)) {
                throw new IllegalArgumentException(
                        "a sample needs at least 1 query and a key fraction in (0, 1], not %d and %s"
                                .formatted(queryCount, keyFraction));
            }
        }
    }

    public static VerificationOptions of(Duration timeout) {
        return new VerificationOptions(timeout, List.of(), null, true, Parallelism.ALL_CORES);
    }

    public VerificationOptions withQueries(Collection<String> names) {
        return new VerificationOptions(timeout, names.stream().distinct().toList(), sample, complete, parallelism);
    }

    public VerificationOptions withSample(int queryCount, double keyFraction, long seed) {
        return new VerificationOptions(
                timeout, queryNames, new Sample(queryCount, keyFraction, seed), complete, parallelism);
    }

    public VerificationOptions withIncompleteOutput() {
        return new VerificationOptions(timeout, queryNames, sample, false, parallelism);
    }

    /** Returns a larger sample of {@code totalQueryCount} queries, if there is one. Queries run in parallel, so they come first. */
    Optional<VerificationOptions> enlargeSample(int totalQueryCount) {
        if (sample != null && sample.queryCount() < totalQueryCount) {
            return Optional.of(withSample(sample.queryCount() * 4, sample.keyFraction(), sample.seed()));
        }
        return sample != null && samplesKeys()
                ? Optional.of(withSample(sample.queryCount(), Math.min(1, sample.keyFraction() * 16), sample.seed()))
                : Optional.empty();
    }

    boolean samplesKeys() {
        return sample != null && sample.keyFraction() < 1;
    }
}
