package io.bullpen.dataflow.step;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.DataflowEntry;
import io.bullpen.catalog.Generation;
import io.bullpen.catalog.Replication;
import io.bullpen.catalog.TaskCopy;
import io.bullpen.data.Position;
import io.bullpen.dataflow.checkpoint.CheckpointTimer;
import io.bullpen.dataflow.host.TaskHost;
import io.bullpen.dataflow.host.TaskLinks;
import io.bullpen.dataflow.protocol.TaskAssignment;
import io.bullpen.dataflow.protocol.TaskId;
import io.bullpen.dataflow.protocol.TaskMessage;
import io.bullpen.environment.Scope;
import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeSet;
import java.util.stream.Stream;

/** Runs beside the sequencer, and sends its steps to the sequencers of the standbys, and its committed position to the replicas. It never waits for them. */
final class StepPublisher {
    private static final int INTERVAL_MILLIS = 200;

    private final TaskAssignment task;
    private final TaskHost host;
    private final CheckpointTimer checkpoints;
    private final NavigableSet<Position> stepEnds = new TreeSet<>();
    private List<TaskCopy> receivers = List.of();
    private Position committed = Position.BEGINNING;
    private long catalogVersion;

    StepPublisher(TaskAssignment task, TaskHost host, CheckpointTimer checkpoints) {
        this.task = task;
        this.host = host;
        this.checkpoints = checkpoints;
    }

    void start(Scope scope) {
        scope.schedulePeriodically(INTERVAL_MILLIS, this::publishSteps);
    }

    void onCatalog(Catalog catalog) {
        DataflowEntry dataflow =
                Objects.requireNonNull(catalog.dataflows().get(task.id().dataflowId()));
        Generation generation = Objects.requireNonNull(dataflow.generation());
        receivers = catalog.isActive(dataflow.id(), task.id().generation())
                ? Stream.concat(
                                generation.standbys().stream()
                                        .map(standby -> standby.listOwners().get(TaskLinks.SEQUENCER_TASK)),
                                generation.replication().replicas().stream().map(Replication.Replica::toCopy))
                        .toList()
                : List.of();
    }

    void onStepStart(TaskMessage.StepStart start) {
        stepEnds.add(start.end());
        catalogVersion = start.catalogVersion();
        publishSteps();
    }

    /** Takes the combined progress of all tasks. */
    void onProgress(TaskMessage.Progress combined) {
        // A new dataflow is at its start time before it has read the side outputs below that time.
        if (combined.committed().isAbove(task.getCheckpoint().position())) {
            committed = combined.committed();
            stepEnds.headSet(committed, true).clear();
        }
    }

    private void publishSteps() {
        for (TaskCopy receiver : receivers) {
            host.sendMessage(
                    receiver.slot(),
                    TaskId.of(task.id().dataflowId(), receiver),
                    task.id(),
                    new TaskMessage.ActiveSteps(
                            catalogVersion, committed, checkpoints.getCompletePosition(), List.copyOf(stepEnds)));
        }
    }
}
