package io.bullpen.cluster.control;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.Checkpoint;
import io.bullpen.catalog.DataflowEntry;
import io.bullpen.catalog.Generation;
import io.bullpen.catalog.ReplayMark;
import io.bullpen.catalog.RowCounts;
import io.bullpen.dataflow.protocol.TaskStatus;
import java.util.HashMap;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The leader's view of the workers.
 *
 * @param lastCompleteCounts by dataflow ID, {@link #listRowCounts} when all of its tasks last reported
 * @param logSilenceMillis the time since the log last answered this coordinator
 * @param pauseMillis the part of that time in which the control thread of this coordinator did not run
 * @param failuresByDataflow the cause for each dataflow whose generations fail repeatedly
 * @param epochMillis the leader's clock when it took this view
 * @param moves by dataflow ID
 */
public record ClusterStatus(
        List<WorkerStatus> workers,
        Map<Integer, List<RowCounts>> lastCompleteCounts,
        long logSilenceMillis,
        long pauseMillis,
        Map<Integer, String> failuresByDataflow,
        long epochMillis,
        Map<Integer, QueryFigures> figuresByQuery,
        Map<Integer, MoveProgress> moves) {
    private static final int LOG_OUTAGE_MILLIS = 3000;

    public ClusterStatus(List<WorkerStatus> workers) {
        this(workers, Map.of(), 0, 0, Map.of(), 0, Map.of(), Map.of());
    }

    /** Returns counts whose sum is what {@code dataflow} has committed, if {@code tasks} are all of its tasks. */
    public static List<RowCounts> listRowCounts(DataflowEntry dataflow, List<TaskStatus> tasks) {
        return Stream.concat(
                        Stream.of(dataflow.proposeGeneration().recovery().rowCounts()),
                        tasks.stream().map(TaskStatus::rowCounts))
                .toList();
    }

    /** Returns a message for users if the log does not answer, or this coordinator was unable to ask it. */
    public Optional<String> explainLogOutage() {
        if (logSilenceMillis >= LOG_OUTAGE_MILLIS && logSilenceMillis - pauseMillis < LOG_OUTAGE_MILLIS) {
            return Optional.of(
                    "the coordinator was paused or overloaded for %d s, so its status is out of date; check its host"
                            .formatted(TimeUnit.MILLISECONDS.toSeconds(pauseMillis)));
        }
        return logSilenceMillis < LOG_OUTAGE_MILLIS
                ? Optional.empty()
                : Optional.of(
                        "Kafka has not answered the coordinator for %d s; check the brokers and the network to them"
                                .formatted(TimeUnit.MILLISECONDS.toSeconds(logSilenceMillis)));
    }

    public ClusterStatus withLogSilence(long silenceMillis, long includedPauseMillis) {
        return new ClusterStatus(
                workers,
                lastCompleteCounts,
                silenceMillis,
                includedPauseMillis,
                failuresByDataflow,
                epochMillis,
                figuresByQuery,
                moves);
    }

    public ClusterStatus withFailures(Map<Integer, String> failures) {
        return new ClusterStatus(
                workers,
                lastCompleteCounts,
                logSilenceMillis,
                pauseMillis,
                failures,
                epochMillis,
                figuresByQuery,
                moves);
    }

    public MoveProgress getMove(int dataflowId) {
        return moves.getOrDefault(dataflowId, MoveProgress.NONE);
    }

    public ClusterStatus withMoves(Map<Integer, MoveProgress> newMoves) {
        return new ClusterStatus(
                workers,
                lastCompleteCounts,
                logSilenceMillis,
                pauseMillis,
                failuresByDataflow,
                epochMillis,
                figuresByQuery,
                newMoves);
    }

    public ClusterStatus withFigures(long nowEpochMillis, Map<Integer, QueryFigures> figures) {
        return new ClusterStatus(
                workers,
                lastCompleteCounts,
                logSilenceMillis,
                pauseMillis,
                failuresByDataflow,
                nowEpochMillis,
                figures,
                moves);
    }

    /** Takes the counts of a recovering dataflow from {@code previous}, so that its totals do not fall meanwhile. */
    public ClusterStatus withCompleteCounts(Catalog catalog, ClusterStatus previous) {
        Map<Integer, List<RowCounts>> counts = new HashMap<>();
        catalog.dataflows()
                .forEach((id, dataflow) -> counts.put(
                        id,
                        isRunning(dataflow)
                                ? listRowCounts(dataflow, listTasks(dataflow))
                                : previous.lastCompleteCounts.getOrDefault(id, List.of())));
        return new ClusterStatus(
                workers, counts, logSilenceMillis, pauseMillis, failuresByDataflow, epochMillis, figuresByQuery, moves);
    }

    /** Returns the reports of the tasks of the latest generation of {@code dataflow}. */
    public List<TaskStatus> listTasks(DataflowEntry dataflow) {
        Generation generation = dataflow.generation();
        return generation == null ? List.of() : listTasks(dataflow, generation);
    }

    /** Returns the reports of the tasks of one copy of {@code dataflow}. */
    public List<TaskStatus> listTasks(DataflowEntry dataflow, Generation copy) {
        return workers.stream()
                .filter(worker -> worker.state() != State.FAILED)
                .flatMap(worker -> worker.tasks().stream())
                .filter(task ->
                        task.dataflowId() == dataflow.id() && task.generation() == copy.getTaskNumber(task.taskIndex()))
                .toList();
    }

    /** Returns the progress of the slowest tasks of {@code standby}, which is at its start until all of them report. */
    public TaskStatus.StandbyStatus findStandbyStatus(DataflowEntry dataflow, Generation standby) {
        List<TaskStatus> tasks = listTasks(dataflow, standby);
        return tasks.stream()
                .flatMap(task -> Stream.ofNullable(task.standby()))
                .reduce(TaskStatus.StandbyStatus::combine)
                .filter(_ -> tasks.size() == standby.tasks().size())
                .orElseGet(() -> new TaskStatus.StandbyStatus(
                        standby.recovery().checkpoint().position(), Long.MAX_VALUE));
    }

    /** Returns true if the steps and the readers of {@code standby} need nothing that precedes {@code checkpoint}. */
    public boolean hasPassed(DataflowEntry dataflow, Generation standby, Checkpoint checkpoint) {
        ReplayMark mark = toMark(dataflow, checkpoint);
        return !checkpoint
                        .position()
                        .isAbove(findStandbyStatus(dataflow, standby).computed())
                && listTasks(dataflow, standby).stream()
                        .flatMap(task -> task.partitions().stream())
                        .allMatch(reader -> reader.nextOffset()
                                >= mark.getOffset(
                                        dataflow.getInput(reader.table()).toPartitionId(reader.partition())));
    }

    /** Counts the active copy of {@code dataflow} if it runs, and the standbys and the replicas of every task that keep up with it. */
    public long countCurrentCopies(DataflowEntry dataflow) {
        return dataflow.listRunningGenerations().stream()
                .mapToLong(copy -> copy.active()
                        ? (isRunning(dataflow) ? 1 : 0) + countCurrentReplicas(dataflow, copy)
                        : (findStandbyStatus(dataflow, copy).isCurrent() ? 1 : 0))
                .sum();
    }

    private long countCurrentReplicas(DataflowEntry dataflow, Generation active) {
        return IntStream.range(0, active.tasks().size())
                .mapToLong(task -> active.replication().listReplicas(task).stream()
                        .filter(replica ->
                                findStandbyStatus(dataflow, replica.toStandby()).isCurrent())
                        .count())
                .min()
                .orElse(0);
    }

    /** Returns the workers of the latest generation of {@code dataflow}. */
    public List<WorkerStatus> listWorkers(DataflowEntry dataflow) {
        Set<String> workerIds =
                dataflow.generation() == null ? Set.of() : dataflow.generation().listWorkerIds();
        return workers.stream()
                .filter(worker -> workerIds.contains(worker.id()))
                .toList();
    }

    public int countActiveThreads() {
        return (int) summarizeActiveThreads().getSum();
    }

    /** Summarizes the thread counts of the active workers. */
    public IntSummaryStatistics summarizeActiveThreads() {
        return workers.stream()
                .filter(worker -> worker.state() == State.ACTIVE)
                .mapToInt(WorkerStatus::threadCount)
                .summaryStatistics();
    }

    /** Returns true if {@code dataflow} has tasks, and all of them report. */
    public boolean isRunning(DataflowEntry dataflow) {
        Generation generation = dataflow.generation();
        return generation != null
                && generation.active()
                && listTasks(dataflow).size() >= Math.max(1, generation.tasks().size());
    }

    /** Returns the event time below which all output is committed, or {@code Long.MIN_VALUE} if that is unknown. */
    public long findCommittedNanos(DataflowEntry dataflow) {
        return isRunning(dataflow)
                ? listTasks(dataflow).stream()
                        .mapToLong(TaskStatus::committedNanos)
                        .min()
                        .orElseThrow()
                : Long.MIN_VALUE;
    }

    /** Is {@link #findCommittedNanos}, or the time of the last checkpoint while the dataflow does not run. */
    public long findPublishedNanos(DataflowEntry dataflow) {
        return Math.max(
                findCommittedNanos(dataflow), findLatestCheckpoint(dataflow).timeNanos());
    }

    /**
     * Returns a complete checkpoint that all standbys and followers have passed too. Neither they nor a recovery need the parts of the
     * catalog below it. A transaction that removes such parts must take {@code dataflow} from the catalog that it follows.
     */
    public ReplayMark findCheckpoint(DataflowEntry dataflow) {
        Checkpoint moveStart = getMove(dataflow.id()).start();
        ReplayMark latest = moveStart == null ? findLatestCheckpoint(dataflow) : toMark(dataflow, moveStart);
        return dataflow.listCopies().stream()
                .filter(copy -> !copy.active()
                        && findStandbyStatus(dataflow, copy).computed().timeNanos() < latest.timeNanos())
                .findFirst()
                .map(oldest -> toMark(dataflow, oldest.recovery().checkpoint()))
                .orElse(latest);
    }

    /** Returns the time and the replay points of the last checkpoint that is known to be complete. */
    public ReplayMark findLatestCheckpoint(DataflowEntry dataflow) {

        return listTasks(dataflow).stream()
                .flatMap(task -> Stream.ofNullable(task.lastCheckpoint()))
                .map(last -> new ReplayMark(dataflow.id(), last.timeNanos(), last.replayPoints()))
                .findFirst()
                .orElseGet(() ->
                        toMark(dataflow, dataflow.proposeGeneration().recovery().checkpoint()));
    }

    private static ReplayMark toMark(DataflowEntry dataflow, Checkpoint checkpoint) {
        return new ReplayMark(dataflow.id(), checkpoint.position().timeNanos(), checkpoint.replayPoints());
    }

    /** Returns the part of {@link #findCheckpoint(DataflowEntry)} in stream {@code table}. */
    public ReplayMark findCheckpoint(DataflowEntry dataflow, String table) {
        return dataflow.getInput(table).selectMark(findCheckpoint(dataflow));
    }

    /** Returns the marks of the start and of the last checkpoint of {@code dataflow} in stream {@code table}. */
    public List<ReplayMark> listMarks(DataflowEntry dataflow, String table) {
        ReplayMark start = new ReplayMark(dataflow.id(), dataflow.startNanos(), dataflow.startPoints());
        return dataflow.isSideOutputPass()
                ? List.of()
                : List.of(dataflow.getInput(table).selectMark(start), findCheckpoint(dataflow, table));
    }

    /** Returns the reports of the readers of {@code dataflow} for stream {@code table}. */
    public List<TaskStatus.PartitionStatus> listPartitions(DataflowEntry dataflow, String table) {
        return listTasks(dataflow).stream()
                .flatMap(task -> task.partitions().stream())
                .filter(partition -> partition.table().equals(table))
                .toList();
    }

    /** One worker, with the tasks of its last heartbeat, of all copies. */
    public record WorkerStatus(
            String id,
            String address,
            int threadCount,
            State state,
            boolean warming,
            long heartbeatAgeMillis,
            List<TaskStatus> tasks,
            long stateMemoryBytes,
            WorkerPerformance performance,
            String zone) {
        /** Sets {@code stateMemoryBytes} to 0, which means unknown. */
        public WorkerStatus(
                String id,
                String address,
                int threadCount,
                State state,
                boolean warming,
                long heartbeatAgeMillis,
                List<TaskStatus> tasks) {
            this(id, address, threadCount, state, warming, heartbeatAgeMillis, tasks, 0, WorkerPerformance.UNKNOWN, "");
        }

        public List<TaskStatus> listActiveTasks() {
            return tasks.stream().filter(task -> task.standby() == null).toList();
        }

        public Role getRole() {
            if (tasks.isEmpty()) {
                return Role.IDLE;
            }
            return listActiveTasks().isEmpty() ? Role.STANDBY : Role.ACTIVE;
        }
    }

    /** Whether a worker runs a task of an active copy, only tasks of standbys, or none. */
    public enum Role {
        ACTIVE,
        STANDBY,
        IDLE
    }

    /** Whether a worker can be given tasks. */
    public enum State {
        ACTIVE,
        /** It has been slower than the other workers, and gets tasks only if they cannot do without it. */
        SLOW,
        /** It is handing over its tasks before it exits. */
        DRAINING,
        /** It failed recently, and gets tasks again after a backoff. */
        EXCLUDED,
        /** Its heartbeats have stopped. */
        FAILED
    }
}
