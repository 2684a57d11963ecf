package io.bullpen.generator;

import io.bullpen.data.ByteSlice;
import io.bullpen.data.ByteWriter;
import io.bullpen.environment.log.LogAppender;
import io.bullpen.environment.log.LogPartition;
import io.bullpen.environment.log.RecordChunk;
import io.bullpen.generator.options.Destination;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** Buffers a shard's records by partition and appends them. It blocks while too much is unacknowledged. */
final class RecordSender {
    private static final String HEARTBEAT_HEADER = "bullpen.watermark";
    private static final long MAX_IN_FLIGHT_BYTES = 32 << 20;
    private static final int MAX_IN_FLIGHT_APPENDS = 1024;

    private final String topic;
    private final LogAppender appender;
    private final FeedEncoder encoder;
    private final FeedProgress progress;
    private final ByteWriter[] buffers;
    private final int[] bufferedCounts;
    private final Deque<Append> inFlight = new ArrayDeque<>();
    private long inFlightBytes;
    private long bufferedTradeCount;

    RecordSender(Destination destination, LogAppender appender, FeedEncoder encoder, FeedProgress progress) {
        this.appender = appender;
        this.encoder = encoder;
        this.progress = progress;
        topic = destination.topic();
        buffers = Stream.generate(ByteWriter::new)
                .limit(destination.partitionCount())
                .toArray(ByteWriter[]::new);
        bufferedCounts = new int[buffers.length];
    }

    long getBufferedTradeCount() {
        return bufferedTradeCount;
    }

    void bufferTrades(TradeList trades) {
        encoder.encodeEvents(trades, buffers);
        bufferedTradeCount += trades.size();
        for (int i = 0; i < trades.size(); i++) {
            bufferedCounts[trades.getPartition(i)]++;
        }
    }

    void sendTrades(int[] partitions) {
        List<RecordChunk> chunks = Arrays.stream(partitions)
                .filter(partition -> bufferedCounts[partition] > 0)
                .mapToObj(
                        partition -> new RecordChunk(new LogPartition(topic, partition), buffers[partition].toSlice()))
                .toList();
        if (chunks.isEmpty()) {
            return;
        }
        CompletableFuture<Void> acknowledgement = appender.append(chunks);
        long byteCount =
                chunks.stream().mapToLong(chunk -> chunk.records().length()).sum();
        int[] sentCounts = new int[buffers.length];
        for (int partition : partitions) {
            sentCounts[partition] = bufferedCounts[partition];
            bufferedTradeCount -= bufferedCounts[partition];
            bufferedCounts[partition] = 0;
            buffers[partition].setLength(0);
        }
        trackAppend(new Append(acknowledgement.thenRun(() -> progress.addTrades(sentCounts, byteCount)), byteCount));
    }

    /** Sends the buffered trades of {@code partitions}, which the heartbeat must not overtake, and then a heartbeat. */
    void sendHeartbeats(int[] partitions, long watermarkNanos) {
        if (partitions.length == 0) {
            return;
        }
        sendTrades(partitions);
        CompletableFuture<Void> acknowledgement = appender.appendHeaderRecord(
                Arrays.stream(partitions)
                        .mapToObj(partition -> new LogPartition(topic, partition))
                        .toList(),
                HEARTBEAT_HEADER,
                ByteSlice.ofUtf8(Instant.EPOCH.plusNanos(watermarkNanos).toString()));
        trackAppend(new Append(acknowledgement.thenRun(() -> progress.addHeartbeats(partitions)), 0));
    }

    void awaitAcknowledgements() {
        while (!inFlight.isEmpty()) {
            awaitOldestAppend();
        }
    }

    private void trackAppend(Append append) {
        inFlight.add(append);
        inFlightBytes += append.byteCount();
        while (inFlightBytes > MAX_IN_FLIGHT_BYTES
                || inFlight.size() > MAX_IN_FLIGHT_APPENDS
                || (!inFlight.isEmpty() && inFlight.getFirst().completion().isDone())) {
            awaitOldestAppend();
        }
    }

    private void awaitOldestAppend() {
        Append oldest = inFlight.removeFirst();
        oldest.completion().join();
        inFlightBytes -= oldest.byteCount();
    }

    private record Append(CompletableFuture<Void> completion, long byteCount) {}
}
