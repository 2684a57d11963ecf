package io.bullpen.dataflow.source;

import io.bullpen.catalog.StreamEntry;
import io.bullpen.dataflow.protocol.TaskSettings;
import io.bullpen.environment.WorkQueue;
import io.bullpen.environment.log.FetchedRecords;
import io.bullpen.environment.log.RecordCursor;
import io.bullpen.plan.table.SchemaHistory;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Lets idle threads of the worker decode a partition that has most of a reader's backlog. They take the batches of a
 * fetch from its end, while the reader proceeds from its start. The reader alone applies the watermark, in offset
 * order, so results do not depend on who decoded a record.
 *
 * <pre>
 * | batch | batch | batch | batch | batch |
 *   reader -->            <-- other threads
 * </pre>
 */
final class SharedDecoding {
    /** More decoders would wait for the reader, which still copies and routes each row. */
    private static final int MAX_DECODER_COUNT = 4;

    /** The runs of a fetch take at most this many times its requested bytes. */
    private static final long MAX_EXPANSION = 4;

    /** Decoding is shared once a partition's backlog exceeds this fraction of a step's rows. */
    private static final int HEAVY_BACKLOG_DIVISOR = 16;

    private final StreamEntry stream;
    private final WorkQueue queue;
    private final int maxFetchBytes;
    private final long minBacklog;
    private final AtomicLong freeBytes = new AtomicLong();

    // This object's monitor guards the remaining fields.
    private final Deque<RunDecoder> freeDecoders = new ArrayDeque<>();
    private final Deque<Job> unclaimedJobs = new ArrayDeque<>();
    private final List<CompletableFuture<List<RunDecoder.Run>>> claimedJobs = new ArrayList<>();
    private long firstClaimedOffset = Long.MAX_VALUE;
    private int claimedDecoderCount;

    /** The finished runs by their first offset. Only the reader uses it. */
    private final NavigableMap<Long, RunDecoder.Run> runs = new TreeMap<>();

    private record Job(int partition, RecordCursor.Batch batch, SchemaHistory history) {}

    SharedDecoding(StreamEntry stream, TaskSettings settings, WorkQueue queue) {
        this.stream = stream;
        this.queue = queue;
        maxFetchBytes = settings.maxFetchBytes();
        minBacklog = settings.maxStepRows() / HEAVY_BACKLOG_DIVISOR;
    }

    /** Returns the partition of {@code selected} that has most of the backlog of all {@code partitions}, if that is large. */
    @Nullable
    SourcePartition findHeavyPartition(List<SourcePartition> partitions, List<SourcePartition> selected) {
        long threshold = Math.max(
                partitions.stream().mapToLong(SourcePartition::getBacklog).sum() / 3 * 2, minBacklog);
        return selected.stream()
                .filter(partition ->
                        partition.getBacklog() > threshold && !stream.table().hasArrays())
                .findFirst()
                .orElse(null);
    }

    /**
     * Offers the records at {@code resultIndex} as soon as they arrive, because the reader may be busy. Other threads decode them
     * only when they have no other work.
     */
    CompletableFuture<List<FetchedRecords>> shareFetch(
            CompletableFuture<List<FetchedRecords>> fetch, int partition, int resultIndex, SchemaHistory history) {
        return fetch.thenApply(results -> {
            if (offerBatches(partition, results.get(resultIndex).records(), history)) {
                for (int count = Math.min(MAX_DECODER_COUNT, queue.getParallelism() - 1); count > 0; count--) {
                    queue.executeItem(Long.MAX_VALUE, this::decodeBatches);
                }
            }
            return results;
        });
    }

    /** Offers the batches of a fetch to {@link #decodeBatches}, and returns true if there are any. */
    private synchronized boolean offerBatches(int partition, RecordCursor records, SchemaHistory history) {
        freeBytes.set(MAX_EXPANSION * maxFetchBytes);
        records.listBatches().forEach(batch -> unclaimedJobs.add(new Job(partition, batch, history)));
        return !unclaimedJobs.isEmpty();
    }

    /** Decodes offered batches while there are any. Any thread may call it. */
    private void decodeBatches() {
        for (Runnable job = claimJob(); job != null; job = claimJob()) {
            job.run();
        }
    }

    /** Returns the run that contains {@code offset}, if any. It waits for at most one batch per thread. */
    RunDecoder.@Nullable Run findRun(long offset) {
        for (CompletableFuture<List<RunDecoder.Run>> job : takeJobs(offset)) {
            job.join().forEach(run -> runs.put(run.firstOffset(), run));
        }
        Map.Entry<Long, RunDecoder.Run> entry = runs.floorEntry(offset);
        return entry != null && offset < entry.getKey() + entry.getValue().recordCount() ? entry.getValue() : null;
    }

    /** Returns when no other thread reads the fetch, whose buffer the next one reuses. */
    void finishFetch() {
        takeJobs(Long.MAX_VALUE).forEach(CompletableFuture::join);
        runs.clear();
    }

    /** Withdraws the batches that the reader has reached. Returns all claimed jobs once it reaches one of them. */
    private synchronized List<CompletableFuture<List<RunDecoder.Run>>> takeJobs(long readerOffset) {
        while (!unclaimedJobs.isEmpty() && unclaimedJobs.getFirst().batch().firstOffset() <= readerOffset) {
            unclaimedJobs.removeFirst();
        }
        if (readerOffset < firstClaimedOffset) {
            return List.of();
        }
        List<CompletableFuture<List<RunDecoder.Run>>> jobs = List.copyOf(claimedJobs);
        claimedJobs.clear();
        firstClaimedOffset = Long.MAX_VALUE;
        return jobs;
    }

    private synchronized @Nullable Runnable claimJob() {
        if (unclaimedJobs.isEmpty() || freeBytes.get() <= 0 || claimedDecoderCount == MAX_DECODER_COUNT) {
            return null;
        }
        Job job = unclaimedJobs.removeLast();
        firstClaimedOffset = job.batch().firstOffset();
        claimedDecoderCount++;
        RunDecoder decoder = freeDecoders.isEmpty() ? new RunDecoder(stream, maxFetchBytes) : freeDecoders.pop();
        // A failure reaches the reader through the dependent future.
        CompletableFuture<Void> start = new CompletableFuture<>();
        claimedJobs.add(start.thenApply(_ -> decoder.decodeBatch(
                        job.partition(), job.batch().opener().get(), job.history(), freeBytes))
                .whenComplete((_, _) -> releaseDecoder(decoder)));
        return () -> start.complete(null);
    }

    private synchronized void releaseDecoder(RunDecoder decoder) {
        claimedDecoderCount--;
        freeDecoders.push(decoder);
    }
}
