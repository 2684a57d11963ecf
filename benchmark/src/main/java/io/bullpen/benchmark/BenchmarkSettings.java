package io.bullpen.benchmark;

import io.bullpen.generator.options.FeedOptions;
import io.bullpen.reference.verification.VerificationOptions;
import java.time.Duration;
import java.util.Objects;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/**
 * What to run.
 *
 * @param warmUp the beginning of a paced feed, which is not measured
 * @param sampledQueryCount how many random queries to verify, or null for as many as the reference can run in about a minute
 * @param keyFraction the share of their result keys to verify
 * @param workerKillTime when, after the start of a paced feed, the last worker gets SIGKILL; null for never
 */
public record BenchmarkSettings(
        Workload workload,
        FeedOptions feed,
        Duration warmUp,
        @Nullable Integer sampledQueryCount,
        double keyFraction,
        @Nullable Duration workerKillTime) {
    private static final Duration MAX_UNTRUNCATED_DURATION = Duration.ofMinutes(3);
    private static final long REFERENCE_QUERY_EVENTS_PER_CORE = 200_000_000;
    private static final int MIN_SAMPLED_QUERY_COUNT = 6;

    public BenchmarkSettings {
        if (feed.schedule().paced() && warmUp.compareTo(feed.schedule().duration()) >= 0) {
            throw new IllegalArgumentException(
                    "a warm-up of %s leaves nothing of the duration %s to measure; shorten it"
                            .formatted(warmUp, feed.schedule().duration()));
        }
        if (feed.disorder().allowedLateness().toNanos() != workload.stream().latenessNanos()) {
            throw new IllegalArgumentException(
                    "the feed and the table differ in their allowed lateness, which would falsify latencies; pass --allowed-lateness %dms"
                            .formatted(workload.stream().latenessNanos() / 1_000_000));
        }
        // Refuses an invalid sample before the run rather than after it.
        var _ = new VerificationOptions.Sample(Objects.requireNonNullElse(sampledQueryCount, 1), keyFraction, 0);
    }

    /** Returns true if the run draws its queries at the start, and keeps the results of those alone. */
    boolean truncatesResults() {
        return sampledQueryCount != null && feed.schedule().duration().compareTo(MAX_UNTRUNCATED_DURATION) > 0;
    }

    /** Draws the seed of a sample only now, when the output is complete, so the engine cannot know it. */
    VerificationOptions chooseVerification(long eventCount) {
        long affordableCount =
                REFERENCE_QUERY_EVENTS_PER_CORE * Runtime.getRuntime().availableProcessors() / Math.max(1, eventCount);
        int queryCount = Objects.requireNonNullElse(
                sampledQueryCount, Math.clamp(affordableCount, MIN_SAMPLED_QUERY_COUNT, Integer.MAX_VALUE));
        VerificationOptions options = VerificationOptions.of(Duration.ofSeconds(30));
        return queryCount >= workload.queryStatements().size() && keyFraction == 1
                ? options
                : options.withSample(queryCount, keyFraction, new SplittableRandom().nextLong());
    }
}
