package io.bullpen.kafka.producer;

import io.bullpen.kafka.batch.ProducerIdentity;
import io.bullpen.kafka.client.BrokerSession;
import java.util.List;
import org.apache.kafka.common.errors.ProducerFencedException;
import org.apache.kafka.common.requests.TransactionResult;
import org.jspecify.annotations.Nullable;

/**
 * Fences a writer whose commit has stalled. Kafka changes no epoch until all markers are written, so the fencer instead
 * registers a <em>tombstone</em>: a transactional ID that names the stalled commit. It then confirms that the commit is still
 * stalled. So the writer's next transaction begins after the registration, and finds the tombstone before it commits.
 */
public final class CommitFence {
    /** A commit gets a tombstone only after it has stalled for this long. */
    static final int MIN_STALL_MILLIS = 10_000;

    private final BrokerSession session;
    private final TransactionCoordinatorClient coordinator;
    private @Nullable ProducerIdentity lastCommitted;
    private Stopwatch lastCommitAge = new Stopwatch();

    public CommitFence(BrokerSession session, TransactionCoordinatorClient coordinator) {
        this.session = session;
        this.coordinator = coordinator;
    }

    static void registerTombstone(BrokerSession session, TransactionStatus stalled) {
        var _ = new TransactionCoordinatorClient(session, formatTombstoneId(stalled.getIdentity()))
                .initializeProducer();
    }

    /** Is {@link TransactionCoordinatorClient#commitTransaction}, but aborts and throws if the previous commit has a tombstone. */
    public ProducerIdentity commitTransaction(ProducerIdentity producer) {
        if (lastCommitted != null
                && lastCommitAge.getElapsedMillis() > MIN_STALL_MILLIS / 2
                && hasTombstone(lastCommitted)) {
            var _ = coordinator.endTransaction(producer, TransactionResult.ABORT);
            throw new ProducerFencedException("the writer was fenced while its previous commit was stalled");
        }
        lastCommitAge = new Stopwatch();
        lastCommitted = coordinator.commitTransaction(producer);
        return lastCommitted;
    }

    private boolean hasTombstone(ProducerIdentity committed) {
        List<String> ids = List.of(formatTombstoneId(committed));
        return !session.callWithRetries(() -> new TransactionInspector(session)
                        .describeTransactions(TransactionCoordinatorClient.findCoordinators(session, ids)))
                .isEmpty();
    }

    private static String formatTombstoneId(ProducerIdentity committed) {
        return committed.transactionalId() + ".fenced." + committed.id() + "." + committed.epoch();
    }
}
