package io.bullpen.cluster.worker;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.DataflowEntry;
import io.bullpen.cluster.control.ClusterStatus;
import io.bullpen.cluster.protocol.NodeEnvironment;
import io.bullpen.cluster.source.SourceArchiver;
import io.bullpen.environment.Scope;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Continues the archives of the dataflows whose task 0 is assigned to this worker, while no coordinator renews its lease. Writers
 * of an archive fence each other, so an overlap with a leader only delays copies.
 */
final class FallbackArchiver {
    private static final Logger LOGGER = LoggerFactory.getLogger(FallbackArchiver.class);
    private static final int POLL_MILLIS = 3000;

    private final String workerId;
    private final NodeEnvironment environment;
    private final Scope scope;
    private final SourceArchiver.Assignment assignment;
    private final Executor copyThread;
    private long leaseOffset = -1;
    private @Nullable Scope copying;

    /** {@code status} has the tasks of this worker, among which task 0 reports the last checkpoint. */
    FallbackArchiver(
            String workerId,
            NodeEnvironment environment,
            Scope scope,
            Supplier<Catalog> catalog,
            Supplier<ClusterStatus> status,
            Executor copyThread) {
        this.workerId = workerId;
        this.environment = environment;
        this.scope = scope;
        this.copyThread = copyThread;
        assignment = new SourceArchiver.Assignment(catalog, status, this::isAssigned, /* copiesEarly= */ false);
    }

    void start() {
        scope.addCloseAction(this::stopCopying);
        scope.repeatWithDelay(() -> environment.log().getPollDelayMillis(POLL_MILLIS), this::pollLease);
    }

    private CompletableFuture<?> pollLease() {
        if (streamDataflows().noneMatch(dataflow -> isAssigned(dataflow.getArchiveId()))) {
            stopCopying();
            return CompletableFuture.allOf();
        }
        return environment
                .log()
                .listOffsets(environment.namespace().getLeasePartition().topic())
                .thenAcceptAsync(offsets -> onLeaseOffset(offsets.getFirst().end()), scope);
    }

    private void onLeaseOffset(long offset) {
        if (offset != leaseOffset) {
            stopCopying();
        } else if (copying == null) {
            LOGGER.info("No coordinator renews its lease; archiving the source records that are about to expire");
            copying = new Scope(scope, scope::fail);
            new SourceArchiver(assignment, environment, copying, copyThread).start();
        }
        leaseOffset = offset;
    }

    private void stopCopying() {
        if (copying != null) {
            copying.close();
            copying = null;
        }
    }

    /** The owner of an archive precedes the side-output passes that share it. */
    private boolean isAssigned(int archiveId) {
        return streamDataflows()
                .filter(dataflow -> dataflow.getArchiveId() == archiveId)
                .flatMap(dataflow -> Stream.ofNullable(dataflow.generation()))
                .flatMap(generation -> generation.tasks().stream())
                .limit(1)
                .anyMatch(slot -> slot.workerId().equals(workerId));
    }

    private Stream<DataflowEntry> streamDataflows() {
        return assignment.catalog().get().dataflows().values().stream();
    }
}
