package io.bullpen.cluster.worker;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.DataflowEntry;
import io.bullpen.catalog.Generation;
import io.bullpen.dataflow.host.TaskHost;
import io.bullpen.dataflow.memory.PageStore;
import io.bullpen.dataflow.protocol.TaskId;
import io.bullpen.dataflow.protocol.TaskMetric;
import io.bullpen.dataflow.protocol.TaskStatus;
import io.bullpen.dataflow.warmup.PlanWarmer;
import io.bullpen.environment.Scheduler;
import io.bullpen.environment.Scope;
import io.bullpen.state.MemoryAccount;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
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

    private final String workerId;
    private final Scheduler thread;
    private final long limitMillis;
    private final TaskHost host;
    private final Supplier<List<TaskStatus>> tasks;
    private final Map<Integer, Integer> queryCountsByDataflow = new HashMap<>();
    private final AtomicInteger pendingCount = new AtomicInteger();
    private boolean awaitsGeneration;
    private boolean hasWarmedLog;

    /** Any thread may call {@code tasks}. */
    WarmUpQueue(String workerId, Scheduler thread, long limitMillis, TaskHost host, Supplier<List<TaskStatus>> tasks) {
        this.workerId = workerId;
        this.thread = thread;
        this.limitMillis = limitMillis;
        this.host = host;
        this.tasks = tasks;
    }

    void onCatalog(Catalog catalog) {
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
                List<Generation.TaskSlot> slots = dataflow.generation().tasks();
                if (!hasWarmedLog
                        && queryCount >= MIN_LOG_QUERY_COUNT
                        && !slots.isEmpty()
                        && slots.getFirst().workerId().equals(workerId)) {
                    hasWarmedLog = true;
                    pendingCount.incrementAndGet();
                    warmLog(dataflow);
                }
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
                        .runSteps(thread, isUseful);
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

    /** One worker does this for the brokers, beside its plan. */
    private void warmLog(DataflowEntry dataflow) {
        long startMillis = thread.getElapsedMillis();
        BooleanSupplier isUseful = () -> thread.getElapsedMillis() - startMillis < limitMillis / 2
                && countRecords(dataflow) < SUFFICIENT_RECORD_COUNT;
        TaskId task = new TaskId(
                dataflow.id(), Objects.requireNonNull(dataflow.generation()).number(), 0);
        var _ = new LogWarmer(host.getLog(), host.getNamespace(), host.getWorkQueue(task), isUseful)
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

    /** Counts the records that the local tasks of {@code dataflow} have accepted or have yet to read. */
    private long countRecords(DataflowEntry dataflow) {
        return tasks.get().stream()
                .filter(task -> task.dataflowId() == dataflow.id())
                .mapToLong(task ->
                        task.metrics().getOrDefault(TaskMetric.ACCEPTED_RECORDS, 0L) + task.countUnreadRecords())
                .sum();
    }
}
