package io.bullpen.benchmark;

import io.bullpen.catalog.CatalogLog;
import io.bullpen.catalog.QueryEntry;
import io.bullpen.environment.log.OffsetRange;
import io.bullpen.generator.Generator;
import io.bullpen.generator.options.FeedOptions;
import io.bullpen.generator.options.Schedule;
import io.bullpen.kafka.KafkaLogService;
import io.bullpen.reference.verification.QuerySample;
import io.bullpen.reference.verification.VerificationReport;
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
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/** Sends the feed of one benchmark through a cluster whose tables exist, and measures until the output is committed. */
final class BenchmarkRun {
    private static final Duration SAMPLE_INTERVAL = Duration.ofMillis(250);
    private static final int SAMPLES_PER_PROGRESS_LINE = 8;
    private static final Duration STALL_TIMEOUT = Duration.ofMinutes(1);

    /** How far the last watermark lies after the feed, so that verification covers long windows too. */
    private static final Duration FINAL_ADVANCE = Duration.ofHours(1);

    /** The other instances connect this long before the feed starts. */
    private static final Duration JOIN_TIME = Duration.ofSeconds(5);

    private final BenchmarkSettings settings;
    private final KafkaLogService log;
    private final KafkaTarget kafka;
    private final ClusterClient cluster;
    private final ClusterProcesses processes;
    private final Consumer<String> progress;
    private final Set<String> ownQueryNames;
    private final Sampler sampler;
    private final RunVerification verification;
    private final ActivitySampler activity;
    private final List<CompletableFuture<MemoryProbe>> memoryProbes = new ArrayList<>();
    private final SortedMap<Duration, String> pendingStatements;
    private List<String> retainedQueryNames;
    private long initialRecordCount;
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
        verification = new RunVerification(log, kafka.namespace(), settings);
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
        Duration creationTime = preparePacedFeed();
        List<String> createdNames = settings.workload().parseQueries().stream()
                .map(Statement.CreateQuery::name)
                .toList();
        Collection<QueryEntry> queries =
                CatalogLog.readCatalog(log, kafka.namespace()).join().queries().values().stream()
                        .filter(query -> query.isActive())
                        .filter(query -> createdNames.contains(query.query().name()))
                        .toList();
        if (queries.size() < Set.copyOf(createdNames).size() && !settings.isPrimary()) {
            throw new BenchmarkException("instance 0 has created only %d of %d queries; pass a later --start"
                    .formatted(queries.size(), createdNames.size()));
        }
        initialRecordCount = countSourceRecords();
        try (Generator generator = Generator.start(settings.feeds(), log::openAppender)) {
            progress.accept("The paced feed has started");
            Instant warmUpEnd = generator.getStart().plus(settings.warmUp());
            latency = new LatencyRecorder(
                    generator::findSendTimeNanos, ChronoUnit.NANOS.between(Instant.EPOCH, warmUpEnd));
            try (ResultConsumerGroup results = new ResultConsumerGroup(log, drawConsumedQueries(queries), latency);
                    var _ = new TopicTruncator(
                            log,
                            drawTruncatedTopics(queries),
                            Objects.requireNonNullElse(settings.retention(), BenchmarkSettings.MIN_RETENTION))) {
                consumer = results;
                if (settings.retention() != null) {
                    verification.followFeed(listVerifiedQueryNames());
                }
                if (settings.isPrimary()) {
                    superviseFeed(generator, warmUpEnd);
                }
                while (!generator.getCompletion().isDone()) {
                    takeSample(generator);
                    Thread.sleep(SAMPLE_INTERVAL);
                }
                generator.getCompletion().join();
                awaitOtherInstances();
                closeOutput(generator, generator.getEnd());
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
            return finishRun(generator, processPreloadedFeed(generator), _ -> true);
        }
    }

