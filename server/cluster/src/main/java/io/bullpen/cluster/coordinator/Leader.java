package io.bullpen.cluster.coordinator;

import io.bullpen.catalog.Catalog;
import io.bullpen.cluster.protocol.NodeEnvironment;
import io.bullpen.cluster.protocol.NodeMessage;
import io.bullpen.data.QueryException;
import io.bullpen.data.SqlState;
import io.bullpen.environment.Scope;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One term of leadership. It performs one operation on the catalog at a time, and a reassignment goes before a waiting
 * statement, because the statement may need the reassigned dataflow to answer a hold.
 */
final class Leader {
    static final int LEASE_RENEWAL_MILLIS = 1000;

    private static final int TICK_MILLIS = 50;
    private static final int OPERATION_TIMEOUT_MILLIS = 60_000;

    private final NodeEnvironment environment;
    private final Scope term;
    private final CatalogWriter writer;
    private final Membership membership;
    private final GenerationManager generations;
    private final SampleCollector samples;
    private final Deque<Operation> operations = new ArrayDeque<>();
    private @Nullable HoldProtocol currentHold;
    private boolean busy;
    private long lastTickMillis;
    private volatile ClusterStatus status = new ClusterStatus(List.of());

    /** A request that runs {@code action}, with the earliest cut, once {@code hold} is in effect. */
    private record Operation(
            ClusterControl.Hold hold,
            LongFunction<CompletableFuture<Catalog>> action,
            long deadlineMillis,
            CompletableFuture<Catalog> result) {}

    Leader(NodeEnvironment environment, Scope term, CatalogWriter writer, StatisticsStore statistics) {
        this.environment = environment;
        this.term = term;
        this.writer = writer;
        membership = new Membership(term);
        samples = new SampleCollector(writer::getCatalog, statistics, term);
        generations = new GenerationManager(environment, term, writer, membership);
        lastTickMillis = term.getElapsedMillis();
    }

    void start() {
        term.schedulePeriodically(LEASE_RENEWAL_MILLIS, this::renewLease);
        samples.start();
        term.schedulePeriodically(TICK_MILLIS, () -> {
            startNextOperation();
            status = membership.sampleStatus().withCompleteCounts(writer.getCatalog(), status);
        });
        term.addCloseAction(
                () -> operations.forEach(
                        operation -> operation
                                .result()
                                .completeExceptionally(
                                        new QueryException(
                                                SqlState.STATEMENT_COMPLETION_UNKNOWN,
                                                "the coordinator lost its leadership, so the statement may or may not have taken effect; reconnect and check with SHOW"))));
    }

    ClusterStatus getStatus() {
        return status;
    }

    SampleCollector getSamples() {
        return samples;
    }

    void onMessage(NodeMessage message) {
        if (message instanceof NodeMessage.Heartbeat heartbeat) {
            membership.onHeartbeat(heartbeat, writer.getCatalog().version(), writer.isConnected());
        } else if (message instanceof NodeMessage.HoldReply reply && currentHold != null) {
            currentHold.onReply(reply);
        } else if (message instanceof NodeMessage.ReaderSample sample) {
            samples.onSample(sample);
        }
    }

    CompletableFuture<Catalog> updateCatalog(ClusterControl.Hold hold, ClusterControl.Update update) {
        return enqueueOperation(
                hold,
                cutNanos -> update.computeChanges(writer.getCatalog(), cutNanos)
                        .thenComposeAsync(writer::appendChanges, term));
    }

    void deferNewDataflows(CompletableFuture<?> creation) {
        generations.deferNewDataflows(creation);
    }

    CompletableFuture<Catalog> removeDataflow(int dataflowId, Predicate<Catalog> condition) {
        return enqueueOperation(
                new ClusterControl.Hold.Nothing(),
                _ -> condition.test(writer.getCatalog())
                        ? generations.removeDataflow(dataflowId)
                        : CompletableFuture.completedFuture(writer.getCatalog()));
    }

    private CompletableFuture<Catalog> enqueueOperation(
            ClusterControl.Hold hold, LongFunction<CompletableFuture<Catalog>> action) {
        Operation operation = new Operation(
                hold, action, term.getElapsedMillis() + OPERATION_TIMEOUT_MILLIS, new CompletableFuture<>());
        operations.addLast(operation);
        term.execute(this::startNextOperation);
        return operation.result();
    }

    /**
     * A leader that has lost every worker may itself be cut off from them. It lets its lease expire, and leads on unless
     * a standby takes over.
     */
    private void renewLease() {
        if (!membership.hasLostAllWorkers()) {
            writer.renewLease();
        }
    }

    private void startNextOperation() {
        long nowMillis = term.getElapsedMillis();
        membership.discountPause(Math.max(0, nowMillis - lastTickMillis - 2 * TICK_MILLIS));
        lastTickMillis = nowMillis;
        if (busy) {
            return;
        }
        CompletableFuture<Catalog> reassignment = generations.startNextReassignment();
        if (reassignment != null) {
            busy = true;
            term.whenDone(reassignment, _ -> finishOperation());
        } else if (!operations.isEmpty()
                && HoldProtocol.canHold(
                        writer.getCatalog(), operations.getFirst().hold())) {
            busy = true;
            Operation operation = operations.getFirst();
            currentHold = new HoldProtocol(environment, term, writer.getCatalog(), operation.hold());
            term.whenDone(currentHold.requestHold(membership), cutNanos -> onHoldDecided(operation, cutNanos));
        }
    }

    private void onHoldDecided(Operation operation, OptionalLong cutNanos) {
        if (cutNanos.isEmpty() && term.getElapsedMillis() < operation.deadlineMillis()) {
            releaseHold(operation);
            return;
        }
        CompletableFuture<Catalog> outcome = CompletableFuture.completedFuture(cutNanos)
                .thenCompose(cut -> operation
                        .action()
                        .apply(cut.orElseThrow(() -> new QueryException(
                                SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                                "the workers did not answer, so nothing was changed; see SHOW WORKERS"))));
        term.whenDone(
                outcome,
                catalog -> {
                    operations.removeFirst().result().complete(catalog);
                    finishOperation();
                },
                failure -> {
                    operations.removeFirst().result().completeExceptionally(failure);
                    releaseHold(operation);
                });
    }

    private void releaseHold(Operation operation) {
        if (operation.hold() instanceof ClusterControl.Hold.Nothing) {
            finishOperation();
        } else {
            term.whenDone(writer.appendChanges(List.of()), _ -> finishOperation());
        }
    }

    private void finishOperation() {
        busy = false;
        startNextOperation();
    }
}
