package io.bullpen.console;

import io.bullpen.catalog.Json;
import io.bullpen.catalog.StreamEntry;
import io.bullpen.console.SideRecordDecoder.Entry;
import io.bullpen.dataflow.source.SideRecord;
import io.bullpen.environment.Futures;
import io.bullpen.environment.log.LogPartition;
import io.bullpen.environment.log.LogService;
import io.bullpen.environment.log.OffsetRange;
import io.bullpen.environment.log.PartitionScanner;
import io.bullpen.lifecycle.access.ReadAccess;
import io.javalin.http.ServiceUnavailableResponse;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/** Reads the newest late and rejected records of every stream that a user may read, the last written first. */
final class SideOutputTail {
    private static final int OFFSET_COUNT = 200;
    private static final int TIMEOUT_SECONDS = 10;
    private static final Json JSON = new Json();

    private SideOutputTail() {}

    static List<Entry> readRecords(ConsoleBackend backend, ReadAccess access) throws InterruptedException {
        List<CompletableFuture<List<Entry>>> tails = new ArrayList<>();
        for (StreamEntry stream : access.getCatalog().streams().values()) {
            String table = stream.table().name();
            if (access.canRead(table)) {
                tails.add(readTail(backend.log(), stream, backend.namespace().getLatePartition(table)));
                tails.add(readTail(backend.log(), stream, backend.namespace().getRejectedPartition(table)));
            }
        }
        try {
            return Futures.collectAll(tails).get(TIMEOUT_SECONDS, TimeUnit.SECONDS).stream()
                    .flatMap(List::stream)
                    .sorted(Comparator.comparingLong(Entry::writeEpochMillis).reversed())
                    .toList();
        } catch (ExecutionException | TimeoutException failure) {
            throw new ServiceUnavailableResponse(
                    "cannot read the side outputs (%s); check the brokers".formatted(failure));
        }
    }

    private static CompletableFuture<List<Entry>> readTail(LogService log, StreamEntry stream, LogPartition partition) {
        SideRecordDecoder decoder = new SideRecordDecoder(stream.table(), stream.schemaHistory());
        List<Entry> entries = new ArrayList<>();
        return log.listOffsets(partition.topic())
                .thenApply(offsets -> offsets.get(partition.index()))
                .thenApply(
                        stored -> new OffsetRange(Math.max(stored.start(), stored.end() - OFFSET_COUNT), stored.end()))
                .thenCompose(tail -> PartitionScanner.scanRange(
                        log,
                        Thread::startVirtualThread,
                        partition,
                        tail,
                        record -> entries.add(decoder.decodeEntry(
                                JSON.decodeValue(Objects.requireNonNull(record.getValue()), SideRecord.class),
                                record.getTimestampMillis()))))
                .thenApply(_ -> entries.reversed());
    }
}
