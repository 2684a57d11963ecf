package io.bullpen.kafka;

import io.bullpen.kafka.batch.BatchEncoder;
import io.bullpen.kafka.client.BrokerSession;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** What the writer and the appender share: writes run in order, and the first failure is final. */
abstract sealed class BatchProducer implements AutoCloseable permits KafkaLogAppender, KafkaLogWriter {
    final BrokerSession session;
    final BatchEncoder encoder;

    BatchProducer(BrokerSession session, BatchEncoder encoder) {
        this.session = session;
        this.encoder = encoder;
    }

    /** Queues {@code write}. Its failure closes the session, so nothing can follow a gap or join an open transaction. */
    final <T> CompletableFuture<T> submitWrite(String action, Supplier<T> write) {
        return session.submitOperation(action, () -> {
            try {
                return write.get();
            } catch (RuntimeException | Error e) {
                session.close();
                throw e;
            }
        });
    }

    @Override
    public final void close() {
        session.close();
    }
}
