package io.bullpen.faults.simulation;

import io.bullpen.catalog.ArrivalBound;
import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.CatalogChange;
import io.bullpen.catalog.CatalogLog;
import io.bullpen.catalog.ClockLead;
import io.bullpen.catalog.Namespace;
import io.bullpen.catalog.QueryEntry;
import io.bullpen.dataflow.protocol.TaskMetric;
import io.bullpen.dataflow.protocol.TaskSettings;
import io.bullpen.dataflow.protocol.TaskStatus;
import io.bullpen.environment.log.LogService;
import io.bullpen.environment.log.OffsetRange;
import io.bullpen.lifecycle.lookup.CatalogLookup;
import io.bullpen.lifecycle.lookup.GroupChooser;
import io.bullpen.reference.audit.AuditPeriod;
import io.bullpen.reference.audit.AuditReport;
import io.bullpen.reference.audit.AuditSnapshot;
import io.bullpen.reference.verification.OutputVerifier;
import io.bullpen.reference.verification.VerificationOptions;
import io.bullpen.reference.verification.VerificationReport;
import io.bullpen.simulation.SimulatedBlobStore;
import io.bullpen.simulation.SimulatedLog;
import io.bullpen.simulation.SimulatedProcess;
import io.bullpen.simulation.Simulator;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * One seeded run: a random cluster, feed, statements and faults, followed by a check of everything committed. A negative
 * seed has three streams, and queries on any set of them.
 */
public final class Scenario {
    /** Seeds of at least this magnitude have more rows, fewer statements, and faults that move single shards. */
    public static final long FIRST_SHARD_SEED = 1_000_000_000;

    /** Seeds from this magnitude up to the previous one isolate many queries. */
    private static final long FIRST_ISOLATION_SEED = 500_000_000;

    /** Seeds whose magnitude has at least this remainder modulo the previous one end with the restore of a backup. */
    private static final long FIRST_BACKUP_SEED = 400_000_000;

    private static final int DURATION_MILLIS = 20_000;
    private static final int STEP_CREDITS = 3;
    private static final int MAX_FAULT_MILLIS = 6000;
    private static final int MAX_STREAM_PAUSE_MILLIS = 12_000;
    private static final int MAX_LEADER_KILL_DELAY_MILLIS = 100;
    private static final int RETENTION_MILLIS = 40_000;
    private static final int RECOVERY_TIMEOUT_MILLIS = 120_000;

    private final Simulator simulator;
    private final RandomGenerator random;
    private final SimulatedCluster cluster;
    private final @Nullable SimulatedBlobStore blobs;
    private final List<SimulatedFeed> feeds;
    private final SimulatedClient client;
    private final ResultTopicFaults topicFaults;
    private final StandbyFaults standbyFaults;
    private final ShardFaults shardFaults;
    private final boolean movesShards;
    private final CatalogMaintenance maintenance;
    private final DroppedQueryVerifier droppedQueries;
    private final Map<Feature, Long> reachedFeatures = new EnumMap<>(Feature.class);
    private final boolean beginsWithStall;
    private final boolean hasSpareWorkers;
    private final boolean hasSlowMachines;
    private final boolean isolatesOften;
    private final @Nullable BackupCheck backupCheck;

    /** The tasks that get replicas, or 0. */
    private final int replicatedTaskCount;

    /** The catalog forgets the bounds of expired records, which the reference still reads here. */
    private final Map<String, Set<ArrivalBound>> boundsByTable = new TreeMap<>();

    private final Map<String, Set<ClockLead>> leadsByTable = new TreeMap<>();

    /** The watermark advances at the time when the records expired, which the catalog forgets too. */
    private final List<CatalogChange> expiredAdvances = new ArrayList<>();

    private boolean hasSlowMarkers;

    /**
     * What successful runs did. Equal seeds give equal summaries.
     *
     * @param seedCounts the number of runs that reached each feature
     */
    public record Summary(
            long faultCount,
            long generationCount,
            long planChangeCount,
            long rowCount,
            long eventCount,
            Map<Feature, Long> seedCounts) {
        public Summary add(Summary other) {
            Map<Feature, Long> sums = new EnumMap<>(seedCounts);
            other.seedCounts.forEach((feature, count) -> sums.merge(feature, count, Long::sum));
            return new Summary(
                    faultCount + other.faultCount,
                    generationCount + other.generationCount,
                    planChangeCount + other.planChangeCount,
                    rowCount + other.rowCount,
                    eventCount + other.eventCount,
                    sums);
        }
    }

