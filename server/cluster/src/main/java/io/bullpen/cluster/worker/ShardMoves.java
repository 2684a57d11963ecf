package io.bullpen.cluster.worker;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.DataflowEntry;
import io.bullpen.catalog.Generation;
import io.bullpen.cluster.protocol.NodeMessage;
import io.bullpen.dataflow.protocol.ShardMove;
import io.bullpen.dataflow.protocol.TaskId;
import io.bullpen.dataflow.protocol.TaskMessage;
import io.bullpen.dataflow.task.ShardFollower;
import io.bullpen.dataflow.task.ShardHolder;
import io.bullpen.dataflow.task.Task;
import io.bullpen.environment.Scope;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Does this worker's part of the {@link ShardMove}s that the leader keeps requesting. It runs on the control thread. */
final class ShardMoves {
    /** A move ends when the leader stops repeating it. */
    private static final int TIMEOUT_MILLIS = 3000;

    private final Scope scope;
    private final Host host;
    private final SuspendedTasks suspended;
    private final Consumer<NodeMessage> leaderSender;
    private final Map<Integer, RequestedMove> movesByDataflow = new TreeMap<>();
    /** Transport threads read it to deliver messages. */
    private final Map<TaskId, ShardFollower> followers = new ConcurrentHashMap<>();

    /** The tasks of the worker. */
    interface Host {
        boolean isOwnSlot(Generation.TaskSlot slot);

        /** Returns this worker's task among the owners of {@code generation}. */
        Optional<Task> findOwner(int dataflowId, Generation generation);

        ShardFollower createFollower(TaskId id, Catalog catalog, @Nullable ShardHolder neighbor);

        void releaseQueue(TaskId id);
    }

    private record RequestedMove(ShardMove move, Optional<Task> owner, long requestMillis) {}

    ShardMoves(Scope scope, Host host, SuspendedTasks suspended, Consumer<NodeMessage> leaderSender) {
        this.leaderSender = leaderSender;
        this.scope = scope;
        this.host = host;
        this.suspended = suspended;
        scope.addCloseAction(() -> followers.values().forEach(ShardFollower::stop));
    }

    /** Any thread may call it. */
    void deliverMessage(TaskId receiver, TaskMessage message) {
        Optional.ofNullable(followers.get(receiver)).ifPresent(follower -> follower.deliverMessage(message));
    }

    void onRequest(ShardMove move, Catalog catalog) {
        Generation generation = findRunningGeneration(move, catalog).orElse(null);
        if (generation == null) {
            return;
        }
        RequestedMove previous = movesByDataflow.get(move.dataflowId());
        if (previous != null && previous.move().number() != move.number()) {
            endMove(previous, (_, follower) -> follower.stop());
        }
        Optional<Task> owner = host.findOwner(move.dataflowId(), generation);
        movesByDataflow.put(move.dataflowId(), new RequestedMove(move, owner, scope.getElapsedMillis()));
        owner.ifPresent(task -> task.exportShards(move));
        ShardHolder neighbor = owner.orElse(null);
        List<ShardMove.FollowerStatus> statuses = new ArrayList<>();
        for (TaskId id : listFollowerIds(move)) {
            ShardFollower follower = followers.get(id);
            if (follower == null) {
                follower = host.createFollower(id, catalog, neighbor);
                followers.put(id, follower);
                suspended.watchTask(follower);
            }
            neighbor = follower;
            Optional.ofNullable(move.checkpoint()).ifPresent(follower::startFrom);
            statuses.add(follower.getStatus());
        }
        leaderSender.accept(new NodeMessage.MoveStatus(move.dataflowId(), move.number(), statuses));
    }

    /** Must precede the start of the tasks that {@code catalog} assigns. */
    void onCatalog(Catalog catalog) {
        for (RequestedMove requested : List.copyOf(movesByDataflow.values())) {
            if (findRunningGeneration(requested.move(), catalog).isPresent()) {
                listFollowerIds(requested.move())
                        .forEach(id -> Objects.requireNonNull(followers.get(id)).deliverCatalog(catalog));
            } else {
                endMove(requested, (id, follower) -> suspended.retireTask(id, follower, catalog));
            }
        }
    }

    void expireMoves() {
        for (RequestedMove requested : List.copyOf(movesByDataflow.values())) {
            if (scope.getElapsedMillis() > requested.requestMillis() + TIMEOUT_MILLIS) {
                endMove(requested, (_, follower) -> follower.stop());
            }
        }
    }

    private void endMove(RequestedMove requested, BiConsumer<TaskId, ShardFollower> action) {
        movesByDataflow.remove(requested.move().dataflowId());
        requested.owner().ifPresent(task -> task.exportShards(null));
        for (TaskId id : listFollowerIds(requested.move())) {
            action.accept(id, Objects.requireNonNull(followers.remove(id)));
            host.releaseQueue(id);
        }
    }

    private List<TaskId> listFollowerIds(ShardMove move) {
        return move.destinations().entrySet().stream()
                .filter(destination -> host.isOwnSlot(destination.getValue()))
                .map(destination -> move.getFollowerId(destination.getKey()))
                .toList();
    }

    private static Optional<Generation> findRunningGeneration(ShardMove move, Catalog catalog) {
        return Optional.ofNullable(catalog.dataflows().get(move.dataflowId()))
                .map(DataflowEntry::generation)
                .filter(generation -> generation.active() && generation.number() == move.generation());
    }
}
