package io.bullpen.benchmark;

import io.bullpen.catalog.CatalogLog;
import io.bullpen.catalog.QueryEntry;
import io.bullpen.generator.Generator;
import io.bullpen.generator.options.FeedOptions;
import io.bullpen.kafka.KafkaLogService;
import io.bullpen.reference.verification.QuerySample;
import io.bullpen.sql.Statement;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.SortedMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/** Sends the feed of one benchmark through a cluster whose tables exist, and measures until the output is committed. */
final class BenchmarkRun {
    private static final Duration SAMPLE_INTERVAL = Duration.ofMillis(250);
    private static final int SAMPLES_PER_PROGRESS_LINE = 8;
    private static final Duration STALL_TIMEOUT = Duration.ofMinutes(1);

    /** How far the last watermark lies after the feed, so that verification covers long windows too. */
    private static final Duration FINAL_ADVANCE = Duration.ofHours(1);

    private final BenchmarkSettings settings;
    private final KafkaLogService log;
    private final KafkaTarget kafka;
    private final ClusterClient cluster;
    private final ClusterProcesses processes;
    private final Consumer<String> progress;
    private final Set<String> ownQueryNames;
    private final Sampler sampler;
    private final ActivitySampler activity;
    private final List<CompletableFuture<MemoryProbe>> memoryProbes = new ArrayList<>();
    private final SortedMap<Duration, String> pendingStatements;
    private List<String> retainedQueryNames;
    private boolean hasKilledWorker;
    private @Nullable Histogram floorLatenciesMillis;
    private @Nullable LatencyRecorder latency;
    private @Nullable ResultConsumerGroup consumer;

    BenchmarkRun(
            BenchmarkSettings settings,
            KafkaLogService log,
            KafkaTarget kafka,
            ClusterClient cluster,
            ClusterProcesses processes,
            Consumer<String> progress) {
        this.settings = settings;
        this.log = log;
        this.kafka = kafka;
        activity = new ActivitySampler(cluster);
        this.cluster = cluster;
        this.processes = processes;
        this.progress = progress;
        retainedQueryNames = settings.verifiedQueryNames();
        ownQueryNames = Set.copyOf(settings.listQueryNames());
        sampler = new Sampler(cluster, processes, settings.workload().listTableNames(), ownQueryNames::contains);
        pendingStatements = new TreeMap<>(settings.statementsByTime());
    }

    /** Measures from the end of the warm-up to the end of the feed. Rows that arrive later still count for latency. */
    Measurements runPaced() throws SQLException, IOException, InterruptedException {
        Duration creationTime = createQueries();
        awaitWarmWorkers();
        List<String> createdNames = settings.workload().parseQueries().stream()
                .map(Statement.CreateQuery::name)
                .toList();
        Collection<QueryEntry> queries =
                CatalogLog.readCatalog(log, kafka.namespace()).join().queries().values().stream()
                        .filter(query -> query.endNanos() == QueryEntry.NO_END)
                        .filter(query -> createdNames.contains(query.query().name()))
                        .toList();
        try (Generator generator = Generator.start(settings.feeds(), log::openAppender)) {
            Instant warmUpEnd = generator.getStart().plus(settings.warmUp());
            latency = new LatencyRecorder(
                    generator::findSendTimeNanos, ChronoUnit.NANOS.between(Instant.EPOCH, warmUpEnd));
            try (ResultConsumerGroup results = new ResultConsumerGroup(log, drawConsumedQueries(queries), latency);
                    var _ = new ResultTruncator(log, drawTruncatedTopics(queries));
                    KafkaFloor floor = new KafkaFloor(kafka, log)) {
                consumer = results;
                floorLatenciesMillis = floor.getLatenciesMillis();
                while (!generator.getCompletion().isDone()) {
                    floor.setRecording(Instant.now().isAfter(warmUpEnd));
                    takeSample(generator);
                    killWorkerIfDue(generator.getStart());
                    probeMemoryIfDue(generator.getStart());
                    executeDueStatements(generator.getStart());
                    Thread.sleep(SAMPLE_INTERVAL);
                }
                floor.setRecording(false);
                generator.getCompletion().join();
                cluster.advanceWatermarks(settings.workload().streams(), generator.getEnd());
                awaitOutput(generator, generator.getEnd());
                results.drainResults();
            }
            return finishRun(
                    generator,
                    creationTime,
                    sample -> sample.time().isAfter(warmUpEnd) && sample.time().isBefore(generator.getEnd()));
        }
    }

