package io.bullpen.cluster.coordinator;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.DataflowEntry;
import io.bullpen.catalog.Generation;
import io.bullpen.catalog.GenerationState;
import io.bullpen.catalog.TaskCopy;
import io.bullpen.cluster.control.ClusterControl;
import io.bullpen.cluster.protocol.NodeMessage;
import io.bullpen.dataflow.protocol.TaskId;
import io.bullpen.environment.Scheduler;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Holds dataflows at one catalog version. The next catalog transaction ends the hold, whoever writes it, so there is
 * no message that withdraws one, and a fenced leader's hold has no effect.
 */
final class HoldProtocol {
    private static final int RESEND_MILLIS = 100;
    private static final int MAX_SEND_COUNT = 10;
    private static final int MAX_LAGGING_SEND_COUNT = 50;

    private final String replyAddress;
    private final BiConsumer<String, NodeMessage> sender;
    private final LongPredicate hasWorkerBehind;
    private final long catalogVersion;
    private final boolean includeReaders;
    private final @Nullable Consumer<NodeMessage.HoldReply> replyListener;
    private final Map<TaskId, String> awaitedAddresses = new LinkedHashMap<>();
    private final CompletableFuture<OptionalLong> result = new CompletableFuture<>();
    /** The dataflows that have had further copies, with the time that their steps have reached. */
    private final Map<Integer, Long> stepNanosByDataflow = new HashMap<>();

    private final Map<ReadPartition, Long> watermarksByPartition = new HashMap<>();
    private long earliestCutNanos;

    private record ReadPartition(int dataflowId, String table, int partition) {}

    /**
     * Requires {@link #canHold}.
     *
     * @param sender takes the address of a worker and a message
     * @param hasWorkerBehind tells whether a worker has yet to see a catalog version
     */
    HoldProtocol(
            Catalog catalog,
            ClusterControl.Hold hold,
            String replyAddress,
            BiConsumer<String, NodeMessage> sender,
            LongPredicate hasWorkerBehind) {
        this.replyAddress = replyAddress;
        this.sender = sender;
        this.hasWorkerBehind = hasWorkerBehind;
        catalogVersion = catalog.version();
        includeReaders = hold instanceof ClusterControl.Hold.Readers;
        replyListener = hold instanceof ClusterControl.Hold.Readers readers ? readers.replyListener() : null;
        earliestCutNanos = listDataflows(catalog, hold).stream()
                .flatMap(dataflow -> catalog.listQueries(dataflow.id()).stream())
                .mapToLong(entry -> catalog.findEarliestSharingNanos(entry.topic()))
                .reduce(Long.MIN_VALUE, Math::max);
        listGenerations(catalog, hold).forEach((dataflowId, generation) -> {
            // During a replay the sequencer is behind output that is already committed.
            DataflowEntry dataflow = Objects.requireNonNull(catalog.dataflows().get(dataflowId));
            earliestCutNanos = Math.max(earliestCutNanos, dataflow.computeEarliestCutNanos());
            if (dataflow.primary() && generation.lastNumber() > generation.number()) {
                stepNanosByDataflow.put(dataflowId, Long.MIN_VALUE);
            }
            // A standby's steps follow those of the active generation, but its readers do not.
            Stream<TaskCopy> held = includeReaders
                    ? generation.listRunningGenerations().stream().flatMap(copy -> copy.listTaskCopies().stream())
                    : generation.listOwners().stream().limit(1);
            held.forEach(copy -> awaitedAddresses.put(
                    TaskId.of(dataflowId, copy), copy.slot().address()));
        });
    }

    /** Returns false while a selected dataflow is between generations or promotes a replica, when its committed positions are unknown. */
    static boolean canHold(Catalog catalog, ClusterControl.Hold hold) {
        return listGenerations(catalog, hold).values().stream()
                .allMatch(generation ->
                        generation.active() && !(generation.getState() instanceof GenerationState.Promoting));
    }

    /**
     * Returns the earliest time for a cut, or nothing if a task does not answer in time or a reader must catch up. The timeout is longer while a
     * worker has yet to see this version, because a retry would make it wait for the next one.
     */
    CompletableFuture<OptionalLong> requestHold(Scheduler scheduler) {
        sendRequests(scheduler, 1);
        return result;
    }

    void onReply(NodeMessage.HoldReply reply) {
        if (reply.catalogVersion() == catalogVersion && awaitedAddresses.remove(reply.task()) != null) {
            earliestCutNanos = Math.max(earliestCutNanos, reply.earliestCutNanos());
            int dataflowId = reply.task().dataflowId();
            stepNanosByDataflow.computeIfPresent(dataflowId, (_, nanos) -> Math.max(nanos, reply.earliestCutNanos()));
            reply.partitions()
                    .forEach(reader -> watermarksByPartition.merge(
                            new ReadPartition(dataflowId, reader.table(), reader.partition()),
                            reader.watermarkNanos(),
                            Math::max));
            if (replyListener != null) {
                replyListener.accept(reply);
            }
            completeIfHeld();
        }
    }

    private void sendRequests(Scheduler scheduler, int sendCount) {
        completeIfHeld();
        if (sendCount > (hasWorkerBehind.test(catalogVersion) ? MAX_LAGGING_SEND_COUNT : MAX_SEND_COUNT)) {
            result.complete(OptionalLong.empty());
        }
        if (result.isDone()) {
            return;
        }

        awaitedAddresses.forEach((task, address) -> sender.accept(
                address, new NodeMessage.HoldRequest(task, catalogVersion, includeReaders, replyAddress)));
        scheduler.schedule(RESEND_MILLIS, () -> sendRequests(scheduler, sendCount + 1));
    }

    private void completeIfHeld() {
        if (awaitedAddresses.isEmpty()) {
            result.complete(hasTrailingPartition() ? OptionalLong.empty() : OptionalLong.of(earliestCutNanos));
        }
    }

    /** Steps can depend on records that only a copy has read which has left since. Nothing may be decided about those until another has. */
    private boolean hasTrailingPartition() {
        return watermarksByPartition.entrySet().stream()
                .anyMatch(read -> read.getValue()
                        < stepNanosByDataflow.getOrDefault(read.getKey().dataflowId(), Long.MIN_VALUE));
    }

    private static SortedMap<Integer, Generation> listGenerations(Catalog catalog, ClusterControl.Hold hold) {
        SortedMap<Integer, Generation> generations = new TreeMap<>();
        for (DataflowEntry dataflow : listDataflows(catalog, hold)) {
            if (dataflow.generation() != null) {
                generations.put(dataflow.id(), dataflow.generation());
            }
        }
        return generations;
    }

    private static List<DataflowEntry> listDataflows(Catalog catalog, ClusterControl.Hold hold) {
        return catalog.dataflows().values().stream()
                .filter(dataflow -> switch (hold) {
                    case ClusterControl.Hold.Nothing _ -> false;
                    case ClusterControl.Hold.Steps steps -> steps.selector().test(dataflow);
                    case ClusterControl.Hold.Readers readers -> dataflow.readsStream(readers.table());
                })
                .toList();
    }
}