    private Scenario(long seed, Path spillDirectory) {
        simulator = new Simulator(seed);
        random = simulator.getRandom();
        beginsWithStall = random.nextInt(8) == 0;
        movesShards = seed >= FIRST_SHARD_SEED || seed <= -FIRST_SHARD_SEED;
        hasSpareWorkers = seed % 2 != 0 && !movesShards;
        hasSlowMachines = Math.floorMod(seed, 7) < 2;
        isolatesOften = !movesShards && (seed >= FIRST_ISOLATION_SEED || seed <= -FIRST_ISOLATION_SEED);
        TaskSettings settings = new TaskSettings(
                random.nextInt(50, 400),
                500 * Math.floorMod(seed, 5),
                random.nextInt(200, 4000),
                1 << random.nextInt(1, beginsWithStall ? 4 : 9),
                1 << random.nextInt(8, beginsWithStall ? 11 : 16),
                random.nextInt(8) == 0 ? 256 : 1 << 20,
                seed % 3 == 0 ? 1 << 12 : 1 << 30,
                seed % 3 == 0 ? 1 << random.nextInt(12, 16) : 1 << 30,
                random.nextInt(8) == 0 ? 1 << random.nextInt(8, 14) : Long.MAX_VALUE,
                1 << random.nextInt(8, beginsWithStall ? 10 : 14),
                random.nextInt(2, 6),
                spillDirectory);
        replicatedTaskCount =
                Math.floorMod(seed, 4) == 3 && !movesShards ? Math.min(settings.maxSingleRowTasks(), 3) : 0;
        cluster = new SimulatedCluster(
                simulator, settings, seed % 5 == 0 ? new GroupChooser(0, 1) : GroupChooser.DEFAULT);
        blobs = Math.floorMod(seed, 7) < 3 ? new SimulatedBlobStore(simulator) : null;
        cluster.setBlobStore(blobs);
        List<String> topics = seed < 0 ? SimulatedFeed.TOPICS : List.of(SimulatedFeed.TOPIC);
        feeds = topics.stream()
                .map(topic -> new SimulatedFeed(simulator, cluster.getLog(), topic))
                .toList();
        client = new SimulatedClient(simulator, cluster, topics, SimulatedClient.QueryMix.ofSeed(seed));
        topicFaults = new ResultTopicFaults(simulator, cluster, client);
        droppedQueries = new DroppedQueryVerifier(topicFaults::omitUnrecordedLosses);
        standbyFaults = new StandbyFaults(simulator, cluster, client);
        shardFaults = new ShardFaults(simulator, cluster, client);
        backupCheck = Math.abs(seed) % FIRST_ISOLATION_SEED >= FIRST_BACKUP_SEED
                ? new BackupCheck(simulator, cluster, blobs)
                : null;
        maintenance = new CatalogMaintenance(simulator, cluster, this::inspectCatalog);
    }

    /** Throws an {@link AssertionError} that names {@code seed} if a promise is broken. */
    public static Summary runSeed(long seed, Path spillDirectory) {
        try {
            return new Scenario(seed, spillDirectory).run();
        } catch (AssertionError | RuntimeException failure) {
            throw new AssertionError("seed " + seed + ": " + failure.getMessage(), failure);
        }
    }

