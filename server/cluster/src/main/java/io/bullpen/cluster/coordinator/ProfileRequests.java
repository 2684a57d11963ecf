package io.bullpen.cluster.coordinator;

import io.bullpen.catalog.DataflowEntry;
import io.bullpen.catalog.Generation;
import io.bullpen.cluster.protocol.NodeEnvironment;
import io.bullpen.cluster.protocol.NodeMessage;
import io.bullpen.dataflow.graph.OperatorProfile;
import io.bullpen.dataflow.protocol.TaskId;
import io.bullpen.environment.Scope;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Fetches operator counters from tasks on demand, so that heartbeats need not carry them. */
final class ProfileRequests {
    private static final int TIMEOUT_MILLIS = 3000;

    private final NodeEnvironment environment;
    private final Scope scope;
    private final Map<Long, PendingRequest> requestsById = new HashMap<>();
    private long nextRequestId;

    private record PendingRequest(
            int taskCount,
            List<Map<String, OperatorProfile>> replies,
            CompletableFuture<List<Map<String, OperatorProfile>>> result) {}

    ProfileRequests(NodeEnvironment environment, Scope scope) {
        this.environment = environment;
        this.scope = scope;
    }

    CompletableFuture<List<Map<String, OperatorProfile>>> requestProfiles(DataflowEntry dataflow, int queryId) {
        Generation generation = dataflow.generation();
        if (generation == null || !generation.active() || generation.tasks().isEmpty()) {
            return CompletableFuture.completedFuture(List.of());
        }
        long requestId = nextRequestId++;
        PendingRequest request =
                new PendingRequest(generation.tasks().size(), new ArrayList<>(), new CompletableFuture<>());
        requestsById.put(requestId, request);
        for (int index = 0; index < request.taskCount(); index++) {
            TaskId task = new TaskId(dataflow.id(), generation.number(), index);
            environment.sendMessage(
                    generation.tasks().get(index).address(),
                    new NodeMessage.ProfileRequest(
                            requestId, task, queryId, environment.transport().getAddress()));
        }
        scope.schedule(TIMEOUT_MILLIS, () -> completeRequest(requestId));
        return request.result();
    }

    void onReply(NodeMessage.ProfileReply reply) {
        PendingRequest request = requestsById.get(reply.requestId());
        if (request != null) {
            request.replies().add(reply.profilesByNodeId());
            if (request.replies().size() == request.taskCount()) {
                completeRequest(reply.requestId());
            }
        }
    }

    private void completeRequest(long requestId) {
        PendingRequest request = requestsById.remove(requestId);
        if (request != null) {
            request.result().complete(request.replies());
        }
    }
}
