package io.bullpen.generator;

import io.bullpen.data.ByteSlice;
import io.bullpen.environment.log.LogAppender;
import io.bullpen.environment.log.LogLoopback;
import io.bullpen.environment.log.LogPartition;
import io.bullpen.environment.log.LogService;
import io.bullpen.environment.log.RecordChunk;
import io.bullpen.environment.log.TopicDescription;
import io.bullpen.generator.options.Destination;
import io.bullpen.generator.options.FeedOptions;
import io.bullpen.generator.options.Schedule;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;

/** One running instance of a feed. Any thread may call it. */
public final class Generator implements AutoCloseable {
    private static final Duration WARM_UP_DURATION = Duration.ofSeconds(2);

    private final FeedRun run;
    private final List<WatermarkTimeline> timelines = new ArrayList<>();
    private final CompletableFuture<Void> completion;

    private record LoopbackAppender(LogLoopback loopback) implements LogAppender {
        @Override
        public CompletableFuture<Void> append(List<RecordChunk> chunks) {
            chunks.forEach(chunk -> loopback.openRecords(chunk.records()));
            return CompletableFuture.allOf();
        }

        @Override
        public CompletableFuture<Void> appendHeaderRecord(
                List<LogPartition> partitions, String headerName, ByteSlice headerValue) {
            return CompletableFuture.allOf();
        }

        @Override
        public void close() {}
    }

    Generator(
            List<FeedOptions> streams, Supplier<CompletableFuture<LogAppender>> appenderFactory, InstantSource clock) {
        record Assignment(TradeSampler sampler, int[] partitions, CompletableFuture<LogAppender> appender) {}

        FeedOptions options = streams.getFirst();
        checkStart(options, clock.instant());
        int partitionCount = options.destination().partitionCount();
        List<Assignment> assignments = new ArrayList<>();
        for (FeedOptions stream : streams) {
            TradeSampler sampler = new TradeSampler(stream);
            for (int[] partitions : options.parallelism().assignPartitions(partitionCount)) {
                assignments.add(new Assignment(sampler, partitions, appenderFactory.get()));
            }
        }
        // Connecting precedes the start, so that a paced feed does not begin behind its schedule.
        assignments.forEach(shard -> awaitOutcome(shard.appender()));
        long startMillis = chooseStart(options, clock.instant()).toEpochMilli();
        run = new FeedRun(
                options.schedule(), startMillis, clock, new FeedProgress(partitionCount), new AtomicBoolean());
        completion = CompletableFuture.allOf(assignments.stream()
                .map(shard -> startShard(shard.sampler(), shard.partitions(), shard.appender()))
                .toArray(CompletableFuture[]::new));
    }

    /** Starts a feed of one stream. */
    public static Generator start(FeedOptions options, Supplier<CompletableFuture<LogAppender>> appenderFactory) {
        return start(List.of(options), appenderFactory);
    }

    /** Starts writing to topics that exist. It opens one appender per stream and thread, and closes them at the end. */
    public static Generator start(List<FeedOptions> streams, Supplier<CompletableFuture<LogAppender>> appenderFactory) {
        return new Generator(streams, appenderFactory, InstantSource.system());
    }

    /**
     * Generates the first seconds of {@code streams} and passes them to {@code loopbacks}, so that a paced feed does not begin in
     * the interpreter and fall behind its schedule.
     */
    public static void warmUp(List<FeedOptions> streams, Supplier<LogLoopback> loopbacks) {
        List<FeedOptions> preloaded = streams.stream()
                .map(stream -> stream.withSchedule(
                        Schedule.ofPreloaded(stream.schedule().rate(), WARM_UP_DURATION)))
                .toList();
        try (Generator generator =
                start(preloaded, () -> CompletableFuture.completedFuture(new LoopbackAppender(loopbacks.get())))) {
            generator.getCompletion().join();
        }
    }

