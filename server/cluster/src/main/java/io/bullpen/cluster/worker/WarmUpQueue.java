package io.bullpen.cluster.worker;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.DataflowEntry;
import io.bullpen.catalog.Generation;
import io.bullpen.catalog.TaskCopy;
import io.bullpen.cluster.protocol.NodeMessage;
import io.bullpen.dataflow.host.TaskHost;
import io.bullpen.dataflow.memory.PageStore;
import io.bullpen.dataflow.protocol.TaskGrid;
import io.bullpen.dataflow.protocol.TaskId;
import io.bullpen.dataflow.protocol.TaskMetric;
import io.bullpen.dataflow.protocol.TaskStatus;
import io.bullpen.dataflow.warmup.PlanWarmer;
import io.bullpen.environment.Scheduler;
import io.bullpen.environment.Scope;
import io.bullpen.environment.WorkQueue;
import io.bullpen.state.MemoryAccount;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Warms the plan of each primary dataflow once, and again whenever its queries have doubled. Real records warm a plan
 * better and need the CPU, so it stops when this worker's tasks have enough of them.
 */
final class WarmUpQueue {
    private static final Logger LOGGER = LoggerFactory.getLogger(WarmUpQueue.class);
    /** Lets new tasks report a backlog first. */
    private static final int START_DELAY_MILLIS = 1500;

    private static final long SUFFICIENT_RECORD_COUNT = 200_000;

    /** The commits of fewer queries are too small to be delayed by cold brokers. */
    private static final int MIN_LOG_QUERY_COUNT = 32;

    private final NodeMessage.WorkerIdentity identity;
    private final LinkWarmer links;
    private final Scheduler control;
    private final Scheduler thread;
    private final long limitMillis;
    private final TaskHost host;
    private final Supplier<List<TaskStatus>> tasks;
    private final Map<Integer, Integer> queryCountsByDataflow = new HashMap<>();
    private final AtomicInteger pendingCount = new AtomicInteger();
    private boolean awaitsGeneration;
    private boolean hasWarmedLog;
    private volatile @Nullable Catalog latestCatalog;

    /** {@code control} calls the methods, and {@code thread} runs the plans. Any thread may call {@code tasks}. */
    WarmUpQueue(
            NodeMessage.WorkerIdentity identity,
            Scheduler control,
            Scheduler thread,
            long limitMillis,
            TaskHost host,
            LinkWarmer links,
            Supplier<List<TaskStatus>> tasks) {
        this.identity = identity;
        this.links = links;
        this.control = control;
        this.thread = thread;
        this.limitMillis = limitMillis;
        this.host = host;
        this.tasks = tasks;
    }

    void onCatalog(Catalog catalog) {
        latestCatalog = catalog;
        queryCountsByDataflow.keySet().retainAll(catalog.dataflows().keySet());
        awaitsGeneration = false;
        for (DataflowEntry dataflow : catalog.dataflows().values()) {
            int queryCount = catalog.listQueries(dataflow.id()).size();
            if (limitMillis <= 0
                    || !dataflow.primary()
                    || queryCount < Math.max(1, 2 * queryCountsByDataflow.getOrDefault(dataflow.id(), 0))) {
                continue;
            }
            if (dataflow.generation() == null
                    || (!dataflow.generation().active() && dataflow.generation().number() == 1)) {
                // More of its queries are being created.
                awaitsGeneration = true;
            } else {
                queryCountsByDataflow.put(dataflow.id(), queryCount);
                pendingCount.incrementAndGet();
                long durationMillis = computeDurationMillis(queryCount);
                thread.schedule(START_DELAY_MILLIS, () -> warmPlan(catalog, dataflow, durationMillis));
            }
        }
        for (DataflowEntry dataflow : catalog.dataflows().values()) {
            if (queryCountsByDataflow.getOrDefault(dataflow.id(), 0) >= MIN_LOG_QUERY_COUNT && !hasWarmedLog) {
                scheduleLogWarmUp(dataflow);
            }
        }
    }

    boolean isWarming() {
        return awaitsGeneration || pendingCount.get() > 0;
    }

    /**
     * Plans share most of their code, so the time of one falls with the square of its share of the warmed queries. Any number of
     * equal plans then take at most 1.65 times as long as the first.
     */
    private long computeDurationMillis(int queryCount) {
        double share = (double) queryCount
                / queryCountsByDataflow.values().stream()
                        .mapToInt(Integer::intValue)
                        .sum();
        return (long) (limitMillis * share * share);
    }

