package io.bullpen.cluster.protocol;

import io.bullpen.catalog.ClockLead;
import io.bullpen.dataflow.graph.OperatorProfile;
import io.bullpen.dataflow.protocol.CopyStatus;
import io.bullpen.dataflow.protocol.ShardMove;
import io.bullpen.dataflow.protocol.SuspensionReport;
import io.bullpen.dataflow.protocol.TaskId;
import io.bullpen.dataflow.protocol.TaskMessage;
import io.bullpen.dataflow.protocol.TaskStatus;
import io.bullpen.environment.CpuSample;
import io.bullpen.statistics.SampleReport;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A message between nodes. */
public sealed interface NodeMessage {
    /** Carries a message between two tasks. {@code incarnation} is that of the receiver's worker. Another cluster can have a task with the same ID at its address. */
    record TaskEnvelope(TaskId receiver, long incarnation, TaskId sender, TaskMessage message) implements NodeMessage {}

    /**
     * Tells the leader that a worker is alive, and what it runs.
     *
     * @param connectedToLog true if a fetch of the catalog has succeeded recently
     * @param throttled true if the log answers, but a quota delays the fetches of the catalog
     * @param silentPeers the other workers whose heartbeats are overdue
     * @param peerRoundTripMillis the longest round trip to a worker with which it shares a replicated copy
     * @param draining true if the worker wants to exit once it has no task
     * @param warming true until the worker has run the current plans on synthetic rows
     * @param cpu what the worker has received from its machine since its previous heartbeat
     * @param failures the generations in which a task of this worker has failed
     * @param failedLinks those that a replica can make unnecessary, and that have therefore stopped no task
     */
    record Heartbeat(
            WorkerIdentity worker,
            long catalogVersion,
            boolean connectedToLog,
            boolean throttled,
            List<SilentPeer> silentPeers,
            long peerRoundTripMillis,
            boolean draining,
            boolean warming,
            CpuSample cpu,
            List<TaskStatus> tasks,
            List<GenerationFailure> failures,
            List<CopyStatus> copies,
            List<FailedLink> failedLinks)
            implements NodeMessage {}

    /** Nothing has arrived from the worker at {@code address} since its heartbeat was due. It has {@code timedOut} after two more. */
    record SilentPeer(String address, boolean timedOut) {}

    /** Messages from {@code sender} to {@code receiver} at {@code address} may have been lost, so one of them must leave its generation. */
    record FailedLink(TaskId sender, TaskId receiver, String address) {}

    /** Carries a message for the process with {@code leaderToken}. Any other process at its address ignores it. */
    record LeaderEnvelope(String leaderToken, NodeMessage message) implements NodeMessage {}

    /** Asks the leader for any transaction after {@code catalogVersion}; see {@link LeaderVerifier}. */
    record TransactionRequest(long catalogVersion) implements NodeMessage {}

    /**
     * Tells another worker of the same copy that the link from {@code address} works.
     *
     * @param elapsedMillis the sender's monotonic clock
     * @param echoMillis that value of the receiver's last heartbeat, plus the time since its arrival, or null without one
     */
    record PeerHeartbeat(
            String address, long elapsedMillis, @Nullable Long echoMillis) implements NodeMessage {}

    /** Tells the leader what a stopped task has kept. It is repeated with each heartbeat. */
    record Suspension(WorkerIdentity worker, SuspensionReport report) implements NodeMessage {}

    /** Asks the workers of a generation, and the destinations of {@code move}, to begin or continue it. */
    record MoveRequest(ShardMove move) implements NodeMessage {}

    /** Answers a {@link MoveRequest} with the followers of one worker. */
    record MoveStatus(int dataflowId, int number, List<ShardMove.FollowerStatus> followers) implements NodeMessage {}

    /** Asks a task to hold until the catalog is newer than {@code catalogVersion}. */
    record HoldRequest(TaskId task, long catalogVersion, boolean includeReader, String replyAddress)
            implements NodeMessage {}

    /** Confirms a {@link HoldRequest}. {@code partitions} are those whose reader is held. */
    record HoldReply(
            TaskId task, long catalogVersion, long earliestCutNanos, List<TaskStatus.PartitionStatus> partitions)
            implements NodeMessage {}

    /** Asks the sequencer in {@code task} for a checkpoint, from which a standby or a planned generation will start. */
    record CheckpointRequest(TaskId task) implements NodeMessage {}

    /** Carries a sample of one task's source rows to the leader. */
    record ReaderSample(int dataflowId, int generation, String table, SampleReport report) implements NodeMessage {}

    /** Asks a task for the counters of a query's operators. */
    record ProfileRequest(long requestId, TaskId task, int queryId, String replyAddress) implements NodeMessage {}

    /** Asks a worker, on behalf of the leader, where its time has gone. */
    record ActivityRequest(long requestId, boolean includesSteps) implements NodeMessage {}

    /** Answers an {@link ActivityRequest}. */
    record ActivityReply(long requestId, WorkerActivity activity) implements NodeMessage {}

