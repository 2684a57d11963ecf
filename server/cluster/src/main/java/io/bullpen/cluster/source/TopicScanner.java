package io.bullpen.cluster.source;

import io.bullpen.catalog.StreamEntry;
import io.bullpen.data.Vector;
import io.bullpen.dataflow.source.RecordClassifier;
import io.bullpen.environment.log.FetchedRecords;
import io.bullpen.environment.log.LogPartition;
import io.bullpen.environment.log.LogReader;
import io.bullpen.environment.log.LogService;
import io.bullpen.environment.log.OffsetRange;
import io.bullpen.environment.log.PartitionFetch;
import io.bullpen.environment.log.RecordCursor;
import io.bullpen.environment.log.RegistryTransport;
import io.bullpen.formats.confluent.RegistryClient;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** Classifies the records in one offset range of each partition of a stream, with one fetch for all partitions. */
public final class TopicScanner {
    private static final int PARTITION_FETCH_BYTES = 256 << 10;
    private static final int FETCH_WAIT_MILLIS = 100;
    /** An open transaction hides the records after its first, and a statement waits only briefly for it. */
    private static final int MAX_EMPTY_FETCHES = 20;

    /** A statement that waits for a quota would also block those on the same object, which may reduce the load. */
    private static final int MAX_THROTTLE_MILLIS = 10_000;

    /** Replaces that limit if the quota is exceeded before the scan, whose bytes then delay the running queries. */
    private static final int MAX_CONTENDED_THROTTLE_MILLIS = 2000;

    private final StreamEntry stream;
    private final LogReader reader;
    private final RegistryTransport registry;
    private final Executor executor;
    private final List<OffsetRange> remainingRanges;
    private final Visitor visitor;
    private final RecordClassifier classifier;
    private final Vector[] columns;
    private final CompletableFuture<List<Long>> result = new CompletableFuture<>();
    private int emptyFetchCount;

    /** Receives the records of each partition in offset order. {@code classifier} holds the details of the record. */
    @FunctionalInterface
    public interface Visitor {
        void visitRecord(int partition, RecordCursor record, RecordClassifier.Kind kind, RecordClassifier classifier);
    }

    private TopicScanner(
            StreamEntry stream,
            LogReader reader,
            RegistryTransport registry,
            Executor executor,
            List<OffsetRange> ranges,
            Vector[] columns,
            Visitor visitor) {
        this.stream = stream;
        this.reader = reader;
        this.registry = registry;
        this.executor = executor;
        this.remainingRanges = new ArrayList<>(ranges);
        this.visitor = visitor;
        this.classifier = new RecordClassifier(stream);
        this.columns = columns;
    }

    public static Vector[] createColumns(StreamEntry stream) {
        return stream.table().columns().stream()
                .map(column -> new Vector(column.type()))
                .toArray(Vector[]::new);
    }

    /** Returns the offset reached in each partition, which is below the range's end after an open transaction. */
    public static CompletableFuture<List<Long>> scanRanges(
            LogService log, Executor executor, StreamEntry stream, List<OffsetRange> ranges, Visitor visitor) {
        return scanRanges(log, executor, stream, ranges, createColumns(stream), visitor);
    }

    /** Scans likewise, and decodes each record into row 0 of {@code columns} before it is visited. */
    public static CompletableFuture<List<Long>> scanRanges(
            LogService log,
            Executor executor,
            StreamEntry stream,
            List<OffsetRange> ranges,
            Vector[] columns,
            Visitor visitor) {
        LogReader reader =
                log.openReader(log.isFetchQuotaExceeded() ? MAX_CONTENDED_THROTTLE_MILLIS : MAX_THROTTLE_MILLIS);
        return scanRanges(log, reader, executor, stream, ranges, columns, visitor);
    }

    /** Scans likewise through {@code reader}, and closes it. */
    public static CompletableFuture<List<Long>> scanRanges(
            LogService log,
            LogReader reader,
            Executor executor,
            StreamEntry stream,
            List<OffsetRange> ranges,
            Vector[] columns,
            Visitor visitor) {
        TopicScanner scanner =
                new TopicScanner(stream, reader, log.getRegistryTransport(), executor, ranges, columns, visitor);
        scanner.fetchRemaining();
        return scanner.result.whenComplete((_, _) -> reader.close());
    }

    private void fetchRemaining() {
        List<PartitionFetch> requests = new ArrayList<>();
        for (int index = 0; index < remainingRanges.size(); index++) {
            OffsetRange range = remainingRanges.get(index);
            if (range.start() < range.end()) {
                LogPartition partition = new LogPartition(stream.table().topic(), index);
                requests.add(new PartitionFetch(partition, stream.topicId(), range.start(), PARTITION_FETCH_BYTES));
            }
        }
        if (requests.isEmpty() || emptyFetchCount == MAX_EMPTY_FETCHES) {
            result.complete(remainingRanges.stream().map(OffsetRange::start).toList());
            return;
        }
        var _ = reader.fetch(requests, FETCH_WAIT_MILLIS)
                .thenComposeAsync(responses -> visitResponses(requests, responses), executor)
                .exceptionally(failure -> {
                    result.completeExceptionally(failure);
                    return null;
                });
    }

    private CompletableFuture<Void> visitResponses(List<PartitionFetch> requests, List<FetchedRecords> responses) {
        List<OffsetRange> previousRanges = List.copyOf(remainingRanges);
        for (int index = 0; index < requests.size(); index++) {
            int partition = requests.get(index).partition().index();
            if (!visitRecords(partition, responses.get(index))) {
                return resolveSchemas(partition, responses.get(index));
            }
        }
        emptyFetchCount = remainingRanges.equals(previousRanges) ? emptyFetchCount + 1 : 0;
        fetchRemaining();
        return CompletableFuture.allOf();
    }

    private CompletableFuture<Void> resolveSchemas(int partition, FetchedRecords fetched) {
        return new RegistryClient(registry, stream.table(), stream.table().format())
                .resolveSchemas(
                        classifier.getHistory(),
                        classifier
                                .collectUnknownSchemaIds(partition, fetched.records())
                                .ids(),
                        partition,
                        fetched.endOffset())
                .thenAcceptAsync(
                        found -> {
                            classifier.setHistory(classifier.getHistory().plus(found));
                            fetchRemaining();
                        },
                        executor);
    }

    /** Returns false if it stops at a record whose schema is unknown. */
    private boolean visitRecords(int partition, FetchedRecords fetched) {
        long endOffset = remainingRanges.get(partition).end();
        RecordCursor records = fetched.records();
        while (records.advance() && records.getOffset() < endOffset) {
            for (Vector column : columns) {
                column.reset(1);
            }
            RecordClassifier.Kind kind = classifier.classifyRecord(partition, records, columns, 0);
            if (kind == RecordClassifier.Kind.UNKNOWN_SCHEMA) {
                remainingRanges.set(partition, new OffsetRange(records.getOffset(), endOffset));
                return false;
            }
            visitor.visitRecord(partition, records, kind, classifier);
        }
        remainingRanges.set(partition, new OffsetRange(Math.min(fetched.nextOffset(), endOffset), endOffset));
        return true;
    }
}
