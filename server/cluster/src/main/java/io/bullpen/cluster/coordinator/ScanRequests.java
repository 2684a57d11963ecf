package io.bullpen.cluster.coordinator;

import io.bullpen.cluster.control.ClusterStatus;
import io.bullpen.cluster.protocol.NodeEnvironment;
import io.bullpen.cluster.protocol.NodeMessage;
import io.bullpen.environment.Scope;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Sends each scan to the worker that has the fewest unanswered ones per thread. */
final class ScanRequests {
    private static final int TIMEOUT_MILLIS = 10_000;

    private final NodeEnvironment environment;
    private final Scope scope;
    private final Map<Long, PendingScan> scansById = new HashMap<>();

    /** A reply to an earlier process at this address must not match a request. */
    private long nextRequestId;

    private record PendingScan(String address, CompletableFuture<Optional<byte[]>> reply) {}

    ScanRequests(NodeEnvironment environment, Scope scope) {
        this.environment = environment;
        this.scope = scope;
        nextRequestId = environment.scheduler().getEpochMillis() << 20;
    }

    CompletableFuture<Optional<byte[]>> sendRequest(ClusterStatus status, long catalogVersion, byte[] body) {
        String address = status.workers().stream()
                .filter(worker -> worker.state() == ClusterStatus.State.ACTIVE)
                .min(Comparator.comparingDouble(
                        worker -> (listRequestIds(worker.address()).size() + 1.0) / worker.threadCount()))
                .map(ClusterStatus.WorkerStatus::address)
                .orElse(null);
        if (address == null) {
            return CompletableFuture.completedFuture(Optional.empty());
        }
        long requestId = nextRequestId++;
        var scan = new PendingScan(address, new CompletableFuture<>());
        scansById.put(requestId, scan);
        environment.sendMessage(address, new NodeMessage.ScanRequest(requestId, catalogVersion, body));
        scope.schedule(TIMEOUT_MILLIS, () -> completeRequest(requestId, null));
        return scan.reply();
    }

    void completeRequest(long requestId, byte @Nullable [] reply) {
        PendingScan scan = scansById.remove(requestId);
        if (scan != null) {
            scan.reply().complete(Optional.ofNullable(reply));
        }
    }

    void onLinkFailure(String address) {
        listRequestIds(address).forEach(requestId -> completeRequest(requestId, null));
    }

    private List<Long> listRequestIds(String address) {
        return scansById.entrySet().stream()
                .filter(entry -> entry.getValue().address().equals(address))
                .map(Map.Entry::getKey)
                .toList();
    }
}
