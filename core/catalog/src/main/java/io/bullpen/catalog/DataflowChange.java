package io.bullpen.catalog;

import io.bullpen.data.Stored;
import io.bullpen.environment.log.OffsetRange;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Changes one part of a {@link DataflowEntry}. The entry lists every task and every worker reads the catalog, so recording
 * the whole entry again would cost the square of the number of workers.
 */
public sealed interface DataflowChange {
    /** Returns the changed {@code dataflow}. {@code catalog} is the version before the change's transaction. */
    DataflowEntry applyTo(DataflowEntry dataflow, Catalog catalog);

    default CatalogChange forDataflow(int dataflowId) {
        return new CatalogChange.ChangeDataflow(dataflowId, this);
    }

    /** A transition between two {@link GenerationState}s. */
    @Stored("OfGeneration")
    sealed interface OfGeneration extends DataflowChange {
        @Override
        default DataflowEntry applyTo(DataflowEntry dataflow, Catalog catalog) {
            Generation current = dataflow.generation();
            return dataflow.withGeneration(
                    current == null && this instanceof ProposeGeneration
                            ? dataflow.proposeGeneration()
                            : Objects.requireNonNull(current).applyChange(this, catalog.listAssignedSlots()));
        }
    }

    /** Records the next generation number, which stops the tasks of the current generation and of its standbys. */
    @Stored("ProposeGeneration")
    record ProposeGeneration() implements OfGeneration {}

    /** Starts the proposed generation. {@code slots} are relative to {@link Catalog#listAssignedSlots}. */
    @Stored("ActivateGeneration")
    record ActivateGeneration(
            @Stored("slots") SlotChanges slots,
            @Stored("recovery") Generation.Recovery recovery,

            @Stored(value = "placement", defaultJson = ShardPlacement.CONSECUTIVE_JSON)
            ShardPlacement placement)
            implements OfGeneration {
        public ActivateGeneration(SlotChanges slots, Generation.Recovery recovery) {
            this(slots, recovery, ShardPlacement.CONSECUTIVE);
        }
    }

    /** Starts a standby of the active generation. {@code slots} are relative to {@link Catalog#listAssignedSlots}. */
    @Stored("AddStandby")
    record AddStandby(
            @Stored("slots") SlotChanges slots,
            @Stored("checkpoint") Checkpoint checkpoint) implements OfGeneration {}

    /** Stops a standby. It has written nothing, so it needs no fence. */
    @Stored("RemoveStandby")
    record RemoveStandby(@Stored("number") int number) implements OfGeneration {}

    /** Is {@link ProposeGeneration} for a standby, whose tasks keep running. */
    @Stored("ProposeTakeover")
    record ProposeTakeover(@Stored("number") int number) implements OfGeneration {}

    /** Lets the proposed standby write the output that {@code recovery} does not cover. */
    @Stored("CompleteTakeover")
    record CompleteTakeover(@Stored("recovery") Generation.Recovery recovery) implements OfGeneration {}

    /** Adds a replica of each of these tasks, which collects its input. */
    @Stored("AddReplicas")
    record AddReplicas(@Stored("slotsByTask") Map<Integer, Generation.TaskSlot> slotsByTask) implements OfGeneration {}

    /** Lets replicas restore the last {@code checkpoint}. They must have collected all input since then. */
    @Stored("StartReplicas")
    record StartReplicas(
            @Stored("numbers") List<Integer> numbers,
            @Stored("checkpoint") Checkpoint checkpoint) implements OfGeneration {}

    /** Stops replicas. They have committed nothing, so they need no fence. */
    @Stored("RemoveReplicas")
    record RemoveReplicas(@Stored("numbers") List<Integer> numbers) implements OfGeneration {}

    /** Stops the owners of the tasks of these replicas. No checkpoint completes until the promotion does. */
    @Stored("ProposePromotion")
    record ProposePromotion(@Stored("numbers") List<Integer> numbers) implements OfGeneration {}

    /** Lets the proposed replicas write what {@code recovery} does not cover. Its row counts are those of the fenced owners alone. */
    @Stored("CompletePromotion")
    record CompletePromotion(@Stored("recovery") Generation.Recovery recovery) implements OfGeneration {}

    /** Makes the running tasks continue with new writers, which omit the topics of {@code failures}. No checkpoint completes meanwhile. */
    @Stored("RetireWriters")
    record RetireWriters(@Stored("failures") List<WriteFailure> failures) implements OfGeneration {}

    /**
     * Notes that the retired writers are fenced. The same transaction fails the omitted and stopped queries at the last
     * {@code checkpoint}, from whose files the tasks then save their state.
     */
    @Stored("CompleteIsolation")
    record CompleteIsolation(@Stored("checkpoint") Checkpoint checkpoint) implements OfGeneration {}

    /** Sets {@link DataflowEntry#error}. */
    @Stored("SetError")
    record SetError(@Stored("error") String error) implements DataflowChange {
        @Override
        public DataflowEntry applyTo(DataflowEntry dataflow, Catalog catalog) {
            return dataflow.withError(error);
        }
    }

    /** Adds to {@link DataflowEntry#merges}. */
    @Stored("AddMerge")
    record AddMerge(@Stored("merge") Merge merge) implements DataflowChange {
        @Override
        public DataflowEntry applyTo(DataflowEntry dataflow, Catalog catalog) {
            return dataflow.withMerge(merge);
        }
    }

    /** Cancels a pending merge, or removes a complete one that no recovery needs. */
    @Stored("RemoveMerge")
    record RemoveMerge(@Stored("sourceId") int sourceId) implements DataflowChange {
        @Override
        public DataflowEntry applyTo(DataflowEntry dataflow, Catalog catalog) {
            return dataflow.withoutMerge(sourceId);
        }
    }

    /** Replaces the {@link DataflowEntry#sideOutputRanges} and {@link DataflowEntry#sharedPoints} of one stream. */
    @Stored("SetSideOutputs")
    record SetSideOutputs(
            @Stored("table") String table,
            @Stored("ranges") Map<Integer, List<OffsetRange>> ranges,
            @Stored("sharedPoints") List<SourcePoint> sharedPoints)
            implements DataflowChange {
        @Override
        public DataflowEntry applyTo(DataflowEntry dataflow, Catalog catalog) {
            return dataflow.withSideOutputs(table, ranges, sharedPoints);
        }
    }
}
