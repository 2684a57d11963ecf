package io.bullpen.cluster.source;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.DataflowEntry;
import io.bullpen.catalog.SideOutputOwnership;
import io.bullpen.catalog.SourceGap;
import io.bullpen.catalog.SourcePoint;
import io.bullpen.catalog.StreamEntry;
import io.bullpen.cluster.control.ClusterControl;
import io.bullpen.cluster.control.ClusterStatus;
import io.bullpen.cluster.protocol.NodeMessage;
import io.bullpen.dataflow.protocol.TaskMetric;
import io.bullpen.dataflow.protocol.TaskStatus;
import io.bullpen.environment.Scope;
import io.bullpen.environment.log.LogException;
import io.bullpen.environment.log.LogService;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Performs the releases and handovers of {@link SideOutputOwnership}, and removes the passes that have finished. */
public final class SideOutputMover {
    private static final Logger LOGGER = LoggerFactory.getLogger(SideOutputMover.class);
    private static final int POLL_MILLIS = 500;
    /** An owner may read an offset this much later than another dataflow. */
    private static final int MAX_LAG_MILLIS = 3000;

    private final ClusterControl control;
    private final LogService log;
    private final Scope term;
    private final WaitingBacklogs backlogs;
    private final Map<String, CompletableFuture<?>> updatesByTable = new HashMap<>();
    private final Deque<ClusterStatus> recentStatuses = new ArrayDeque<>();

    private interface PassPlanner {
        Optional<DataflowEntry> planPass(
                SideOutputOwnership ownership, DataflowEntry owner, List<SourcePoint> readPoints, int passId);
    }

    public SideOutputMover(ClusterControl control, LogService log, Scope term) {
        this.control = control;
        this.log = log;
        this.term = term;
        backlogs = new WaitingBacklogs(log, term, MAX_LAG_MILLIS);
    }

    public void start() {
        term.schedulePeriodically(POLL_MILLIS, () -> {
            recentStatuses.addLast(control.getStatus());
            ClusterStatus earlier = recentStatuses.size() > MAX_LAG_MILLIS / POLL_MILLIS
                    ? recentStatuses.removeFirst()
                    : new ClusterStatus(List.of());
            backlogs.listStalledStreams(control.getCatalog(), earlier, control.getStatus());
            updatesByTable.values().removeIf(CompletableFuture::isDone);
            for (String table : control.getCatalog().streams().keySet()) {
                updatesByTable.computeIfAbsent(table, _ -> updateStream(table, earlier));
            }
        });
    }

    private CompletableFuture<?> updateStream(String table, ClusterStatus earlier) {
        List<DataflowEntry> dataflows = control.getCatalog().listDataflows(table);
        if (isHandoverDue(control.getCatalog(), table, earlier)) {
            return handOver(table, earlier);
        }
        for (DataflowEntry dataflow : dataflows) {
            if (isFinishedPass(dataflow, table)) {
                return finishPass(dataflow, table);
            }
            // Under a quota, the readers of a pass would only put the owner further behind.
            if (isBehind(dataflow, table, earlier) && (dataflow.isStopped() || !log.isQuotaExceeded())) {
                return releaseOffsets(dataflow.id(), table, SideOutputOwnership::planPass);
            }
            if (ownsWaitingBacklog(dataflow, table, earlier) && !log.isQuotaExceeded()) {
                return releaseOffsets(dataflow.id(), table, SideOutputOwnership::planPassAhead);
            }
        }
        return CompletableFuture.allOf();
    }

