package io.bullpen.console;

import io.bullpen.catalog.Json;
import io.bullpen.catalog.StreamEntry;
import io.bullpen.dataflow.source.SideRecord;
import io.bullpen.environment.Futures;
import io.bullpen.environment.log.LogPartition;
import io.bullpen.environment.log.LogService;
import io.bullpen.environment.log.OffsetRange;
import io.bullpen.environment.log.PartitionScanner;
import io.bullpen.environment.log.RecordCursor;
import io.bullpen.plan.table.DataFormat;
import io.bullpen.plan.table.StreamTable;
import io.javalin.http.ServiceUnavailableResponse;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/** Reads the newest late and rejected records of every stream. */
final class SideOutputTail {
    private static final int OFFSET_COUNT = 100;
    private static final int PREVIEW_BYTES = 120;
    private static final int TIMEOUT_SECONDS = 10;
    private static final Json JSON = new Json();

    /** {@code value} is the beginning of the source record: text for JSON, and hexadecimal for Avro. */
    record Entry(
            String table,
            int partition,
            long offset,
            String reason,
            String detail,
            @Nullable String watermark,
            String value) {}

    private SideOutputTail() {}

    static List<Entry> readRecords(ConsoleBackend backend) throws InterruptedException {
        List<CompletableFuture<List<Entry>>> tails = new ArrayList<>();
        for (StreamEntry stream : backend.control().getCatalog().streams().values()) {
            StreamTable table = stream.table();
            tails.add(readTail(backend.log(), table, backend.namespace().getLatePartition(table.name())));
            tails.add(readTail(backend.log(), table, backend.namespace().getRejectedPartition(table.name())));
        }
        try {
            return Futures.collectAll(tails).get(TIMEOUT_SECONDS, TimeUnit.SECONDS).stream()
                    .flatMap(List::stream)
                    .toList();
        } catch (ExecutionException | TimeoutException failure) {
            throw new ServiceUnavailableResponse(
                    "cannot read the side outputs (%s); check the brokers".formatted(failure));
        }
    }

    private static CompletableFuture<List<Entry>> readTail(LogService log, StreamTable table, LogPartition partition) {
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
                        record -> entries.add(decodeEntry(table, record))))
                .thenApply(_ -> entries.reversed());
    }

    private static Entry decodeEntry(StreamTable table, RecordCursor cursor) {
        SideRecord record = JSON.decodeValue(Objects.requireNonNull(cursor.getValue()), SideRecord.class);
        byte[] value = Objects.requireNonNullElse(record.value(), new byte[0]);
        int length = Math.min(value.length, PREVIEW_BYTES);
        String preview = table.format() == DataFormat.JSON
                ? new String(value, 0, length, StandardCharsets.UTF_8)
                : HexFormat.of().formatHex(value, 0, length);
        return new Entry(
                table.name(),
                record.partition(),
                record.offset(),
                record.reason(),
                record.detail(),
                record.watermark(),
                preview);
    }
}