    /** Measures from the creation of the queries to the commit of the last row. */
    Measurements runPreloaded() throws SQLException, IOException, InterruptedException {
        try (Generator generator = Generator.start(settings.feeds(), log::openAppender)) {
            while (!generator.getCompletion().isDone()) {
                generator
                        .getCompletion()
                        .copy()
                        .completeOnTimeout(null, 2, TimeUnit.SECONDS)
                        .join();
                progress.accept(String.format(
                        Locale.ROOT,
                        "Preloaded %,d events",
                        generator.getProgress().getTradeCount()));
            }
            generator.getCompletion().join();
            cluster.advanceWatermarks(settings.workload().streams(), generator.getEnd());
            Duration creationTime = createQueries();
            awaitOutput(generator, generator.getEnd());
            return finishRun(generator, creationTime, _ -> true);
        }
    }

    /** Reports where the time within {@code interval} went. */
    void addTimeFigures(Report report, MeasuredInterval interval) {
        double floorMillis = Double.NaN;
        if (floorLatenciesMillis != null && floorLatenciesMillis.getTotalCount() > 0) {
            Measurements.addPercentiles(report.addSection("latency"), "kafka_floor", floorLatenciesMillis);
            floorMillis = (double) floorLatenciesMillis.getValueAtPercentile(50);
        }
        FeedOptions feed = settings.getFeed();
        activity.getSteps()
                .addFigures(
                        report,
                        interval,
                        feed.schedule().paced() ? feed.disorder().allowedLateness() : null,
                        floorMillis);
        activity.addThreadFigures(report, interval);
        report.moveToEnd("headline");
    }

    /** Returns the queries to verify, whose results are all still in the log. */
    List<String> getRetainedQueryNames() throws SQLException {
        List<String> names = new ArrayList<>(retainedQueryNames);
        if (names.isEmpty()) {
            cluster.visitQueries(ownQueryNames::contains, row -> names.add(row.getString("name")));
        }
        return names;
    }

    private List<QueryEntry> drawConsumedQueries(Collection<QueryEntry> queries) {
        List<QueryEntry> shuffled = new ArrayList<>(queries);
        Collections.shuffle(shuffled);
        return shuffled.stream()
                .limit(Objects.requireNonNullElse(settings.latencyQueryCount(), queries.size()))
                .toList();
    }

    private List<String> drawTruncatedTopics(Collection<QueryEntry> queries) {
        if (!settings.truncatesResults()) {
            return List.of();
        }
        List<QueryEntry> candidates = queries.stream()
                .filter(entry -> retainedQueryNames.isEmpty()
                        || retainedQueryNames.contains(entry.query().name()))
                .toList();
        int retainedCount = settings.chooseQueryCount();
        retainedQueryNames =
                QuerySample.drawQueries(
                                candidates, entry -> entry.query().plan(), retainedCount, new SplittableRandom())
                        .stream()
                        .map(entry -> entry.query().name())
                        .toList();
        return queries.stream()
                .filter(entry -> !retainedQueryNames.contains(entry.query().name()))
                // A topic that the option 'topic' names belongs to the user.
                .filter(entry -> !entry.options().containsKey("topic"))
                .map(QueryEntry::topic)
                .toList();
    }

    private void killWorkerIfDue(Instant feedStart) throws SQLException {
        Duration killTime = settings.workerKillTime();
        if (killTime == null || hasKilledWorker || Instant.now().isBefore(feedStart.plus(killTime))) {
            return;
        }
        if (processes.workers().size() < 2) {
            throw new BenchmarkException("--kill-worker needs a local cluster with at least 2 workers");
        }
        cluster.visitRows("SHOW WORKERS", row -> {
            ProcessHandle worker = processes.workers().get(row.getString("worker"));
            if (!hasKilledWorker && worker != null && row.getString("role").equals("active")) {
                hasKilledWorker = worker.destroyForcibly();
            }
        });
    }

    private void probeMemoryIfDue(Instant feedStart) {
        settings.memoryProbeTimes().stream()
                .sorted()
                .skip(memoryProbes.size())
                .findFirst()
                .filter(time -> Instant.now().isAfter(feedStart.plus(time)))
                .ifPresent(time -> memoryProbes.add(
                        CompletableFuture.supplyAsync(() -> MemoryProbe.measureWorkers(processes, time))));
    }

    private void executeDueStatements(Instant feedStart) throws SQLException {
        Map<Duration, String> due = pendingStatements.headMap(Duration.between(feedStart, Instant.now()));
        if (!due.isEmpty()) {
            cluster.executeStatements(List.copyOf(due.values()));
            due.clear();
        }
    }