    private Summary run() {
        for (int index = random.nextInt(1, 4); index > 0; index--) {
            cluster.startCoordinator("coordinator-" + index);
        }
        for (int index = random.nextInt(1, 5); index > 0; index--) {
            cluster.startWorker("worker-" + index, random.nextInt(1, 4));
        }
        feeds.forEach(feed -> feed.scheduleRecords(random.nextInt(40), 1000));
        simulator.runFor(2000);
        client.createSchema();
        if (beginsWithStall) {
            new LongStall(simulator, cluster, drawFeed()).runStall();
        }

        if (hasSpareWorkers) {
            standbyFaults.addSpareWorkers();
            scheduleRandomly(random.nextInt(2, 7), standbyFaults::injectFault);
        }
        if (movesShards) {
            shardFaults.prepareCluster();
            feeds.forEach(feed -> feed.scheduleRecords(500, DURATION_MILLIS));
            scheduleRandomly(random.nextInt(3, 8), shardFaults::injectFault);
        }
        if (replicatedTaskCount > 0) {
            var replicaFaults = new ReplicaFaults(simulator, cluster);
            replicaFaults.addWorkers(replicatedTaskCount);
            scheduleRandomly(random.nextInt(3, 10), replicaFaults::injectFault);
        }
        if (hasSlowMachines) {
            scheduleRandomly(random.nextInt(1, 5), new SlowFaults(simulator, cluster)::injectFault);
        }
        feeds.forEach(feed -> feed.scheduleRecords(300, DURATION_MILLIS));
        scheduleRandomly(
                feeds.size() - 1, () -> drawFeed().pauseAllPartitions(random.nextInt(MAX_STREAM_PAUSE_MILLIS)));
        int faultCount = random.nextInt(movesShards ? 3 : 12);
        scheduleRandomly(movesShards ? random.nextInt(3) : random.nextInt(2, 14), client::issueStatement);
        scheduleRandomly(random.nextInt(movesShards ? 2 : 5), client::changePlans);
        scheduleRandomly(random.nextInt(3) == 0 ? random.nextInt(1, 4) : 0, client::changeTableOptions);
        scheduleRandomly(random.nextBoolean() ? random.nextInt(1, 6) : 0, maintenance::compactCatalog);
        scheduleRandomly(random.nextBoolean() ? random.nextInt(1, 6) : 0, maintenance::recordMarks);
        scheduleRandomly(random.nextInt(2), client::createAndDropQuery);
        scheduleRandomly(random.nextInt(3), client::createAndReplaceQuery);
        scheduleRandomly(random.nextBoolean() ? random.nextInt(1, 4) : 0, topicFaults::injectFault);
        scheduleRandomly((isolatesOften ? 6 : Math.floorMod(faultCount, 2)) * random.nextInt(1, 6), this::isolateQuery);
        if (backupCheck != null) {
            scheduleRandomly(1, backupCheck::startBackup);
        }
        runFaults(faultCount);
        client.stopStatements();
        standbyFaults.stopFaults();
        shardFaults.stopFaults();
        checkStepCredits();
        if (backupCheck != null) {
            return new Summary(faultCount, 0, 0, checkRestore(backupCheck), simulator.getEventCount(), reachedFeatures);
        }
        if (random.nextInt(4) == 0) {
            expireWaitingRecords();
        }
        if (random.nextInt(4) == 0) {
            simulator.schedule(random.nextInt(MAX_LEADER_KILL_DELAY_MILLIS), standbyFaults::killLeader);
        }
        awaitSuccess(() -> client.advanceWatermark(60_000));
        VerificationReport report = awaitCompleteOutput();
        standbyFaults.checkStandbys();
        Catalog catalog = client.checkAcknowledgedStatements(this::readCatalog);
        maintenance.checkSnapshot(this::readCatalog);
        long generationCount = catalog.dataflows().values().stream()
                .mapToLong(dataflow -> dataflow.proposeGeneration().number() - 1)
                .sum();
        long planChangeCount = catalog.plans().values().stream()
                .mapToLong(plan -> plan.getLatest().number())
                .sum();
        return new Summary(
                faultCount,
                generationCount,
                planChangeCount,
                report.rowCount(),
                simulator.getEventCount(),
                reachedFeatures);
    }