    /** Asks a worker, on behalf of the leader, to read source records for a statement that has seen {@code catalogVersion}. */
    record ScanRequest(long requestId, long catalogVersion, byte[] body) implements NodeMessage {}

    /** Answers a {@link ScanRequest}. {@code body} is null after a failure. */
    record ScanReply(long requestId, byte @Nullable [] body) implements NodeMessage {}

    /** Answers a {@link ProfileRequest}. */
    record ProfileReply(long requestId, List<Map<String, OperatorProfile>> profilesByShard) implements NodeMessage {}

    /**
     * Asks a worker to confirm that the leader's messages reach it, which its heartbeats do not show.
     *
     * @param elapsedMillis the leader's monotonic clock
     * @param epochMillis the leader's wall clock
     * @param benchmark true if the next heartbeats must show the worker's speed, even if it is idle
     */
    record Probe(long elapsedMillis, long epochMillis, boolean benchmark) implements NodeMessage {}

    /** The clock leads that a worker has found in the topic {@code topicId} of stream {@code table} while it had no leader. */
    record FoundLeads(String table, String topicId, List<ClockLead> leads) implements NodeMessage {}

    /** Answers the {@link Probe} of {@code probeMillis}, with the time of the worker's clock. */
    record ProbeReply(WorkerIdentity worker, long probeMillis, long epochMillis) implements NodeMessage {}

    /**
     * Tests the links between two workers. It travels from the leader to {@code address}, to {@code peerAddress}, and back
     * the same way.
     *
     * @param returning true once it has reached the peer
     */
    record LinkProbe(String address, String peerAddress, boolean returning) implements NodeMessage {}

    /** Ends {@code worker}, because the running process at {@code ownerAddress} has its ID. */
    record DuplicateId(WorkerIdentity worker, String ownerAddress) implements NodeMessage {}

    /** Opens a link, so that the transport reports the receiver's exit. It has no reply. */
    record Ping() implements NodeMessage {}

    /** Asks the leader for a {@link LeaseExtension}, reports the standby's clock, and opens a link like a {@link Ping}. */
    record LeaseInquiry(String replyAddress, long epochMillis) implements NodeMessage {}

    /** Tells a standby coordinator that the leader can write, and that only a request quota or another commit delays its renewal. */
    record LeaseExtension(String leaderToken) implements NodeMessage {}

    /**
     * One worker process. A later process with the same {@code id} has another {@code incarnation}.
     *
     * @param stateMemoryBytes the part of its heap that state may keep, or 0 if unknown
     * @param zone the workers that can fail together have the same one. It is empty if unknown.
     * @param maxSingleRowTasks the most tasks that exchange rows without relays, or 0 if unknown
     */
    record WorkerIdentity(
            String id,
            long incarnation,
            String address,
            int threadCount,
            long stateMemoryBytes,
            String zone,
            int maxSingleRowTasks) {
        public WorkerIdentity(String id, long incarnation, String address, int threadCount) {
            this(id, incarnation, address, threadCount, 0, "", 0);
        }
    }

    /**
     * Why a generation stopped on a worker, and which of its peers the worker could not reach.
     *
     * @param topic the topic that is missing or has refused a request, if that is the cause
     * @param queryIds the queries whose operator has failed, or the largest ones if {@code memoryExhausted}
     * @param messagesByTopic the cause for each topic that has refused the same request as {@code topic}
     */
    record GenerationFailure(
            int dataflowId,
            int generation,
            String message,
            boolean permanent,
            List<String> unreachableAddresses,
            @Nullable String topic,
            List<Integer> queryIds,
            boolean memoryExhausted,
            Map<String, String> messagesByTopic) {
        public GenerationFailure(
                int dataflowId,
                int generation,
                String message,
                boolean permanent,
                List<String> unreachableAddresses,
                @Nullable String topic,
                List<Integer> queryIds,
                boolean memoryExhausted) {
            this(
                    dataflowId,
                    generation,
                    message,
                    permanent,
                    unreachableAddresses,
                    topic,
                    queryIds,
                    memoryExhausted,
                    Map.of());
        }

        public GenerationFailure(
                int dataflowId, int generation, String message, boolean permanent, List<String> unreachableAddresses) {
            this(dataflowId, generation, message, permanent, unreachableAddresses, null, List.of(), false);
        }

        /** Returns true if the generation would have failed on any other worker too. */
        public boolean isIndependentOfWorker() {
            return permanent || topic != null || (!queryIds.isEmpty() && !memoryExhausted);
        }

        /** Returns one report for this failure and a {@code later} one of the same generation on the same worker. */
        public GenerationFailure combine(GenerationFailure later) {
            if (permanent || ((isIndependentOfWorker() || memoryExhausted) && !later.permanent)) {
                return this;
            }
            List<String> addresses = Stream.concat(unreachableAddresses.stream(), later.unreachableAddresses.stream())
                    .distinct()
                    .sorted()
                    .toList();
            return new GenerationFailure(
                    dataflowId,
                    generation,
                    later.message,
                    later.permanent,
                    addresses,
                    later.topic,
                    later.queryIds,
                    later.memoryExhausted,
                    later.messagesByTopic);
        }
    }
}
