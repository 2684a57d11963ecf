package io.bullpen.cluster.worker;

import io.bullpen.catalog.Namespace;
import io.bullpen.cluster.control.SystemTopics;
import io.bullpen.data.ByteSlice;
import io.bullpen.data.ByteWriter;
import io.bullpen.data.EncodedRecords;
import io.bullpen.environment.WorkQueue;
import io.bullpen.environment.log.FetchedRecords;
import io.bullpen.environment.log.LogPartition;
import io.bullpen.environment.log.LogReader;
import io.bullpen.environment.log.LogService;
import io.bullpen.environment.log.LogWriter;
import io.bullpen.environment.log.PartitionFetch;
import io.bullpen.environment.log.RecordChunk;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.IntFunction;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Commits synthetic records to temporary topics and reads them, so that the JIT compilers of this process and of new brokers have optimized that
 * path before the first results. A compiler discards its code at the first case that it has not seen. So new writers and unused
 * partitions keep appearing, and the batches have all sizes.
 */
final class LogWarmer {
    // The compiler counts calls and iterations, and needs about 15,000 appends and a million records.
    private static final int MAX_TOPIC_COUNT = 8;
    private static final int PARTITIONS_PER_TOPIC = 10;
    private static final int MAX_WRITER_COUNT = 12;
    private static final int CONCURRENT_WRITER_COUNT = 2;
    private static final int TRANSACTION_COUNT = 480;

    /** More workers share the topics and transactional IDs of this many. */
    private static final int FULL_WORKER_COUNT = 4;

    private static final int FETCH_BYTES = 1 << 20;
    private static final int FETCH_WAIT_MILLIS = 50;
    private static final int MAX_BATCH_RECORDS = 4000;
    private static final int BATCH_COUNT = 200;

    private final LogService log;
    private final Namespace namespace;
    private final WorkQueue queue;
    private final BooleanSupplier condition;
    private final List<ByteSlice> batches;
    private final int firstNumber;
    private final int topicCount;
    private final int writerCount;
    private final AtomicInteger commitCount = new AtomicInteger();

    /** Is number {@code workerIndex} of {@code workerCount}, and stops early once {@code condition} is false. Any thread may call that. */
    LogWarmer(
            LogService log,
            Namespace namespace,
            WorkQueue queue,
            int workerIndex,
            int workerCount,
            BooleanSupplier condition) {
        firstNumber = workerIndex * MAX_WRITER_COUNT;
        topicCount = Math.clamp(MAX_TOPIC_COUNT * FULL_WORKER_COUNT / workerCount, 1, MAX_TOPIC_COUNT);
        writerCount = Math.clamp(
                MAX_WRITER_COUNT * FULL_WORKER_COUNT / workerCount, CONCURRENT_WRITER_COUNT, MAX_WRITER_COUNT);
        this.log = log;
        this.namespace = namespace;
        this.queue = queue;
        this.condition = condition;
        RandomGenerator random = new SplittableRandom(0);
        batches = Stream.generate(() -> createBatch(random)).limit(BATCH_COUNT).toList();
    }

    /** Returns the number of transactions, once the topics have been deleted. */
    CompletableFuture<Integer> warmLog() {
        CompletableFuture<?> written = runForEach(
                        topicCount, topic -> SystemTopics.createWarmUpTopic(log, getName(topic), PARTITIONS_PER_TOPIC))
                .thenCompose(_ -> writeAndRead());
        return written.handle((_, _) -> topicCount)
                .thenCompose(count -> runForEach(count, topic -> log.deleteTopic(getName(topic))))
                .thenCombine(written, (_, _) -> commitCount.get());
    }

    private String getName(int number) {
        return namespace.getWarmUpName(firstNumber + number);
    }

    private LogPartition getPartition(int index) {
        return new LogPartition(getName(index % topicCount), index / topicCount);
    }

    private CompletableFuture<Void> writeAndRead() {
        CompletableFuture<Void> written = runForEach(CONCURRENT_WRITER_COUNT, this::runWriters);
        LogReader reader = log.openReader();
        CompletableFuture<Void> read = readRecords(reader, new long[topicCount * PARTITIONS_PER_TOPIC], written)
                .whenComplete((_, _) -> reader.close());
        return CompletableFuture.allOf(written, read);
    }

    /** Fetches from {@code offsets}, by partition, until {@code written} is complete. */
    private CompletableFuture<Void> readRecords(LogReader reader, long[] offsets, CompletableFuture<?> written) {
        if (written.isDone()) {
            return CompletableFuture.allOf();
        }
        List<PartitionFetch> fetches = IntStream.range(0, offsets.length)
                .mapToObj(index -> new PartitionFetch(getPartition(index), null, offsets[index], FETCH_BYTES))
                .toList();
        return reader.fetch(fetches, FETCH_WAIT_MILLIS)
                .thenCompose(results -> readRecords(
                        reader,
                        results.stream().mapToLong(FetchedRecords::nextOffset).toArray(),
                        written));
    }

    private static CompletableFuture<Void> runForEach(int count, IntFunction<CompletableFuture<?>> action) {
        return CompletableFuture.allOf(
                IntStream.range(0, count).mapToObj(action).toArray(CompletableFuture<?>[]::new));
    }

    /** Runs writer number {@code index}, and then its successors. */
    private CompletableFuture<Void> runWriters(int index) {
        if (index >= writerCount || !isUseful()) {
            return CompletableFuture.allOf();
        }
        return log.openWriter(getName(index))
                .thenCompose(writer -> commitTransactions(
                                writer, new SplittableRandom(index), TRANSACTION_COUNT / writerCount)
                        .whenComplete((_, _) -> writer.close()))
                .thenCompose(_ -> runWriters(index + CONCURRENT_WRITER_COUNT));
    }

    private CompletableFuture<Void> commitTransactions(LogWriter writer, RandomGenerator random, int count) {
        if (count == 0 || writer.getThrottleMillis() > 0 || !isUseful()) {
            return CompletableFuture.allOf();
        }
        int partitionCount = topicCount * PARTITIONS_PER_TOPIC;
        int usedCount = Math.min(partitionCount, partitionCount / 2 + commitCount.getAndIncrement() / MAX_TOPIC_COUNT);
        List<RecordChunk> chunks = IntStream.range(0, usedCount)
                .filter(index -> index == 0 || random.nextInt(5) > 0)
                .mapToObj(index -> new RecordChunk(getPartition(index), batches.get(random.nextInt(BATCH_COUNT))))
                .toList();
        return writer.startWrite(chunks, /* commits= */ true, queue)
                .written()
                .thenCompose(_ -> commitTransactions(writer, random, count - 1));
    }

    private boolean isUseful() {
        return !log.isQuotaExceeded() && condition.getAsBoolean();
    }

    /** Most batches have a few records, and about one in a hundred has thousands. */
    private static ByteSlice createBatch(RandomGenerator random) {
        ByteWriter records = new ByteWriter();
        for (int count = (int) Math.pow(MAX_BATCH_RECORDS, Math.pow(random.nextDouble(), 4)); count > 0; count--) {
            String key = "key-" + random.nextInt(20);
            String value = (key + "," + random.nextInt(1000) + ",").repeat(random.nextInt(50) == 0 ? 8 : 2);
            EncodedRecords.appendRecord(
                    records, random.nextInt(20) == 0 ? null : ByteSlice.ofUtf8(key), ByteSlice.ofUtf8(value));
        }
        return records.toSlice();
    }
}