    /** Removes {@code pass}, but first records the gap that its failure leaves, and a pass for its other offsets. */
    private CompletableFuture<Catalog> finishPass(DataflowEntry pass, String table) {
        SourceGap gap = SourceGap.ofSideOutputs(
                table, "side-output pass %d failed: %s".formatted(pass.id(), pass.error()), List.of());
        return pass.error() == null || control.getCatalog().gaps().contains(gap)
                ? control.removeDataflow(pass.id(), _ -> true)
                : log.listOffsets(control.getCatalog().getStream(table).table().topic())
                        .exceptionallyCompose(failure -> LogException.isDataMissing(failure)
                                ? CompletableFuture.completedFuture(List.of())
                                : CompletableFuture.failedFuture(failure))
                        .thenCompose(retained -> control.recordChanges(catalog -> {
                            DataflowEntry failed = catalog.dataflows().get(pass.id());
                            // Its committed offsets are known only after its writers have been fenced.
                            return failed == null || !failed.isStopped()
                                    ? List.of()
                                    : Stream.concat(
                                                    Stream.of(gap),
                                                    new SideOutputOwnership(catalog, table)
                                                            .listSuccession(failed, retained).stream())
                                            .toList();
                        }));
    }

    /** Returns true if {@code owner} has not read a shared offset that another dataflow had passed in the {@code earlier} status. */
    private boolean isBehind(DataflowEntry owner, String table, ClusterStatus earlier) {
        Catalog catalog = control.getCatalog();
        ClusterStatus status = control.getStatus();
        if (!owner.isStopped() && !(earlier.isRunning(owner) && status.isRunning(owner))) {
            return false;
        }
        SideOutputOwnership ownership = new SideOutputOwnership(catalog, table);
        return ownership
                .planPass(owner, toPoints(status.listPartitions(owner, table).stream()), catalog.nextId())
                .filter(pass -> streamReaders(catalog, table).anyMatch(reader -> {
                    // After a merge, a dataflow stands for a reader that started below its own start.
                    List<SourcePoint> starts = ownership.hasSharedPoints(owner)
                            ? List.of()
                            : reader.getInput(table).selectPoints(reader.startPoints());
                    return earlier.listPartitions(reader, table).stream()
                            .anyMatch(read -> pass.getOwnedOffsets(table, read.partition())
                                    .retainFrom(SourcePoint.selectPoint(starts, read.partition())
                                            .offset())
                                    .startsBelow(read.nextOffset()));
                }))
                .isPresent();
    }

    private boolean ownsWaitingBacklog(DataflowEntry owner, String table, ClusterStatus earlier) {
        Catalog catalog = control.getCatalog();
        ClusterStatus status = control.getStatus();
        Map<Integer, Long> ends = backlogs.findBacklogEnds(catalog, owner, table, earlier, status);
        return !ends.isEmpty()
                && new SideOutputOwnership(catalog, table)
                        .planPassAhead(owner, toPoints(status.listPartitions(owner, table).stream()), catalog.nextId())
                        .filter(pass -> ends.entrySet().stream()
                                .anyMatch(end -> pass.getOwnedOffsets(table, end.getKey())
                                        .startsBelow(end.getValue())))
                        .isPresent();
    }

    /** Returns the dataflows whose results can omit a record. */
    private static Stream<DataflowEntry> streamReaders(Catalog catalog, String table) {
        return catalog.listDataflows(table).stream()
                .filter(dataflow -> !dataflow.isSideOutputPass() && !catalog.onlyRebuilds(dataflow));
    }

    private static List<SourcePoint> toPoints(Stream<TaskStatus.PartitionStatus> reports) {
        return reports.map(read -> new SourcePoint(read.partition(), read.nextOffset(), read.watermarkNanos()))
                .toList();
    }

