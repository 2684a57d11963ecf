package io.bullpen.cluster.membership;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.Checkpoint;
import io.bullpen.catalog.DataflowChange;
import io.bullpen.catalog.DataflowEntry;
import io.bullpen.catalog.Generation;
import io.bullpen.catalog.Replication;
import io.bullpen.cluster.control.ClusterStatus;
import io.bullpen.data.Position;
import io.bullpen.dataflow.protocol.CopyStatus;
import io.bullpen.environment.Scope;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Completes the promotions of one generation. It is a takeover by single tasks, while the others keep their writers and their state.
 *
 * <ol>
 *   <li>{@link DataflowChange.ProposePromotion} stops the owners. The sequencer abandons the open checkpoint, and reports the last.
 *   <li>Their writers are fenced, and their positions are read.
 *   <li>{@link DataflowChange.CompletePromotion} records those, once the replicas have passed the last checkpoint.
 * </ol>
 */
final class Promotion {
    private static final Logger LOGGER = LoggerFactory.getLogger(Promotion.class);

    /** The time in which the sequencer must report the last checkpoint, and the replicas must pass it. */
    private static final int TIMEOUT_MILLIS = 1500;

    /** The positions cannot be read while another owner's transaction is open, as it is if a topic lacks replicas. A restart fences that one too. */
    private static final int PREPARATION_TIMEOUT_MILLIS = 5000;

    private final Scope term;
    private final Membership membership;
    private final GenerationPreparer preparer;
    private final Runnable preparationListener;
    private List<Replication.Replica> preparedReplicas = List.of();
    private GenerationPreparer.@Nullable Preparation preparation;
    private int preparationCount;
    private long deadlineMillis;

    /** {@code preparationListener} runs when {@link #pollChange} may have a result. */
    Promotion(Scope term, Membership membership, GenerationPreparer preparer, Runnable preparationListener) {
        this.term = term;
        this.membership = membership;
        this.preparer = preparer;
        this.preparationListener = preparationListener;
    }

    /** Returns the completion of the pending promotion in {@code active}, or a restart. */
    Optional<DataflowChange> pollChange(
            Catalog catalog, DataflowEntry dataflow, Generation active, ClusterStatus status) {
        List<Replication.Replica> replicas = active.replication().listPromoted();
        if (!replicas.equals(preparedReplicas)) {
            startPreparation(catalog, dataflow, replicas);
        }
        GenerationPreparer.Preparation prepared = preparation;
        if (prepared == null) {
            return restartIfLate();
        }
        if (prepared.error() != null || !prepared.queryChanges().apply(catalog).isEmpty()) {
            return Optional.of(new DataflowChange.ProposeGeneration());
        }
        Checkpoint checkpoint = prepared.recovery().checkpoint();
        Optional<Position> lastPosition = findLastCheckpoint(dataflow, active, checkpoint);
        if (lastPosition.isPresent() && lastPosition.get().isAbove(checkpoint.position())) {
            startPreparation(catalog, dataflow, replicas);
            return Optional.empty();
        }
        if (lastPosition.isPresent()
                && replicas.stream().allMatch(replica -> status.hasPassed(dataflow, replica.toStandby(), checkpoint))) {
            LOGGER.info("Completing the promotion of {} replicas of dataflow {}", replicas.size(), dataflow.id());
            return Optional.of(new DataflowChange.CompletePromotion(prepared.recovery()));
        }
        return restartIfLate();
    }

    private Optional<DataflowChange> restartIfLate() {
        return term.getElapsedMillis() < deadlineMillis
                ? Optional.empty()
                : Optional.of(new DataflowChange.ProposeGeneration());
    }

    /** A sequencer that is not fenced may have completed another checkpoint after the one that was {@code read}. */
    private Optional<Position> findLastCheckpoint(DataflowEntry dataflow, Generation active, Checkpoint read) {
        if (preparedReplicas.stream().anyMatch(replica -> replica.task() == 0)) {
            return Optional.of(read.position());
        }
        return membership
                .getCopyReports()
                .findCopyStatus(dataflow.id(), active.listOwners().getFirst())
                .map(CopyStatus::pause)
                .filter(pause ->
                        preparedReplicas.stream().anyMatch(replica -> replica.number() == pause.promotedNumber()))
                .map(CopyStatus.CheckpointPause::position);
    }

    private void startPreparation(Catalog catalog, DataflowEntry dataflow, List<Replication.Replica> replicas) {
        preparedReplicas = replicas;
        preparation = null;
        int number = ++preparationCount;
        deadlineMillis = term.getElapsedMillis() + PREPARATION_TIMEOUT_MILLIS;
        term.whenDone(preparer.preparePromotion(catalog, dataflow), result -> {
            if (number == preparationCount) {
                preparation = result;
                deadlineMillis = term.getElapsedMillis() + TIMEOUT_MILLIS;
                preparationListener.run();
            }
        });
    }
}
