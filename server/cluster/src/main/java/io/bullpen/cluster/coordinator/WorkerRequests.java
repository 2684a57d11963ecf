package io.bullpen.cluster.coordinator;

import io.bullpen.catalog.DataflowEntry;
import io.bullpen.catalog.Generation;
import io.bullpen.cluster.control.ClusterStatus;
import io.bullpen.cluster.protocol.NodeEnvironment;
import io.bullpen.cluster.protocol.NodeMessage;
import io.bullpen.cluster.protocol.WorkerActivity;
import io.bullpen.dataflow.graph.OperatorProfile;
import io.bullpen.dataflow.protocol.TaskId;
import io.bullpen.environment.Scope;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;

/** Fetches counters from workers on demand, so that heartbeats need not carry them. A result omits late replies. */
final class WorkerRequests {
    private static final int TIMEOUT_MILLIS = 3000;

    private final NodeEnvironment environment;
    private final Scope scope;
    private final PendingRequests<List<Map<String, OperatorProfile>>> profiles = new PendingRequests<>();
    private final PendingRequests<WorkerActivity> activities = new PendingRequests<>();

    private record PendingRequest<T>(int replyCount, List<T> replies, CompletableFuture<List<T>> result) {}

    WorkerRequests(NodeEnvironment environment, Scope scope) {
        this.environment = environment;
        this.scope = scope;
    }

    CompletableFuture<List<Map<String, OperatorProfile>>> requestProfiles(DataflowEntry dataflow, int queryId) {
        Generation generation = dataflow.generation();
        if (generation == null || !generation.active()) {
            return CompletableFuture.completedFuture(List.of());
        }
        return profiles.sendRequests(
                        generation.tasks().stream()
                                .map(Generation.TaskSlot::address)
                                .toList(),
                        (requestId, index) -> new NodeMessage.ProfileRequest(
                                requestId,
                                TaskId.ofOwner(dataflow.id(), generation, index),
                                queryId,
                                environment.transport().getAddress()))
                .thenApply(tasks -> tasks.stream().flatMap(List::stream).toList());
    }

    CompletableFuture<List<WorkerActivity>> requestActivity(ClusterStatus status, boolean includesSteps) {
        return activities.sendRequests(
                status.workers().stream()
                        .filter(worker -> worker.state() != ClusterStatus.State.FAILED)
                        .map(ClusterStatus.WorkerStatus::address)
                        .toList(),
                (requestId, _) -> new NodeMessage.ActivityRequest(requestId, includesSteps));
    }

    void onReply(NodeMessage.ProfileReply reply) {
        profiles.onReply(reply.requestId(), reply.profilesByShard());
    }

    void onReply(NodeMessage.ActivityReply reply) {
        activities.onReply(reply.requestId(), reply.activity());
    }

    private final class PendingRequests<T> {
        private final Map<Long, PendingRequest<T>> requestsById = new HashMap<>();
        private long nextRequestId;

        /** {@code messageFactory} takes the ID of the request and an index into {@code addresses}. */
        CompletableFuture<List<T>> sendRequests(
                List<String> addresses, BiFunction<Long, Integer, NodeMessage> messageFactory) {
            long requestId = nextRequestId++;
            var request = new PendingRequest<T>(addresses.size(), new ArrayList<>(), new CompletableFuture<>());
            requestsById.put(requestId, request);
            for (int index = 0; index < addresses.size(); index++) {
                environment.sendMessage(addresses.get(index), messageFactory.apply(requestId, index));
            }
            scope.schedule(addresses.isEmpty() ? 0 : TIMEOUT_MILLIS, () -> completeRequest(requestId));
            return request.result();
        }

        void onReply(long requestId, T reply) {
            PendingRequest<T> request = requestsById.get(requestId);
            if (request != null) {
                request.replies().add(reply);
                if (request.replies().size() == request.replyCount()) {
                    completeRequest(requestId);
                }
            }
        }

        private void completeRequest(long requestId) {
            PendingRequest<T> request = requestsById.remove(requestId);
            if (request != null) {
                request.result().complete(request.replies());
            }
        }
    }
}