    /**
     * Creates the topic with broker-assigned timestamps and the further settings in {@code configuration}, unless it
     * exists. Blocks until it does.
     *
     * @throws IllegalArgumentException if the topic exists with another partition count
     */
    public static void createTopic(LogService log, Destination destination, Map<String, String> configuration) {
        Map<String, String> settings = new TreeMap<>(configuration);
        settings.putIfAbsent("message.timestamp.type", "LogAppendTime");
        log.createTopic(destination.topic(), destination.partitionCount(), settings)
                .join();
        int actualCount = log.describeTopic(destination.topic())
                .join()
                .map(TopicDescription::partitionCount)
                .orElse(destination.partitionCount());
        if (actualCount != destination.partitionCount()) {
            throw new IllegalArgumentException(
                    "Topic %s has %d partitions, not %d; use that partition count or another topic"
                            .formatted(destination.topic(), actualCount, destination.partitionCount()));
        }
    }

    /** Returns the event time at which the feed starts. */
    public Instant getStart() {
        return Instant.ofEpochMilli(run.startMillis());
    }

    /** Returns a time above the event time of every trade. */
    public Instant getEnd() {
        return getStart().plus(run.schedule().duration());
    }

    public FeedProgress getProgress() {
        return run.progress();
    }

    /** Completes when every trade is acknowledged. If an append fails, all threads stop and it fails with the cause. */
    public CompletableFuture<Void> getCompletion() {
        return completion;
    }

    /**
     * Returns the scheduled send time, rounded down to a millisecond, of the record that first raises the lowest
     * watermark of this instance's partitions to {@code watermarkNanos} or above. A window is final at the watermark of
     * its end, and a row at its event time plus 1 ns. Both times count from the Unix epoch.
     *
     * @return empty if that record has not been created yet; may be empty if it is more than 17 minutes old
     */
    public OptionalLong findSendTimeNanos(long watermarkNanos) {
        long latest = Long.MIN_VALUE;
        for (WatermarkTimeline timeline : timelines) {
            OptionalLong sendTime = timeline.findSendTimeNanos(watermarkNanos);
            if (sendTime.isEmpty()) {
                return sendTime;
            }
            latest = Math.max(latest, sendTime.getAsLong());
        }
        return OptionalLong.of(latest);
    }

    /** Stops creating trades, sends those that exist, and waits for the threads. {@link #getCompletion} has the outcome. */
    @Override
    public void close() {
        run.stopRequested().set(true);
        awaitOutcome(completion);
    }

    private CompletableFuture<Void> startShard(
            TradeSampler sampler, int[] partitions, CompletableFuture<LogAppender> appender) {
        Thread.Builder thread = Thread.ofPlatform().daemon().name("generator-" + timelines.size());
        WatermarkTimeline timeline = new WatermarkTimeline();
        timelines.add(timeline);
        return CompletableFuture.runAsync(() -> runShard(sampler, partitions, timeline, appender), thread::start);
    }

    private void runShard(
            TradeSampler sampler,
            int[] partitions,
            WatermarkTimeline timeline,
            CompletableFuture<LogAppender> openedAppender) {
        try (LogAppender appender = openedAppender.join()) {
            new FeedShard(run, sampler, partitions, timeline, appender).writeFeed();
        } catch (RuntimeException | Error failure) {
            run.stopRequested().set(true);
            throw failure;
        }
    }

    /** Waits until {@code future} has succeeded or failed. */
    private static void awaitOutcome(CompletableFuture<?> future) {
        future.handle((_, _) -> true).join();
    }

    private static void checkStart(FeedOptions options, Instant now) {
        Instant start = options.schedule().start();
        Instant latestStart = getLatestPreloadStart(options, now);
        if (!options.schedule().paced() && start != null && start.isAfter(latestStart)) {
            throw new IllegalArgumentException(
                    "A preloaded feed that starts at %s ends in the future; start at or before %s"
                            .formatted(start, latestStart));
        }
    }

    private static Instant chooseStart(FeedOptions options, Instant now) {
        Instant defaultStart = options.schedule().paced()
                ? now
                : getLatestPreloadStart(options, now).truncatedTo(ChronoUnit.SECONDS);
        return Objects.requireNonNullElse(options.schedule().start(), defaultStart);
    }

    private static Instant getLatestPreloadStart(FeedOptions options, Instant now) {
        return now.minus(options.schedule().duration()).minus(options.disorder().maxDelay());
    }
}