    private CompletableFuture<Catalog> releaseOffsets(int ownerId, String table, PassPlanner planner) {
        List<NodeMessage.HoldReply> replies = new ArrayList<>();
        return control.updateCatalog(new ClusterControl.Hold.Readers(table, replies::add), (catalog, _) -> {
            DataflowEntry owner = catalog.dataflows().get(ownerId);
            if (owner == null) {
                return CompletableFuture.completedFuture(List.of());
            }
            LOGGER.info("Dataflow {} is behind in {}, and releases its side outputs", ownerId, table);
            List<SourcePoint> readPoints = toPoints(replies.stream()
                    .filter(reply -> reply.catalogVersion() == catalog.version()
                            && reply.task().dataflowId() == ownerId
                            && catalog.isActive(ownerId, reply.task().generation()))
                    .flatMap(reply -> reply.partitions().stream())
                    .filter(read -> read.table().equals(table)));
            var ownership = new SideOutputOwnership(catalog, table);
            return CompletableFuture.completedFuture(planner.planPass(ownership, owner, readPoints, catalog.nextId())
                    .map(pass -> ownership.listRelease(owner, pass))
                    .orElse(List.of()));
        });
    }

    /** A pass keeps the future offsets for as long as the stream has other dataflows, none of which can take them without a wait. */
    private boolean isHandoverDue(Catalog catalog, String table, ClusterStatus earlier) {
        List<DataflowEntry> dataflows = catalog.listDataflows(table);
        return dataflows.stream()
                .filter(owner -> !owner.primary() && owner.ownsFutureOffsets(table))
                .anyMatch(owner -> findSuccessor(catalog, table, earlier)
                        .map(successor -> owner.isSideOutputPass()
                                ? backlogs.findBacklogEnds(catalog, successor, table, earlier, control.getStatus())
                                        .isEmpty()
                                : successor.primary())
                        .orElseGet(() -> dataflows.stream().allMatch(DataflowEntry::isSideOutputPass)));
    }

    /** Returns the most advanced dataflow. A catch-up dataflow counts with its {@code earlier} offsets, and loses a tie. */
    private Optional<DataflowEntry> findSuccessor(Catalog catalog, String table, ClusterStatus earlier) {
        ToLongFunction<DataflowEntry> sumOffsets = dataflow -> {
            ClusterStatus status = !dataflow.primary() && earlier.isRunning(dataflow) ? earlier : control.getStatus();
            return status.listPartitions(dataflow, table).stream()
                    .mapToLong(TaskStatus.PartitionStatus::nextOffset)
                    .sum();
        };
        return streamReaders(catalog, table)
                .filter(dataflow -> dataflow.error() == null)
                .max(Comparator.comparingLong(sumOffsets).thenComparing(DataflowEntry::primary));
    }

    private CompletableFuture<Catalog> handOver(String table, ClusterStatus earlier) {
        StreamEntry stream = control.getCatalog().getStream(table);
        ClusterControl.Update update = (catalog, _) -> log.listOffsets(
                        stream.table().topic())
                .thenApply(stored -> isHandoverDue(catalog, table, earlier)
                        ? new SideOutputOwnership(catalog, table)
                                .listHandover(
                                        findSuccessor(catalog, table, earlier).orElse(null), stored)
                        : List.of());
        // Without this check, a deleted topic would cost a hold and a transaction in every poll.
        return log.describeTopic(stream.table().topic())
                .thenCompose(topic -> topic.filter(found -> found.id().equals(stream.topicId()))
                                .isPresent()
                        ? control.updateCatalog(new ClusterControl.Hold.Readers(table), update)
                        : CompletableFuture.completedFuture(control.getCatalog()));
    }

    /** A pass takes no checkpoints, but each report has the offsets and the uncommitted bytes of one moment. */
    private boolean isFinishedPass(DataflowEntry dataflow, String table) {
        if (!dataflow.isSideOutputPass() || dataflow.ownsFutureOffsets(table)) {
            return false;
        }
        ClusterStatus status = control.getStatus();
        Predicate<TaskStatus> isFinished = task -> task.metrics().getOrDefault(TaskMetric.UNCOMMITTED_BYTES, 0L) == 0
                && task.partitions().stream()
                        .allMatch(read -> read.nextOffset()
                                >= dataflow.getOwnedOffsets(table, read.partition())
                                        .getEnd());
        return dataflow.error() != null
                || (status.isRunning(dataflow)
                        && status.listTasks(dataflow).stream().allMatch(isFinished));
    }
}
