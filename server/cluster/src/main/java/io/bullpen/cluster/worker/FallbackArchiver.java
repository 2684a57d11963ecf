package io.bullpen.cluster.worker;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.CheckpointTracker;
import io.bullpen.cluster.protocol.NodeEnvironment;
import io.bullpen.cluster.source.SourceArchiver;
import io.bullpen.environment.Scope;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Continues all archives while no coordinator renews its lease, if this worker holds the {@link ArchiverLease}. Writers of an
 * archive fence each other, so an overlap with a leader or another worker only delays copies.
 */
final class FallbackArchiver {
    private static final Logger LOGGER = LoggerFactory.getLogger(FallbackArchiver.class);
    private static final int POLL_MILLIS = 3000;

    private final NodeEnvironment environment;
    private final Scope scope;
    private final Supplier<Catalog> catalog;
    private final Executor copyThread;
    private long leaseOffset = -1;
    private @Nullable Scope copying;

    FallbackArchiver(NodeEnvironment environment, Scope scope, Supplier<Catalog> catalog, Executor copyThread) {
        this.environment = environment;
        this.scope = scope;
        this.catalog = catalog;
        this.copyThread = copyThread;
    }

    void start() {
        scope.addCloseAction(this::stopCopying);
        scope.repeatWithDelay(() -> environment.log().getPollDelayMillis(POLL_MILLIS), this::pollLease);
    }

    private CompletableFuture<?> pollLease() {
        if (catalog.get().dataflows().isEmpty()) {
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
            copying = new Scope(environment.scheduler(), scope::fail);
            new ArchiverLease(environment.log(), environment.namespace(), copying, this::startCopying).start();
        }
        leaseOffset = offset;
    }

    private SourceArchiver startCopying(Scope term) {
        LOGGER.info("No coordinator renews its lease; archiving the source records that are about to expire");
        var checkpoints = new CheckpointTracker(environment.log(), environment.namespace(), catalog, term);
        checkpoints.start();
        var archiver = new SourceArchiver(
                SourceArchiver.Assignment.createForWorker(catalog, checkpoints), environment, term, copyThread);
        archiver.start();
        return archiver;
    }

    private void stopCopying() {
        if (copying != null) {
            copying.close();
            copying = null;
        }
    }
}