    /** Stops one partition or the whole feed until retention has removed every source record, then injects faults. */
    private void expireWaitingRecords() {
        if (random.nextBoolean()) {
            drawFeed().pausePartition(DURATION_MILLIS);
            drawFeed().scheduleRecords(100, DURATION_MILLIS);
        }
        runFaults(random.nextInt(3));
        if (beginsWithStall || hasSlowMarkers) {
            // A query can still be catching up on a backlog, which is archived only if the retention is known.
            feeds.forEach(feed -> cluster.getLog().declareRetention(feed.getTopic(), RETENTION_MILLIS));
        }
        // This awaits all earlier statements too. The reference would pass the expired records to a later query.
        awaitSuccess(() -> cluster.executeStatement("CREATE OR REPLACE FUNCTION unused(x BIGINT) RETURN x"));
        // The leader's own resumption of a query is a statement too, and gets the same time.
        List<Integer> suspendedIds;
        do {
            suspendedIds = listQueriesWithoutRoom();
            simulator.runFor(RETENTION_MILLIS);
        } while (!listQueriesWithoutRoom().containsAll(suspendedIds));
        readCatalog()
                .streams()
                .forEach((table, stream) ->
                        expiredAdvances.add(new CatalogChange.AdvanceWatermarks(table, stream.advances())));
        for (SimulatedFeed feed : feeds) {
            cluster.getLog().expireRecords(feed.getTopic());
            feed.scheduleRecords(50, DURATION_MILLIS);
        }
        cluster.getProcess(cluster.listNodes().getLast()).kill();
        runFaults(random.nextInt(3));
    }

    /** Resumes the stopped queries of the restored cluster too, and returns the number of compared rows. */
    private long checkRestore(BackupCheck check) {
        simulator.runFor(DURATION_MILLIS);
        maintenance.stopFollower();
        check.replaceCluster();
        simulator.runFor(DURATION_MILLIS);
        for (QueryEntry entry : CatalogLookup.listCurrentQueries(readCatalog())) {
            if (entry.suspension() != null) {
                var _ = cluster.executeStatement("ALTER QUERY %s RESUME WITH ('max-state' = 'unlimited')"
                        .formatted(entry.query().name()));
            }
        }
        awaitSuccess(() -> client.advanceWatermark(60_000));
        return awaitVerification(() -> OutputVerifier.verifyRecords(
                        new SimulatedStore(cluster.getLog()),
                        readCatalog(),
                        Namespace.DEFAULT,
                        VerificationOptions.IN_MEMORY))
                .rowCount();
    }

    private List<Integer> listQueriesWithoutRoom() {
        return cluster.findLeader().stream()
                .flatMap(leader -> CatalogLookup.listCurrentQueries(leader.getCatalog()).stream())
                .filter(entry -> entry.insufficientThreadCount() > 0)
                .map(entry -> entry.query().id())
                .toList();
    }

    private void runFaults(int faultCount) {
        scheduleRandomly(faultCount, this::injectFault);
        if (blobs != null) {
            scheduleRandomly(random.nextInt(4), () -> injectBlobFault(blobs));
        }
        scheduleRandomly(
                random.nextInt(2),
                () -> cluster.getLog().throttleClients(random.nextInt(1, MAX_FAULT_MILLIS), MAX_FAULT_MILLIS));
        simulator.runFor(DURATION_MILLIS + MAX_FAULT_MILLIS);
        cluster.listNodes().forEach(cluster::restartNode);
    }

    private void inspectCatalog(Catalog catalog) {
        topicFaults.checkFailureCauses(catalog);
        standbyFaults.onCatalog(catalog);
        shardFaults.onCatalog(catalog);
        droppedQueries.onCatalog(catalog);
        catalog.streams()
                .forEach((table, stream) -> boundsByTable
                        .computeIfAbsent(table, _ -> new LinkedHashSet<>())
                        .addAll(stream.arrivalBounds()));
        catalog.streams()
                .forEach((table, stream) -> leadsByTable
                        .computeIfAbsent(table, _ -> new LinkedHashSet<>())
                        .addAll(stream.listClockLeads()));
        Arrays.stream(Feature.values())
                .filter(feature -> feature.occursIn(catalog, cluster))
                .forEach(feature -> reachedFeatures.put(feature, 1L));
    }

    private SimulatedFeed drawFeed() {
        return feeds.get(feeds.size() == 1 ? 0 : random.nextInt(feeds.size()));
    }

    private void scheduleRandomly(int count, Runnable action) {
        for (int index = 0; index < count; index++) {
            simulator.schedule(random.nextInt(DURATION_MILLIS), action);
        }
    }

