package io.bullpen.cluster.control;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.CatalogChange;
import io.bullpen.catalog.DataflowEntry;
import io.bullpen.catalog.LeaderEntry;
import io.bullpen.catalog.QueryGroup;
import io.bullpen.cluster.protocol.NodeMessage;
import io.bullpen.cluster.protocol.WorkerActivity;
import io.bullpen.dataflow.graph.OperatorProfile;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * What statements need from a coordinator. Any thread may call it. Futures fail with a {@code QueryException} if this
 * coordinator does not lead.
 */
public interface ClusterControl {
    /** Returns the latest catalog. On the leader, it includes every acknowledged update. */
    Catalog getCatalog();

    /** Returns a catalog with every update that any leader acknowledged before the call, also if this one is deposed. */
    default CompletableFuture<Catalog> readLatestCatalog() {
        return CompletableFuture.completedFuture(getCatalog());
    }

    /** Returns true once {@link #getCatalog} includes every update that preceded the start of this process. */
    default boolean hasLoadedCatalog() {
        return true;
    }

    boolean isLeader();

    /** Returns the catalog's leader, unless that is this standby, or may be the leader of a cluster of which this one is a copy. */
    default Optional<LeaderEntry> findVerifiedLeader() {
        return Optional.ofNullable(getCatalog().leader());
    }

    /** Returns true if no worker runs what is recorded, so that a statement must not wait for any progress. */
    default boolean isDryRun() {
        return false;
    }

    /** Returns what the workers last reported. */
    ClusterStatus getStatus();

    /** Returns the time of the workers' median clock, or that of the standby coordinators until a worker has answered. */
    default OptionalLong findWorkerClockNanos() {
        return OptionalLong.empty();
    }

    /** Returns the later of {@code nowNanos} and {@link #findWorkerClockNanos}, so that one slow clock has no effect. */
    default long raiseToWorkerClock(long nowNanos) {
        return Math.max(nowNanos, findWorkerClockNanos().orElse(nowNanos));
    }

    StatisticsStore getStatistics();

    default RecentOffsets getRecentOffsets() {
        return new RecentOffsets();
    }

    /** Returns the counters of a query's operators by node ID, from each task of {@code dataflow} that answers in time. */
    CompletableFuture<List<Map<String, OperatorProfile>>> profileQuery(DataflowEntry dataflow, int queryId);

    /** Returns where the time of each worker that answers in time has gone. */
    default CompletableFuture<List<WorkerActivity>> readActivity(boolean includesSteps) {
        return CompletableFuture.completedFuture(List.of());
    }

    /** Returns the reply of some worker's {@code SourceScanner} to {@code request}, or nothing if that fails or times out. */
    default CompletableFuture<Optional<byte[]>> scanOnWorker(byte[] request) {
        return CompletableFuture.completedFuture(Optional.empty());
    }

    /** Records one transaction, and returns the catalog that includes it. Updates run one at a time. */
    CompletableFuture<Catalog> updateCatalog(Hold hold, Update update);

    /** Records the changes that {@code update} computes from the latest catalog. They must change no result. */
    default CompletableFuture<Catalog> recordChanges(Function<Catalog, List<CatalogChange>> update) {
        return updateCatalog(
                new Hold.Nothing(), (catalog, _) -> CompletableFuture.completedFuture(update.apply(catalog)));
    }

    /** Holds the selected dataflows, and records what {@code update} computes from the catalog and the earliest cut. */
    default CompletableFuture<Catalog> recordAtCut(
            Predicate<DataflowEntry> selector, BiFunction<Catalog, Long, List<CatalogChange>> update) {
        return updateCatalog(
                new Hold.Steps(selector),
                (catalog, cutNanos) -> CompletableFuture.completedFuture(update.apply(catalog, cutNanos)));
    }

    /** Keeps new dataflows of {@code group} from starting until {@code creation} completes, so that its queries can still join them. */
    void deferNewDataflows(QueryGroup group, CompletableFuture<?> creation);

    /**
     * Stops a dataflow, fences its writers, then removes it with its queries and checkpoints. Each writer ends at its
     * last commit. Does nothing unless the latest catalog satisfies {@code condition}.
     */
    CompletableFuture<Catalog> removeDataflow(int dataflowId, Predicate<Catalog> condition);

    /** What must not advance while an update is computed and recorded. */
    sealed interface Hold {
        /** For an update that changes no result. */
        record Nothing() implements Hold {}

        /** The selected dataflows start no step, so that the update can take effect at a cut. */
        record Steps(Predicate<DataflowEntry> selector) implements Hold {}

        /**
         * As {@link Steps} for every dataflow of {@code table}, and their readers consume no record.
         *
         * @param replyListener receives the reply of each task, also in attempts that time out
         */
        record Readers(String table, @Nullable Consumer<NodeMessage.HoldReply> replyListener) implements Hold {
            public Readers(String table) {
                this(table, null);
            }
        }
    }

    /** Computes a transaction on the coordinator's thread, so it must be short and must not block. */
    @FunctionalInterface
    interface Update {
        /**
         * Returns the changes, or fails to record none.
         *
         * @param earliestCutNanos a time above everything that the held dataflows have released or committed, or
         *     {@code Long.MIN_VALUE} if they have released nothing
         */
        CompletableFuture<List<CatalogChange>> computeChanges(Catalog catalog, long earliestCutNanos);
    }
}
