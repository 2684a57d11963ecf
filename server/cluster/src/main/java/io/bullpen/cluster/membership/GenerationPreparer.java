package io.bullpen.cluster.membership;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.CatalogChange;
import io.bullpen.catalog.Checkpoint;
import io.bullpen.catalog.DataflowEntry;
import io.bullpen.catalog.Generation;
import io.bullpen.cluster.protocol.NodeMessage;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Does the part of a generation change that waits for the log. No other catalog transaction waits for it. */
interface GenerationPreparer {
    /**
     * Fences the last active generation of {@code dataflow}, whose successor is recorded, and reads what it committed.
     *
     * @param failures the reports whose causes may be single queries, which are then failed
     */
    CompletableFuture<Preparation> prepareGeneration(
            Catalog catalog, DataflowEntry dataflow, List<NodeMessage.GenerationFailure> failures);

    /** Is {@link #prepareGeneration} for the retired writers of a generation that keeps running, and for the topics that it omits. */
    CompletableFuture<Preparation> prepareIsolation(Catalog catalog, DataflowEntry dataflow);

    /** Reads what a running generation has committed of the queries that all of its tasks omit, and that {@code failures} name. */
    CompletableFuture<Preparation> prepareStops(
            Catalog catalog, DataflowEntry dataflow, List<NodeMessage.GenerationFailure> failures);

    /** Is {@link #prepareGeneration} for the owners that a pending promotion replaces. The other tasks keep committing. */
    CompletableFuture<Preparation> preparePromotion(Catalog catalog, DataflowEntry dataflow);

    /** Returns those topics of {@code dataflow}, of any kind, that lack running replicas. */
    CompletableFuture<List<String>> listUnwritableTopics(Catalog catalog, DataflowEntry dataflow);

    /** Reads the last checkpoint of the active generation of {@code dataflow}, from which a standby starts. */
    CompletableFuture<Checkpoint> readCheckpoint(DataflowEntry dataflow);

    /** Deletes what the preparations of a removed dataflow have created. */
    CompletableFuture<Void> deleteStorage(int dataflowId);

    /**
     * Where the next generation starts.
     *
     * @param error why the dataflow cannot run again, or null
     * @param queryChanges computes, from the latest catalog, the changes that take failed queries out of the plan
     */
    record Preparation(
            Generation.Recovery recovery,
            @Nullable String error,
            Function<Catalog, List<CatalogChange>> queryChanges) {}
}
