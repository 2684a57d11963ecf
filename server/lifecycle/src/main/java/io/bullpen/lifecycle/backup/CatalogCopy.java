package io.bullpen.lifecycle.backup;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.CatalogChange;
import io.bullpen.catalog.Checkpoint;
import io.bullpen.catalog.DataflowChange;
import io.bullpen.catalog.DataflowEntry;
import io.bullpen.catalog.Generation;
import io.bullpen.catalog.Merge;
import io.bullpen.catalog.OutputPositions;
import io.bullpen.catalog.QueryEntry;
import io.bullpen.catalog.RowCounts;
import io.bullpen.catalog.SavedState;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Consumer;

/** Replaces every checkpoint that a catalog needs by a copy. The copies are made one after another. */
final class CatalogCopy {
    private final BiFunction<Integer, Checkpoint, CompletableFuture<Checkpoint>> copier;
    private final List<CatalogChange> changes = new ArrayList<>();
    private final List<SavedState> savedStates = new ArrayList<>();
    private CompletableFuture<Void> copied = CompletableFuture.allOf();

    /** The catalog and the states of its suspended queries, which name the copies. */
    record Result(Catalog catalog, List<SavedState> savedStates) {}

    private CatalogCopy(BiFunction<Integer, Checkpoint, CompletableFuture<Checkpoint>> copier) {
        this.copier = copier;
    }

    /** Each dataflow of {@code catalog} starts from its generation's recovery. {@code copier} takes the owner's ID and a checkpoint. */
    static CompletableFuture<Result> copyCheckpoints(
            Catalog catalog,
            List<SavedState> savedStates,
            BiFunction<Integer, Checkpoint, CompletableFuture<Checkpoint>> copier) {
        CatalogCopy copy = new CatalogCopy(copier);
        savedStates.forEach(saved -> copy.copyState(saved, copy.savedStates::add));
        catalog.dataflows().values().forEach(dataflow -> copy.copyDataflow(catalog, dataflow));
        return copy.copied.thenApply(_ -> new Result(catalog.apply(copy.changes), copy.savedStates));
    }

    /** Returns {@code dataflow} with a generation that has no predecessor to fence, and whose output begins at {@code checkpoint}. */
    static DataflowEntry startAt(DataflowEntry dataflow, Checkpoint checkpoint) {
        Generation next = dataflow.proposeGeneration();
        return dataflow.withGeneration(new Generation(
                next.number(),
                /* active= */ false,
                List.of(),
                new Generation.Recovery(0, checkpoint, OutputPositions.NONE, Map.of(), Map.of(), RowCounts.ZERO)));
    }

    static Checkpoint getStart(DataflowEntry dataflow) {
        return dataflow.proposeGeneration().recovery().checkpoint();
    }

    private void copyDataflow(Catalog catalog, DataflowEntry dataflow) {
        copyCheckpoint(dataflow.id(), getStart(dataflow), copy -> changes.add(startAt(dataflow, copy)));
        for (Merge merge : dataflow.merges()) {
            if (merge.checkpoint() != null) {
                copyCheckpoint(
                        merge.sourceId(),
                        merge.checkpoint(),
                        copy -> changes.add(
                                new DataflowChange.AddMerge(new Merge(merge.sourceId(), merge.timeNanos(), copy))
                                        .forDataflow(dataflow.id())));
            }
        }
        for (QueryEntry entry : catalog.listQueries(dataflow.id())) {
            SavedState source = entry.transfer().source();
            if (source != null && getStart(dataflow).position().timeNanos() <= entry.getEntryNanos()) {
                copyState(
                        source,
                        copy -> changes.add(entry.withState(
                                entry.query(),
                                entry.transfer().withEntry(entry.transfer().entryNanos(), copy))));
            }
        }
    }

    private void copyState(SavedState saved, Consumer<SavedState> consumer) {
        copyCheckpoint(
                saved.queryId(),
                saved.checkpoint(),
                copy -> consumer.accept(new SavedState(saved.queryId(), copy, saved.readPositions())));
    }

    private void copyCheckpoint(int ownerId, Checkpoint checkpoint, Consumer<Checkpoint> consumer) {
        copied = copied.thenCompose(_ -> copier.apply(ownerId, checkpoint)).thenAccept(consumer);
    }
}