    private void injectFault() {
        List<String> nodes = cluster.listNodes();
        String node = nodes.get(random.nextInt(nodes.size()));
        SimulatedProcess process = cluster.getProcess(node);
        SimulatedLog log = cluster.getLog();
        int durationMillis = random.nextInt(1, MAX_FAULT_MILLIS);
        switch (random.nextInt(18)) {
            case 0, 1 -> process.kill();
            case 2 -> cluster.stopNode(node);
            case 3 -> nodes.forEach(name -> cluster.getProcess(name).kill());
            case 4 -> process.pause(durationMillis);
            case 5 -> process.disconnectLog(durationMillis);
            case 6 -> cluster.getNetwork().cutLink(node, nodes.get(random.nextInt(nodes.size())), durationMillis);
            case 7 -> {
                // A zombie: the leader does not hear it and it does not see the catalog, but it can still write.
                nodes.stream()
                        .filter(name -> name.startsWith("coordinator"))
                        .forEach(name -> cluster.getNetwork().cutLink(node, name, durationMillis));
                process.delayRequests(
                        random.nextBoolean()
                                ? Namespace.DEFAULT.getCatalogPartition().topic()
                                : "bullpen.",
                        durationMillis);
            }
            case 8 -> log.setFailureProbability(0.02);
            case 9 -> {
                hasSlowMarkers = true;
                log.setMaxMarkerDelayMillis(3000);
            }
            case 10 -> drawFeed().pausePartition(durationMillis);
            case 11 -> drawFeed().addPartition();
            case 12 -> {
                // State becomes durable while the output below its cut is not.
                process.delayCommits("bullpen.output", durationMillis);
                simulator.schedule(durationMillis, process::kill);
            }
            case 13 -> {
                // The source is slow after a failure, so statements arrive during the replay.
                String topic = drawFeed().getTopic();
                nodes.forEach(name -> cluster.getProcess(name).delayRequests(topic, durationMillis));
                process.kill();
                simulator.schedule(random.nextInt(durationMillis), client::issueStatement);
            }
            case 14 -> {
                // All brokers crash.
                log.electLeaders(drawFeed().getTopic());
                log.splitNextTransaction();
            }
            case 15 -> {
                process.setClockErrorMillis(random.nextInt(-120_000, 5000));
                simulator.schedule(durationMillis, () -> process.setClockErrorMillis(0));
            }
            case 16 -> {
                // Statements arrive before the failure is detected, and between the two transactions of the recovery.
                process.kill();
                for (int count = 0; count < 3; count++) {
                    simulator.schedule(random.nextInt(1000), client::issueStatement);
                }
            }
            default -> cluster.startWorker("worker-added-" + nodes.size(), 1);
        }
        simulator.schedule(durationMillis, () -> {
            nodes.forEach(cluster::restartNode);
            log.setFailureProbability(0);
        });
    }

    private void isolateQuery() {
        cluster.findLeader()
                .map(leader -> List.copyOf(leader.getCatalog().queries().values()))
                .filter(entries -> !entries.isEmpty())
                .ifPresent(entries -> {
                    QueryEntry entry = entries.get(random.nextInt(entries.size()));
                    List<String> workerIds = List.copyOf(CatalogLookup.getDataflow(
                                    cluster.findLeader().orElseThrow().getCatalog(), entry)
                            .proposeGeneration()
                            .listWorkerIds());
                    if (!workerIds.isEmpty()) {
                        cluster.isolateQuery(
                                workerIds.get(random.nextInt(workerIds.size())),
                                entry.query().id());
                    }
                });
    }

    private void injectBlobFault(SimulatedBlobStore store) {
        int durationMillis = random.nextInt(1, MAX_FAULT_MILLIS);
        switch (random.nextInt(3)) {
            case 0 -> store.slowDown(random.nextInt(1, 3000), durationMillis);
            case 1 -> store.fillUp(durationMillis);
            default -> store.disconnect(durationMillis);
        }
    }

