package io.bullpen.benchmark;

import io.bullpen.generator.options.FeedOptions;
import io.bullpen.generator.options.Schedule;
import io.bullpen.generator.options.Sharding;
import io.bullpen.plan.table.StreamTable;
import io.bullpen.reference.verification.VerificationOptions;
import io.bullpen.sql.SqlScript;
import io.bullpen.sql.Statement;
import io.bullpen.sql.StatementParser;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What to run.
 *
 * @param feeds one for each stream of {@code workload}
 * @param warmUp the beginning of a paced feed, which is not measured
 * @param verifiedQueryNames the queries that may be verified, or an empty list for all
 * @param sampledQueryCount how many random queries to verify, or null to choose by the length of the feed
 * @param keyFraction the share of their source rows whose result keys are verified, or null likewise
 * @param latencyQueryCount how many random queries have their latency measured, or null for all
 * @param workerKillTime when, after the start of a paced feed, an active worker gets SIGKILL; null for never
 * @param memoryProbeTimes when, after the start of a paced feed, the live heap of the workers is measured
 * @param statementsByTime the SQL to execute at times after the start of a paced feed
 * @param retention how long the sources and results are kept, which the run then verifies beside its feed; null to keep them
 * @param history a preloaded feed that precedes the paced one, or null
 */