    private Duration createQueries() throws SQLException {
        progress.accept("Creating %d queries"
                .formatted(settings.workload().queryStatements().size()));
        long startNanos = System.nanoTime();
        cluster.executeStatements(settings.workload().queryStatements());
        return Duration.ofNanos(System.nanoTime() - startNanos);
    }

    private void awaitWarmWorkers() throws SQLException, InterruptedException {
        Set<Boolean> warming = new HashSet<>();
        do {
            Thread.sleep(SAMPLE_INTERVAL);
            warming.clear();
            cluster.visitRows("SHOW WORKERS", row -> warming.add(row.getBoolean("warming")));
            cluster.visitQueries(
                    ownQueryNames::contains,
                    row -> warming.add(row.getString("state").equals("starting")));
        } while (warming.contains(true));
    }

    private Measurements finishRun(Generator generator, Duration creationTime, Predicate<Sample> isMeasured)
            throws SQLException, IOException, InterruptedException {
        activity.pollWorkers();
        List<Sample> samples = sampler.getSamples().stream().filter(isMeasured).toList();
        if (samples.size() < 2) {
            throw new BenchmarkException("the run was too short to measure; use a longer --duration");
        }
        Measurements measurements = new Measurements(
                creationTime,
                new FeedTimeline(
                        generator.getStart(),
                        settings.feeds().stream().map(FeedOptions::schedule).toList(),
                        generator.getProgress().getTradeCount()),
                samples,
                Optional.ofNullable(latency).flatMap(LatencyRecorder::summarizeLatency),
                generator.getProgress().getMaxLagMillis(),
                sampler.listCheckpointsAfter(samples.getFirst().time()),
                sampler.getMaxSnapshotMillis(),
                sampler.getMaxBufferedBytes(),
                sampler.countGenerations(),
                sampler.getPlanVersion(),
                sampler.countWorkersByRole(),
                processes.readWorkerMebibytes("VmHWM"),
                memoryProbes.stream().map(CompletableFuture::join).toList());
        Instant finalWatermark = generator.getEnd().plus(FINAL_ADVANCE);
        cluster.advanceWatermarks(settings.workload().streams(), finalWatermark);
        awaitOutput(generator, finalWatermark);
        return measurements;
    }

    private void awaitOutput(Generator generator, Instant watermark) throws SQLException, InterruptedException {
        Sample lastAdvance = takeSample(generator);
        while (lastAdvance.committedTime().isBefore(watermark)) {
            Thread.sleep(SAMPLE_INTERVAL);
            Sample sample = takeSample(generator);
            if (sample.committedTime().isAfter(lastAdvance.committedTime())) {
                lastAdvance = sample;
            } else if (sample.time().isAfter(lastAdvance.time().plus(STALL_TIMEOUT))) {
                throw new BenchmarkException("the output has not advanced for %d s; see the logs of the nodes"
                        .formatted(STALL_TIMEOUT.toSeconds()));
            }
        }
    }

    private Sample takeSample(Generator generator) throws SQLException {
        long sentCount = IntStream.range(0, settings.getFeed().destination().partitionCount())
                .mapToLong(generator.getProgress()::getRecordCount)
                .sum();
        Sample sample = sampler.takeSample(sentCount, consumer == null ? 0 : consumer.getCpuSeconds());
        activity.pollIfDue();
        List<Sample> samples = sampler.getSamples();
        int previousIndex = samples.size() - 1 - SAMPLES_PER_PROGRESS_LINE;
        if (previousIndex >= 0 && previousIndex % SAMPLES_PER_PROGRESS_LINE == 0) {
            printProgress(new MeasuredInterval(samples.get(previousIndex), sample));
        }
        return sample;
    }

    private void printProgress(MeasuredInterval recent) {
        OptionalLong p99Millis = latency == null ? OptionalLong.empty() : latency.takeRecentP99Millis();
        progress.accept(String.format(
                Locale.ROOT,
                "%4.0f s %,11.0f events/s %,11.0f rows/s   lag %,11d%s",
                new MeasuredInterval(sampler.getSamples().getFirst(), recent.last()).getSeconds(),
                recent.computeRate(Sample::readRecordCount),
                recent.computeRate(sample -> (double) sample.counters().outputRows()),
                recent.last().getLag(),
                p99Millis.isPresent() ? "   p99 latency " + p99Millis.getAsLong() + " ms" : ""));
    }
}
