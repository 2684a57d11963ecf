package io.bullpen.dataflow.sink;

import io.bullpen.environment.Scope;
import io.bullpen.environment.WorkQueue;
import io.bullpen.environment.log.LogWriter;
import io.bullpen.environment.log.RecordChunk;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Writes one transaction and its position record. A large one is written in parts, of which the writer compresses one at a time. */
final class CommitAttempt {
    private final Transaction transaction;
    private final LogWriter writer;
    private final Scope scope;
    private final WorkQueue workQueue;
    private final long maxPartBytes;
    private final long startMillis;

    private CompletableFuture<Void> copied = CompletableFuture.allOf();
    private int writtenCount;
    private boolean abandoned;

    CommitAttempt(Transaction transaction, LogWriter writer, Scope scope, WorkQueue workQueue, long maxPartBytes) {
        this.transaction = transaction;
        this.writer = writer;
        this.scope = scope;
        this.workQueue = workQueue;
        this.maxPartBytes = maxPartBytes;
        startMillis = scope.getElapsedMillis();
    }

    Transaction getTransaction() {
        return transaction;
    }

    long getStartMillis() {
        return startMillis;
    }

    boolean isAbandoned() {
        return abandoned;
    }

    /** Returns a future that completes when the writer no longer reads the transaction's pages. */
    CompletableFuture<Void> getCopied() {
        return copied;
    }

    /** Returns true if the transaction will never be committed by this attempt. */
    boolean tryAbandon() {
        abandoned = writer.tryAbandon();
        return abandoned;
    }

    /** Writes the remaining entries and {@code progress}, and commits. */
    CompletableFuture<?> writeEntries(RecordChunk progress) {
        List<RecordChunk> part = new ArrayList<>();
        for (long byteCount = 0; byteCount < maxPartBytes && writtenCount < transaction.entries.size(); ) {
            Transaction.Entry entry = transaction.entries.get(writtenCount++);
            part.add(new RecordChunk(entry.partition(), entry.records().readBytes()));
            byteCount += entry.records().getLength();
        }
        boolean commits = writtenCount == transaction.entries.size();
        if (commits) {
            part.add(progress);
        }
        LogWriter.Write write = writer.startWrite(part, commits, workQueue);
        copied = write.copied();
        return commits
                ? write.written()
                : write.written()
                        .thenComposeAsync(
                                _ -> abandoned
                                        ? CompletableFuture.allOf()
                                        : writeEntries(progress).thenAccept(_ -> {}),
                                scope);
    }
}