    /** Returns the time that the creation of the queries took. */
    private Duration processPreloadedFeed(Generator generator) throws SQLException, InterruptedException {
        while (!generator.getCompletion().isDone()) {
            generator
                    .getCompletion()
                    .copy()
                    .completeOnTimeout(null, 2, TimeUnit.SECONDS)
                    .join();
            progress.accept(String.format(
                    Locale.ROOT, "Preloaded %,d events", generator.getProgress().getTradeCount()));
        }
        generator.getCompletion().join();
        cluster.advanceWatermarks(settings.workload().streams(), generator.getEnd());
        Duration creationTime = createQueries();
        awaitOutput(generator, generator.getEnd());
        return creationTime;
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

    VerificationReport awaitVerification() throws SQLException {
        return verification.awaitReport(listVerifiedQueryNames());
    }

    /** Returns the queries to verify, whose results are all still in the log. */
    private List<String> listVerifiedQueryNames() throws SQLException {
        List<String> names = new ArrayList<>(retainedQueryNames);
        if (names.isEmpty()) {
            cluster.visitQueries(ownQueryNames::contains, row -> names.add(row.getString("name")));
        }
        return settings.selectOwnQueries(names);
    }

    private List<QueryEntry> drawConsumedQueries(Collection<QueryEntry> queries) {
        List<String> ownNames = settings.selectOwnQueries(
                queries.stream().map(entry -> entry.query().name()).toList());
        List<QueryEntry> shuffled = new ArrayList<>(queries);
        shuffled.removeIf(entry -> !ownNames.contains(entry.query().name()));
        Collections.shuffle(shuffled);
        return shuffled.stream()
                .limit(Objects.requireNonNullElse(settings.latencyQueryCount(), queries.size()))
                .toList();
    }

    private List<String> drawTruncatedTopics(Collection<QueryEntry> queries) {
        if (settings.retention() != null && settings.isPrimary()) {
            return Stream.concat(
                            settings.feeds().stream()
                                    .map(feed -> feed.destination().topic()),
                            streamOwnTopics(queries.stream()))
                    .toList();
        }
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
        return streamOwnTopics(queries.stream()
                        .filter(entry ->
                                !retainedQueryNames.contains(entry.query().name())))
                .toList();
    }

    /** A topic that the option {@code 'topic'} names belongs to the user. */
    private static Stream<String> streamOwnTopics(Stream<QueryEntry> queries) {
        return queries.filter(entry -> !entry.options().containsKey("topic")).map(QueryEntry::topic);
    }

    /** Returns the time that the creation of the queries took. */
    private Duration preparePacedFeed() throws SQLException, InterruptedException {
        Instant start = settings.getFeed().schedule().start();
        if (!settings.isPrimary()) {
            Generator.warmUp(settings.feeds(), log::createLoopback);
            Thread.sleep(Duration.between(
                    Instant.now(), Objects.requireNonNull(start).minus(JOIN_TIME)));
            return Duration.ZERO;
        }
        Duration creationTime;
        Schedule history = settings.history();
        if (history == null) {
            creationTime = createQueries();
        } else {
            List<FeedOptions> feeds = settings.feeds().stream()
                    .map(feed -> feed.withSchedule(history))
                    .toList();
            try (Generator generator = Generator.start(feeds, log::openAppender)) {
                creationTime = processPreloadedFeed(generator);
            }
        }
        Generator.warmUp(settings.feeds(), log::createLoopback);
        awaitWarmWorkers();
        if (settings.hasOtherInstances() && Instant.now().isAfter(Objects.requireNonNull(start))) {
            throw new BenchmarkException(
                    "the cluster was ready only at %s; pass a later --start than %s".formatted(Instant.now(), start));
        }
        return creationTime;
    }

    private void superviseFeed(Generator generator, Instant warmUpEnd)
            throws SQLException, IOException, InterruptedException {
        try (KafkaFloor floor = new KafkaFloor(kafka, log)) {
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
        }
    }

    /** An instance that is behind its schedule writes without a pause. */
    private void awaitOtherInstances() throws InterruptedException {
        for (long count = -1; settings.hasOtherInstances() && count != countSourceRecords(); ) {
            count = countSourceRecords();
            Thread.sleep(SAMPLE_INTERVAL.multipliedBy(4));
        }
    }

    private long countSourceRecords() {
        return settings.feeds().stream()
                .flatMap(feed -> log.listOffsets(feed.destination().topic()).join().stream())
                .mapToLong(OffsetRange::end)
                .sum();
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
                        settings.hasOtherInstances()
                                ? countSourceRecords() - initialRecordCount
                                : generator.getProgress().getTradeCount()),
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
        closeOutput(generator, finalWatermark);
        return measurements;
    }

    private void closeOutput(Generator generator, Instant watermark) throws SQLException, InterruptedException {
        if (settings.isPrimary()) {
            cluster.advanceWatermarks(settings.workload().streams(), watermark);
        }
        awaitOutput(generator, watermark);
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
        long sentCount = settings.hasOtherInstances()
                ? countSourceRecords()
                : IntStream.range(0, settings.getFeed().destination().partitionCount())
                        .mapToLong(generator.getProgress()::getRecordCount)
                        .reduce(initialRecordCount, Long::sum);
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
