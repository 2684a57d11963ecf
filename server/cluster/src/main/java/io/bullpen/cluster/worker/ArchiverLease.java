package io.bullpen.cluster.worker;

import io.bullpen.catalog.Namespace;
import io.bullpen.cluster.control.SystemTopics;
import io.bullpen.cluster.source.SourceArchiver;
import io.bullpen.data.ByteSlice;
import io.bullpen.data.ByteWriter;
import io.bullpen.data.EncodedRecords;
import io.bullpen.environment.Scope;
import io.bullpen.environment.log.LogPartition;
import io.bullpen.environment.log.LogService;
import io.bullpen.environment.log.LogWriter;
import io.bullpen.environment.log.RecordChunk;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Elects the worker that archives while no coordinator runs. The holder appends to a topic of its own, because a record in the
 * coordinators' lease topic would delay their election. Another worker fences the holder when that topic stops growing.
 */
final class ArchiverLease {
    private static final Logger LOGGER = LoggerFactory.getLogger(ArchiverLease.class);
    private static final int POLL_MILLIS = 3000;
    private static final int RENEWAL_MILLIS = 500;

    /** Another worker acquires the lease after two polls without a renewal. */
    private static final int POLLS_PER_LATE_RENEWAL = 3;

    private final LogService log;
    private final Namespace namespace;
    private final LogPartition partition;
    private final Scope scope;
    private final Function<Scope, SourceArchiver> archiverStarter;
    private long endOffset = -1;
    private @Nullable Scope term;

    /** {@code archiverStarter} receives a scope for each time that this worker holds the lease. */
    ArchiverLease(LogService log, Namespace namespace, Scope scope, Function<Scope, SourceArchiver> archiverStarter) {
        this.log = log;
        this.namespace = namespace;
        partition = namespace.getArchiverLeasePartition();
        this.scope = scope;
        this.archiverStarter = archiverStarter;
    }

    void start() {
        scope.addCloseAction(this::closeTerm);
        pollLease();
    }

    private void pollLease() {
        CompletableFuture<Void> creation =
                endOffset < 0 ? SystemTopics.createArchiverLeaseTopic(log, namespace) : CompletableFuture.allOf();
        scope.whenDone(
                creation.thenCompose(_ -> log.listOffsets(partition.topic())),
                offsets -> {
                    if (offsets.getFirst().end() == endOffset) {
                        acquireLease();
                    } else {
                        endOffset = offsets.getFirst().end();
                        schedulePoll();
                    }
                },
                this::onFailure);
    }

    private void schedulePoll() {
        scope.schedule(computePollDelayMillis(), this::pollLease);
    }

    private long computePollDelayMillis() {
        return Math.max(POLL_MILLIS, 2 * log.getPollDelayMillis(RENEWAL_MILLIS));
    }

    private void acquireLease() {
        Scope newTerm = new Scope(scope, this::onFailure);
        term = newTerm;
        newTerm.whenDone(scope.adoptResource(log.openWriter(partition.topic()), LogWriter::close), writer -> {
            newTerm.addCloseAction(writer::close);
            newTerm.whenDone(renewLease(writer), _ -> scheduleRenewal(newTerm, writer, archiverStarter.apply(newTerm)));
        });
    }

    /** A holder that cannot reach a source lets the lease expire, but copies the other sources until it is fenced. */
    private void scheduleRenewal(Scope currentTerm, LogWriter writer, SourceArchiver archiver) {
        currentTerm.schedule(
                archiver.hasUnreachableSource()
                        ? POLLS_PER_LATE_RENEWAL * computePollDelayMillis()
                        : log.getPollDelayMillis(RENEWAL_MILLIS),
                () -> currentTerm.whenDone(renewLease(writer), _ -> scheduleRenewal(currentTerm, writer, archiver)));
    }

    private CompletableFuture<?> renewLease(LogWriter writer) {
        ByteWriter records = new ByteWriter();
        EncodedRecords.appendRecord(records, null, ByteSlice.EMPTY);
        return writer.commit(List.of(new RecordChunk(partition, records.toSlice())));
    }

    private void onFailure(Throwable failure) {
        LOGGER.info("This worker does not hold {}: {}", partition.topic(), failure.getMessage());
        closeTerm();
        endOffset = -1;
        scope.schedule(log.getPollDelayMillis(2 * RENEWAL_MILLIS), this::pollLease);
    }

    private void closeTerm() {
        if (term != null) {
            term.close();
            term = null;
        }
    }
}
