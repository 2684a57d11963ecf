package io.bullpen.dataflow.step;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.Generation;
import io.bullpen.catalog.Replication;
import io.bullpen.data.Position;
import io.bullpen.dataflow.checkpoint.CheckpointTimer;
import io.bullpen.dataflow.host.TaskHost;
import io.bullpen.dataflow.host.TaskLinks;
import io.bullpen.dataflow.protocol.CopyStatus;
import io.bullpen.dataflow.protocol.TaskAssignment;
import io.bullpen.dataflow.protocol.TaskId;
import io.bullpen.dataflow.protocol.TaskMessage;
import io.bullpen.environment.Scope;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Runs the {@link Sequencer} in the owner of task 0, and passes its steps to the copies of all tasks. In a replica of task 0 it does nothing
 * until the promotion is complete and all owners have reported their steps. It runs on the task's protocol thread.
 */
public final class SequencerHost {
    private final TaskAssignment task;
    private final TaskLinks links;
    private final StepFeed feed;
    private final Scope scope;
    private final CheckpointTimer timer;
    private final StepPublisher publisher;
    private final Function<Consumer<TaskMessage.StepStart>, Sequencer> sequencerFactory;

    /** The copies that get each step from this task. */
    private final Set<TaskId> followers = new LinkedHashSet<>();

    private Catalog catalog = Catalog.EMPTY;
    private @Nullable Sequencer sequencer;
    private TaskMessage.@Nullable Progress progress;
    private boolean pausedAtCuts;

    /** The number of a replica whose promotion is pending, or 0. */
    private volatile int promotedNumber;

    /** {@code sequencerFactory} takes the receiver of the announcements. */
    public SequencerHost(
            TaskAssignment task,
            TaskHost host,
            TaskInbox inbox,
            Scope scope,
            CheckpointTimer timer,
            Function<Consumer<TaskMessage.StepStart>, Sequencer> sequencerFactory) {
        this.task = task;
        this.scope = scope;
        this.timer = timer;
        this.sequencerFactory = sequencerFactory;
        links = inbox.getLinks();
        feed = inbox.getFeed();
        publisher = new StepPublisher(task, host, timer);
        if (task.id().index() == TaskLinks.SEQUENCER_TASK && !links.startedAsReplica()) {
            links.listChildren().forEach(child -> followers.add(links.getOwner(child)));
            startSequencer();
        }
    }

    /** Returns the sequencer, if it runs in this task. */
    public Optional<Sequencer> findSequencer() {
        return Optional.ofNullable(sequencer);
    }

    /** Returns true if this task is about to run the sequencer, and does not know the last step yet. */
    public boolean isStarting() {
        return sequencer == null && links.isSequencerTask();
    }

    /** Returns {@link CopyStatus#pause}. Any thread may call it. */
    public CopyStatus.@Nullable CheckpointPause findPause() {
        int number = promotedNumber;
        return number == 0 || timer.isCommitting()
                ? null
                : new CopyStatus.CheckpointPause(number, timer.getCompletePosition());
    }

    /** The timer must be suspended during a promotion. */
    public void onCatalog(Catalog newCatalog) {
        catalog = newCatalog;
        if (sequencer == null) {
            onReports();
            return;
        }
        if (catalog.isActive(task.id().dataflowId(), task.id().generation())) {
            List<Replication.Replica> promoted = getGeneration().replication().listPromoted();

            if (!promoted.isEmpty()) {
                timer.abandonCheckpoint();
            }
            sequencer.setJoining(getGeneration().replication().replicas().stream()
                    .anyMatch(replica -> replica.checkpoint() == null));
            promotedNumber = promoted.isEmpty() ? 0 : promoted.getFirst().number();
        }
        followers.removeIf(copy -> !links.listCopies(copy.index()).contains(copy));
        publisher.onCatalog(catalog);
        sequencer.onCatalog(catalog);
        admitCopies(sequencer);
    }

    /** Is {@link Sequencer#setPausedAtCuts}, also for a sequencer that starts later. */
    public void setPausedAtCuts(boolean paused) {
        pausedAtCuts = paused;
        findSequencer().ifPresent(running -> running.setPausedAtCuts(paused));
    }

    /** Follows a change of the {@link StepFeed}. */
    public void onReports() {
        if (sequencer != null) {
            admitCopies(sequencer);
        } else if (isStarting()
                && catalog.isActive(task.id().dataflowId(), task.id().generation())
                && feed.tryAdoptSteps()) {
            Sequencer successor = startSequencer();
            successor.takeOver(getGeneration().recovery());
            successor.onCatalog(catalog);
            feed.findLastStep().ifPresent(successor::continueAfter);
            onCatalog(catalog);
            Optional.ofNullable(progress).ifPresent(this::onProgress);
        }
    }

    /** Takes the combined progress of all tasks. */
    public void onProgress(TaskMessage.Progress combined) {
        progress = combined;
        if (sequencer != null) {
            publisher.onProgress(combined);
            sequencer.onProgress(combined);
        }
    }

    private Generation getGeneration() {
        return Objects.requireNonNull(
                Objects.requireNonNull(catalog.dataflows().get(task.id().dataflowId()))
                        .generation());
    }

    private Sequencer startSequencer() {
        Sequencer started = sequencerFactory.apply(this::announceStep);
        sequencer = started;
        started.setPausedAtCuts(pausedAtCuts);
        started.start();
        publisher.start(scope);
        return started;
    }

    /** Each later step assumes a catalog in which the copy exists, so all tasks send it their output of those steps. */
    private void admitCopies(Sequencer running) {
        // A repeated step has no input for the shards that have been resumed.
        if (!links.getGrid().isSingleRow()
                || feed.getLastStep() < task.getResumption().getLastStep()) {
            return;
        }
        for (int index = 0; index < links.getTaskCount(); index++) {
            for (TaskId copy : links.listCopies(index)) {
                feed.takeReport(copy)
                        .filter(_ -> !copy.equals(task.id()) && followers.add(copy))
                        .ifPresent(report -> {
                            links.sendMessage(
                                    copy,
                                    feed.createSync(report, report.lastStep() < 0 ? findReplicaStart(running) : null));
                            if (report.lastStep() < 0) {
                                running.requestCheckpoint();
                            }
                        });
            }
        }
    }

    /** A standby that has taken over may be at the last checkpoint, and still have the partial aggregates which that has sent. */
    private @Nullable Position findReplicaStart(Sequencer running) {
        return feed.getLastStep() == 0
                ? task.getCheckpoint().position()
                : feed.findLastStep()
                        .filter(running::admitReplica)
                        .map(TaskMessage.StepStart::end)
                        .orElse(null);
    }

    private void announceStep(TaskMessage.StepStart start) {
        followers.forEach(copy -> links.sendMessage(copy, start));
        feed.addOwnStep(start);
        publisher.onStepStart(start);
    }
}