    private void checkStepCredits() {
        for (TaskStatus task : cluster.findLeader()
                .map(leader -> leader.getStatus().workers().stream()
                        .flatMap(worker -> worker.tasks().stream())
                        .toList())
                .orElse(List.of())) {
            long stepCount = task.metrics().getOrDefault(TaskMetric.MAX_PENDING_STEPS, 0L);
            if (stepCount > STEP_CREDITS) {
                throw new AssertionError("task %d had %d steps in progress".formatted(task.taskIndex(), stepCount));
            }
        }
    }

    private void awaitSuccess(Supplier<CompletableFuture<?>> request) {
        long deadlineMillis = simulator.getElapsedMillis() + RECOVERY_TIMEOUT_MILLIS;
        while (simulator.getElapsedMillis() < deadlineMillis) {
            Optional<SimulatedProcess> leader = cluster.findLeaderProcess();
            CompletableFuture<?> statement = request.get();
            // A killed leader never answers, but a real client would see its connection close.
            BooleanSupplier hasEnded =
                    () -> leader.filter(SimulatedProcess::isAlive).isEmpty()
                            || (statement.isDone() && !cluster.hasPendingStatements());
            if (simulator.runUntil(hasEnded, RECOVERY_TIMEOUT_MILLIS) && statement.state() == Future.State.SUCCESS) {
                return;
            }
            simulator.runFor(1000);
        }
        throw new AssertionError("the cluster accepts no statement after the faults have ended");
    }

    private VerificationReport awaitCompleteOutput() {
        VerificationReport report = awaitVerification(() -> droppedQueries.verifyOutput(
                new SimulatedStore(cluster.getLog(), /* includesExpired= */ true),
                restoreExpiredHistory(readCatalog()),
                client.getDropsByName()));
        checkRecordCounts();
        return report;
    }

    private VerificationReport awaitVerification(Supplier<VerificationReport> verifier) {
        for (int waitMillis = 1000; ; waitMillis *= 2) {
            // A worker that was still draining when the faults ended exits later.
            cluster.listNodes().forEach(cluster::restartNode);
            simulator.runFor(waitMillis);
            VerificationReport report = verifier.get();
            List<String> failures = StrictVerification.listFailures(report);
            if (failures.isEmpty()) {
                return report;
            }
            if (2 * waitMillis > RECOVERY_TIMEOUT_MILLIS) {
                throw new AssertionError(failures.getFirst());
            }
        }
    }

    private Catalog restoreExpiredHistory(Catalog catalog) {
        inspectCatalog(catalog);
        List<CatalogChange> changes = new ArrayList<>(expiredAdvances);
        boundsByTable.forEach((table, bounds) -> {
            List<OffsetRange> retained = cluster.getLog().listOffsets(table);
            // An extended bound replaces the earlier one with its first offset.
            List<ArrivalBound> expired = bounds.stream()
                    .filter(bound -> bound.offsets().start()
                            < retained.get(bound.partition()).start())
                    .toList();
            changes.add(new CatalogChange.AddArrivalBounds(table, expired));
        });
        leadsByTable.forEach((table, leads) -> {
            List<OffsetRange> retained = cluster.getLog().listOffsets(table);
            List<ClockLead> expired = leads.stream()
                    .filter(lead -> lead.offsets().end()
                            <= retained.get(lead.partition()).start())
                    .toList();
            changes.add(new CatalogChange.SetClockLeads(table, expired, Map.of()));
        });
        return catalog.apply(changes);
    }

    private void checkRecordCounts() {
        AuditSnapshot snapshot =
                simulator.awaitResult(AuditSnapshot.readSnapshot(connectLog(), Namespace.DEFAULT, readCatalog()));
        AuditReport report = new SimulatedStore(cluster.getLog()).runAudit(simulator, snapshot, AuditPeriod.UNBOUNDED);
        if (report.partitions().stream().anyMatch(audit -> !audit.problems().isEmpty())) {
            throw new AssertionError(report.formatText());
        }
    }

    private Catalog readCatalog() {
        return simulator.awaitResult(CatalogLog.readCatalog(connectLog(), Namespace.DEFAULT));
    }

    private LogService connectLog() {
        return cluster.getLog().connect(new SimulatedProcess(simulator));
    }
}
