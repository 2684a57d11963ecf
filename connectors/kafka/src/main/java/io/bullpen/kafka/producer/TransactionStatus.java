package io.bullpen.kafka.producer;

import io.bullpen.environment.log.LogPartition;
import io.bullpen.kafka.batch.ProducerIdentity;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.TransactionState;
import org.apache.kafka.common.message.DescribeTransactionsResponseData;

/**
 * What a coordinator knows about the last transaction of {@code transactionalId}.
 *
 * @param partitions empty once the transaction has ended
 * @param startMillis by the coordinator's clock
 */
record TransactionStatus(
        String transactionalId,
        long producerId,
        short epoch,
        TransactionState state,
        Set<LogPartition> partitions,
        long startMillis,
        int timeoutMillis) {
    static TransactionStatus parseResponse(DescribeTransactionsResponseData.TransactionState response) {
        Set<LogPartition> partitions = response.topics().stream()
                .flatMap(topic -> topic.partitions().stream().map(index -> new LogPartition(topic.topic(), index)))
                .collect(Collectors.toSet());
        return new TransactionStatus(
                response.transactionalId(),
                response.producerId(),
                response.producerEpoch(),
                TransactionState.parse(response.transactionState()),
                partitions,
                response.transactionStartTimeMs(),
                response.transactionTimeoutMs());
    }

    /** Returns the current epoch, which ending a transaction with the legacy protocol does not change. */
    ProducerIdentity getIdentity() {
        return new ProducerIdentity(transactionalId, producerId, epoch, /* legacyProtocol= */ true);
    }

    /** Describes the unknown last transaction of the producer that had this ID until it expired. */
    TransactionStatus forExpiredProducer(long expiredProducerId) {
        return new TransactionStatus(
                transactionalId,
                expiredProducerId,
                epoch,
                TransactionState.EMPTY,
                Set.of(),
                /* startMillis= */ -1,
                TransactionTimeouts.UNCHECKED_MILLIS);
    }

    boolean hasEnded() {
        return !isOpen() && !isCommitting() && !isAborting();
    }

    boolean isOpen() {
        return state == TransactionState.ONGOING;
    }

    boolean isCommitting() {
        return state == TransactionState.PREPARE_COMMIT;
    }

    boolean isAborting() {
        return state == TransactionState.PREPARE_ABORT || state == TransactionState.PREPARE_EPOCH_FENCE;
    }

    boolean isRepair() {
        return hasFlagOf(TransactionTimeouts.REPAIR_MILLIS);
    }

    /** Returns true if the transaction is aborted, and neither fencing nor a repair has completed since. */
    boolean isAborted() {
        return state == TransactionState.COMPLETE_ABORT || (state == TransactionState.EMPTY && isRepair());
    }

    /** Returns true if only the log shows whether the last transaction was aborted. */
    boolean isUnchecked() {
        return hasFlagOf(TransactionTimeouts.UNCHECKED_MILLIS);
    }

    /** Returns true if a fencer has replaced the start and the partitions of the writer's last transaction. */
    boolean isFromFencer() {
        return isRepair() || isUnchecked();
    }

    private boolean hasFlagOf(int flaggedMillis) {
        return TransactionTimeouts.getFlag(timeoutMillis) == TransactionTimeouts.getFlag(flaggedMillis);
    }
}
