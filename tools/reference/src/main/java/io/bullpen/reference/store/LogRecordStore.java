package io.bullpen.reference.store;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.CatalogLog;
import io.bullpen.catalog.Namespace;
import io.bullpen.environment.log.FetchedRecords;
import io.bullpen.environment.log.LogPartition;
import io.bullpen.environment.log.LogReader;
import io.bullpen.environment.log.LogService;
import io.bullpen.environment.log.OffsetRange;
import io.bullpen.environment.log.PartitionFetch;
import io.bullpen.environment.log.RecordCursor;
import io.bullpen.environment.log.TopicDescription;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.stream.IntStream;

/** Reads from a {@link LogService}, with one reader for each concurrent call. Closing it leaves the log open. */
public final class LogRecordStore implements RecordStore, AutoCloseable {
    private final LogService log;
    private final Queue<LogReader> idleReaders = new ConcurrentLinkedQueue<>();

    public LogRecordStore(LogService log) {
        this.log = log;
    }

    public Catalog readCatalog(Namespace namespace) {
        return awaitResult(CatalogLog.readCatalog(log, namespace));
    }

    @Override
    public List<OffsetRange> listOffsets(String topic) {
        return awaitResult(log.describeTopic(topic)).isEmpty() ? List.of() : awaitResult(log.listOffsets(topic));
    }

    @Override
    public Optional<String> findTopicId(String topic) {
        return awaitResult(log.describeTopic(topic)).map(TopicDescription::id);
    }

    @Override
    public List<Page> fetchPages(List<PartitionFetch> requests, int maxWaitMillis) {
        return fetchRecords(requests, maxWaitMillis, (_, fetched) -> copyPage(fetched));
    }

    @Override
    public List<Long> visitPages(
            List<PartitionFetch> requests, int maxWaitMillis, BiConsumer<LogPartition, RecordCursor> visitor) {
        return fetchRecords(requests, maxWaitMillis, (partition, fetched) -> {
            visitor.accept(partition, fetched.records());
            return fetched.nextOffset();
        });
    }

    private <T> List<T> fetchRecords(
            List<PartitionFetch> requests, int maxWaitMillis, BiFunction<LogPartition, FetchedRecords, T> pageReader) {
        LogReader reader = Objects.requireNonNullElseGet(idleReaders.poll(), log::openReader);
        try {
            List<FetchedRecords> pages = awaitResult(reader.fetch(requests, maxWaitMillis));
            return IntStream.range(0, pages.size())
                    .mapToObj(index -> pageReader.apply(requests.get(index).partition(), pages.get(index)))
                    .toList();
        } finally {
            idleReaders.add(reader);
        }
    }

    @Override
    public void close() {
        idleReaders.forEach(LogReader::close);
    }

    private static Page copyPage(FetchedRecords fetched) {
        List<CommittedRecord> records = new ArrayList<>();
        while (fetched.records().advance()) {
            records.add(CommittedRecord.copyOf(fetched.records()));
        }
        return new Page(records, fetched.nextOffset());
    }

    /** Waits outside {@code join}, for which a fork-join pool would start another thread, and so open another reader. */
    private static <T> T awaitResult(CompletableFuture<T> future) {
        Semaphore completion = new Semaphore(0);
        var _ = future.whenComplete((_, _) -> completion.release());
        completion.acquireUninterruptibly();
        try {
            return future.join();
        } catch (CompletionException failure) {
            throw failure.getCause() instanceof RuntimeException cause ? cause : failure;
        }
    }
}
