package io.bullpen.kafka.batch;

import io.bullpen.data.ByteSlice;
import io.bullpen.data.ByteWriter;
import io.bullpen.data.lz4.CompressionPolicy;
import io.bullpen.data.lz4.RecordsCompressor;
import io.bullpen.environment.WorkQueue;
import io.bullpen.environment.log.LogPartition;
import io.bullpen.environment.log.RecordChunk;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.apache.kafka.common.record.internal.CompressionType;

/** Turns {@link io.bullpen.data.EncodedRecords} into record batches, on the calling thread or as work items. Thread-safe. */
public final class BatchEncoder {
    /** Keeps an uncompressed batch well below the default limit of a topic. */
    private static final int MAX_UNCOMPRESSED_PAYLOAD_BYTES = 500 << 10;

    /** Bounds the memory that a reader needs for a batch of very repetitive records. */
    private static final int MAX_COMPRESSION_RATIO = 3;

    /** A work item takes whole partitions until it has this many bytes, which is about a millisecond of work. */
    private static final int MIN_ITEM_BYTES = 1 << 20;

    /** Results wait for these items, so they precede those of any step. */
    private static final long ITEM_RANK = 0;

    private static final ThreadLocal<BatchBuilder> BUILDERS = ThreadLocal.withInitial(BatchBuilder::new);

    private final PagePool pool;
    private final CompressionType compression;
    private final Supplier<CompressionPolicy> policies;
    private final int maxPayloadBytes;
    private final int maxFramedBytes;
    private final Map<String, BatchBuilder.Format> formatsByTopic = new ConcurrentHashMap<>();

    /** Consecutive records of a partition, which share no batch with any others. */
    private static final class Run {
        final LogPartition partition;
        final List<ByteSlice> slices = new ArrayList<>();
        long byteCount;
        List<OutgoingBatch> batches = List.of();

        Run(LogPartition partition) {
            this.partition = partition;
        }
    }

    /** Creates an encoder that compresses as a stock producer does. */
    public BatchEncoder(PagePool pool, CompressionType compression, int maxCompressedBytes) {
        this(pool, compression, maxCompressedBytes, () -> CompressionPolicy.SMALLEST);
    }

    /**
     * {@code compression} is {@code NONE} or {@code LZ4}, and {@code policies} is called for each topic. A partition takes one batch
     * per round of replication, so a compressed batch is filled up to {@code maxCompressedBytes}.
     */
    public BatchEncoder(
            PagePool pool, CompressionType compression, int maxCompressedBytes, Supplier<CompressionPolicy> policies) {
        this.pool = pool;
        this.compression = compression;
        this.policies = policies;
        maxPayloadBytes = compression == CompressionType.LZ4 ? maxCompressedBytes : MAX_UNCOMPRESSED_PAYLOAD_BYTES;
        maxFramedBytes = Math.min(MAX_COMPRESSION_RATIO * maxPayloadBytes, RecordFramer.MAX_BATCH_BYTES);
    }

    /** Limits the uncompressed size of later batches for {@code topic}. */
    public void limitBatchBytes(String topic, int maxBytes) {
        formatsByTopic.put(topic, getFormat(topic).limitFramedBytes(maxBytes));
    }

    /** Copies {@code chunks} into as few batches as the size limit allows. */
    public BatchSet encodeChunks(List<RecordChunk> chunks) {
        BatchSet batches = new BatchSet(pool);
        List<Run> runs = listRuns(chunks, Long.MAX_VALUE);
        buildBatches(runs, batches);
        return addBatches(runs, batches);
    }

    /** Is {@link #encodeChunks} in parallel items of {@code queue}. It reads no chunk after the result has completed. */
    public CompletableFuture<BatchSet> encodeChunks(List<RecordChunk> chunks, WorkQueue queue) {
        BatchSet batches = new BatchSet(pool);
        List<Run> runs = listRuns(chunks, queue.getParallelism() == 1 ? Long.MAX_VALUE : maxFramedBytes * 3L / 4);
        List<CompletableFuture<?>> items = new ArrayList<>();
        for (int start = 0, end = 0; start < runs.size(); start = end) {
            for (long byteCount = 0; byteCount < MIN_ITEM_BYTES && end < runs.size(); end++) {
                byteCount += runs.get(end).byteCount;
            }
            List<Run> itemRuns = runs.subList(start, end);
            items.add(CompletableFuture.runAsync(
                    () -> buildBatches(itemRuns, batches), item -> queue.executeItem(ITEM_RANK, item)));
        }
        return CompletableFuture.allOf(items.toArray(CompletableFuture<?>[]::new))
                .whenComplete((_, failure) -> {
                    if (failure != null) {
                        batches.close();
                    }
                })
                .thenApply(_ -> addBatches(runs, batches));
    }

    /** Returns for each partition one record with a null key, a null value and the given header. */
    public BatchSet encodeHeaderRecords(List<LogPartition> partitions, String headerName, ByteSlice headerValue) {
        ByteWriter fields = new ByteWriter();
        fields.writeByte(0); // attributes
        fields.writeVarint(0); // timestamp delta
        fields.writeVarint(0); // offset delta
        fields.writeVarint(-1); // key length
        fields.writeVarint(-1); // value length
        fields.writeVarint(1); // header count
        fields.writeString(headerName);
        fields.writeSlice(headerValue);
        ByteWriter record = new ByteWriter();
        record.writeSlice(fields.toSlice());
        BatchSet batches = new BatchSet(pool);
        for (LogPartition partition : partitions) {
            batches.addBatch(
                    partition, BUILDERS.get().buildBatch(record.toSlice(), getFormat(partition.topic()), batches));
        }
        return batches;
    }

    /** Returns the runs of one partition after another. A run ends before the chunk that would take it beyond {@code maxBytes}. */
    private static List<Run> listRuns(List<RecordChunk> chunks, long maxBytes) {
        Map<LogPartition, List<Run>> runsByPartition = new LinkedHashMap<>();
        for (RecordChunk chunk : chunks) {
            List<Run> runs = runsByPartition.computeIfAbsent(chunk.partition(), _ -> new ArrayList<>());
            int byteCount = RecordsCompressor.getRecordBytes(chunk.records());
            if (runs.isEmpty() || runs.getLast().byteCount + byteCount > maxBytes) {
                runs.add(new Run(chunk.partition()));
            }
            runs.getLast().slices.add(chunk.records());
            runs.getLast().byteCount += byteCount;
        }
        return runsByPartition.values().stream().flatMap(List::stream).toList();
    }

    private void buildBatches(List<Run> runs, BatchSet owner) {
        for (Run run : runs) {
            run.batches = BUILDERS.get().buildBatches(run.slices, getFormat(run.partition.topic()), owner);
        }
    }

    private static BatchSet addBatches(List<Run> runs, BatchSet batches) {
        runs.forEach(run -> run.batches.forEach(batch -> batches.addBatch(run.partition, batch)));
        return batches;
    }

    private BatchBuilder.Format getFormat(String topic) {
        return formatsByTopic.computeIfAbsent(
                topic, _ -> new BatchBuilder.Format(compression, policies.get(), maxPayloadBytes, maxFramedBytes));
    }
}