public record BenchmarkSettings(
        Workload workload,
        List<FeedOptions> feeds,
        Duration warmUp,
        List<String> verifiedQueryNames,
        @Nullable Integer sampledQueryCount,
        @Nullable Double keyFraction,
        @Nullable Integer latencyQueryCount,
        @Nullable Duration workerKillTime,
        List<Duration> memoryProbeTimes,
        Map<Duration, String> statementsByTime,
        boolean comparesStrategies,
        @Nullable Duration retention,
        @Nullable Schedule history) {
    /** Records stay for at least this long, so the latency consumer has read them. */
    static final Duration MIN_RETENTION = Duration.ofSeconds(20);

    private static final Duration MAX_UNTRUNCATED_DURATION = Duration.ofMinutes(3);
    private static final long MAX_UNTRUNCATED_EVENT_COUNT = 250_000_000;
    private static final long REFERENCE_QUERY_EVENTS_PER_CORE = 200_000_000;
    private static final int MIN_SAMPLED_QUERY_COUNT = 6;

    /** The reference computes a query on one thread, so further cores do not help with a long feed. */
    private static final long MAX_EVENT_COUNT_FOR_ALL_KEYS = 5_000_000;

    private static final double LONG_FEED_KEY_FRACTION = 0.002;

    public BenchmarkSettings {
        FeedOptions feed = feeds.getFirst();
        if (latencyQueryCount != null && latencyQueryCount < 1) {
            throw new IllegalArgumentException(
                    "--latency-queries is %d; expected at least 1".formatted(latencyQueryCount));
        }
        if (comparesStrategies && feed.schedule().paced()) {
            throw new IllegalArgumentException("--compare-strategies reads one log repeatedly; pass --preload");
        }
        if (!feed.schedule().paced()
                && (retention != null || history != null || feed.parallelism().instanceCount() > 1)) {
            throw new IllegalArgumentException(
                    "--retention, --history and --instances need a paced feed; omit --preload");
        }
        if (retention != null && retention.compareTo(MIN_RETENTION) < 0) {
            throw new IllegalArgumentException("--retention is %d s; expected at least %d s"
                    .formatted(retention.toSeconds(), MIN_RETENTION.toSeconds()));
        }
        int queryCount =
                verifiedQueryNames.isEmpty() ? workload.queryStatements().size() : verifiedQueryNames.size();
        if (feed.parallelism().instanceCount() > Math.max(1, queryCount)) {
            throw new IllegalArgumentException(
                    "--instances is %d, but each instance needs one of the %d queries to verify"
                            .formatted(feed.parallelism().instanceCount(), queryCount));
        }
        if (feed.schedule().paced() && warmUp.compareTo(feed.schedule().duration()) >= 0) {
            throw new IllegalArgumentException(
                    "a warm-up of %s leaves nothing of the duration %s to measure; shorten it"
                            .formatted(warmUp, feed.schedule().duration()));
        }
        for (StreamTable stream : workload.streams()) {
            if (feed.disorder().allowedLateness().toNanos() != stream.latenessNanos()) {
                throw new IllegalArgumentException(
                        "the feed and table %s differ in their allowed lateness, which would falsify latencies; pass --allowed-lateness %dms"
                                .formatted(stream.name(), stream.latenessNanos() / 1_000_000));
            }
        }
        // Refuses an invalid sample before the run rather than after it.
        var _ = new VerificationOptions.Sample(
                Objects.requireNonNullElse(sampledQueryCount, 1), Objects.requireNonNullElse(keyFraction, 1.0), 0);
    }

    /** Returns the options of the first stream, for the settings that all streams share. */
    FeedOptions getFeed() {
        return feeds.getFirst();
    }

    /** Returns true for the instance that changes the cluster. The others only write, time and verify their parts. */
    boolean isPrimary() {
        return getFeed().parallelism().instanceIndex() == 0;
    }

    boolean hasOtherInstances() {
        return getFeed().parallelism().instanceCount() > 1;
    }

    /** Returns this instance's part of {@code queryNames}. */
    List<String> selectOwnQueries(Collection<String> queryNames) {
        List<String> sorted = queryNames.stream().distinct().sorted().toList();
        Sharding sharding = getFeed().parallelism();
        return IntStream.range(0, sorted.size())
                .filter(index -> index % sharding.instanceCount() == sharding.instanceIndex())
                .mapToObj(sorted::get)
                .toList();
    }

    /** Returns the names of the queries that the workload and {@code statementsByTime} create. */
    List<String> listQueryNames() {
        return Stream.concat(workload.queryStatements().stream(), statementsByTime.values().stream())
                .flatMap(script -> SqlScript.splitStatements(script).stream())
                .map(StatementParser::parseStatement)
                .flatMap(statement ->
                        statement instanceof Statement.CreateQuery create ? Stream.of(create.name()) : Stream.empty())
                .toList();
    }

    /** Returns true if the run draws its queries at the start, and keeps the results of those alone. */
    boolean truncatesResults() {
        return getFeed().schedule().paced()
                && retention == null
                && !hasOtherInstances()
                && (getFeed().schedule().duration().compareTo(MAX_UNTRUNCATED_DURATION) > 0
                        || countEvents() > MAX_UNTRUNCATED_EVENT_COUNT);
    }

    /** Most queries have few rows per sampled key, so a sample gets as many as the reference can compute at once. */
    int chooseQueryCount() {
        int coreCount = Runtime.getRuntime().availableProcessors();
        long affordableCount = countEvents() <= MAX_EVENT_COUNT_FOR_ALL_KEYS
                ? REFERENCE_QUERY_EVENTS_PER_CORE * coreCount / Math.max(1, countEvents())
                : coreCount / 2;
        return Objects.requireNonNullElse(
                sampledQueryCount, Math.clamp(affordableCount, MIN_SAMPLED_QUERY_COUNT, Integer.MAX_VALUE));
    }

    /** Draws the seed of a sample, which the engine cannot know. */
    VerificationOptions chooseVerification() {
        double fraction = Objects.requireNonNullElse(
                keyFraction, countEvents() > MAX_EVENT_COUNT_FOR_ALL_KEYS ? LONG_FEED_KEY_FRACTION : 1);
        VerificationOptions options = VerificationOptions.of(Duration.ofSeconds(30));
        return chooseQueryCount() >= workload.queryStatements().size() && fraction == 1
                ? options
                : options.withSample(chooseQueryCount(), fraction, new SplittableRandom().nextLong());
    }

    private long countEvents() {
        return Stream.concat(Stream.of(getFeed().schedule()), Stream.ofNullable(history))
                .mapToLong(schedule -> schedule.rate() * schedule.duration().toSeconds())
                .sum();
    }
}