    private void warmPlan(Catalog catalog, DataflowEntry dataflow, long durationMillis) {
        long startMillis = thread.getElapsedMillis();
        try (PageStore pages = host.openPageStore()) {
            MemoryAccount.Reservation memory = pages.getReservation();
            BooleanSupplier isUseful = () -> thread.getElapsedMillis() - startMillis < durationMillis
                    && countRecords(dataflow) < SUFFICIENT_RECORD_COUNT
                    && memory.getFreeBytes() > memory.getLimitBytes() / 2;
            if (isUseful.getAsBoolean()) {
                long rowCount = new PlanWarmer(
                                host.getPlanCache(),
                                catalog,
                                dataflow,
                                host.getLog().createLoopback(),
                                host.getSettings(),
                                pages)
                        .runSteps(thread, () -> {
                            links.sendBundles(listNeighborAddresses(dataflow.id()));
                            return isUseful.getAsBoolean();
                        });
                LOGGER.info(
                        "Warmed dataflow {} with {} result rows in {} ms",
                        dataflow.id(),
                        rowCount,
                        thread.getElapsedMillis() - startMillis);
            }
        } catch (RuntimeException | OutOfMemoryError failure) {
            LOGGER.warn("Stopped warming dataflow {}", dataflow.id(), failure);
        }
        pendingCount.decrementAndGet();
    }

    /** Returns the workers with which the local tasks of a dataflow exchange rows, or this worker if there are none. */
    private List<String> listNeighborAddresses(int dataflowId) {
        List<String> addresses = new ArrayList<>();
        DataflowEntry dataflow =
                Objects.requireNonNull(latestCatalog).dataflows().get(dataflowId);
        for (Generation generation : dataflow == null ? List.<Generation>of() : dataflow.listRunningGenerations()) {
            TaskGrid grid =
                    TaskGrid.of(generation.tasks().size(), host.getSettings().maxSingleRowTasks());
            List<TaskCopy> copies = generation.listTaskCopies();
            copies.stream()
                    .filter(this::isLocal)
                    .flatMap(own -> copies.stream()
                            .filter(other -> !isLocal(other) && grid.areNeighbors(own.task(), other.task())))
                    .forEach(neighbor -> addresses.add(neighbor.slot().address()));
        }
        return addresses.isEmpty() ? List.of(identity.address()) : addresses;
    }

    private boolean isLocal(TaskCopy copy) {
        return copy.slot().workerId().equals(identity.id());
    }

    /** Does nothing unless this worker has a task of {@code dataflow}. */
    private void scheduleLogWarmUp(DataflowEntry dataflow) {
        List<TaskCopy> copies = dataflow.listRunningGenerations().stream()
                .flatMap(generation -> generation.listTaskCopies().stream())
                .toList();
        copies.stream().filter(this::isLocal).findFirst().ifPresent(own -> {
            hasWarmedLog = true;
            pendingCount.incrementAndGet();
            WorkQueue queue = host.getWorkQueue(TaskId.of(dataflow.id(), own));
            control.schedule(START_DELAY_MILLIS, () -> warmLog(dataflow, queue, copies.indexOf(own), copies.size()));
        });
    }

    /** Runs beside the plan's warm-up. */
    private void warmLog(DataflowEntry dataflow, WorkQueue queue, int workerIndex, int workerCount) {
        long startMillis = thread.getElapsedMillis();
        BooleanSupplier isUseful = () -> thread.getElapsedMillis() - startMillis < limitMillis / 3
                && (countRecords(dataflow) < SUFFICIENT_RECORD_COUNT || hasOnlyReplicas(dataflow));
        if (!isUseful.getAsBoolean()) {
            pendingCount.decrementAndGet();
            return;
        }
        var _ = new LogWarmer(host.getLog(), host.getNamespace(), queue, workerIndex, workerCount, isUseful)
                .warmLog()
                .whenComplete((commitCount, failure) -> {
                    if (failure == null) {
                        LOGGER.info(
                                "Warmed Kafka with {} transactions in {} ms",
                                commitCount,
                                thread.getElapsedMillis() - startMillis);
                    } else {
                        LOGGER.info(
                                "Stopped warming Kafka: {}",
                                Scope.unwrapFailure(failure).getMessage());
                    }
                    pendingCount.decrementAndGet();
                });
    }

    /** A replica commits nothing before its promotion, so real records do not warm that path. */
    private boolean hasOnlyReplicas(DataflowEntry dataflow) {
        return dataflow.listRunningGenerations().stream()
                        .anyMatch(generation ->
                                !generation.replication().replicas().isEmpty())
                && tasks.get().stream().allMatch(task -> task.standby() != null);
    }

    /** Counts the records that the local tasks of {@code dataflow} have accepted or have yet to read. */
    private long countRecords(DataflowEntry dataflow) {
        return tasks.get().stream()
                .filter(task -> task.dataflowId() == dataflow.id())
                .mapToLong(task ->
                        task.metrics().getOrDefault(TaskMetric.ACCEPTED_RECORDS, 0L) + task.countUnreadRecords())
                .sum();
    }
}
