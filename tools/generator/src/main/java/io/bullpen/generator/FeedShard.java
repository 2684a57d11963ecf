package io.bullpen.generator;

import io.bullpen.environment.log.LogAppender;
import io.bullpen.generator.options.Destination;
import io.bullpen.generator.options.Disorder;
import io.bullpen.generator.options.FeedOptions;
import io.bullpen.generator.options.Schedule;
import java.time.Duration;
import java.util.Arrays;

/** Writes some partitions of a feed, tick by tick, on one thread. */
final class FeedShard {
    /** About 16 KB of Avro, the default batch size of Kafka's producer. */
    private static final long PRELOAD_BATCH_TRADES = 350;

    private final FeedRun run;
    private final Schedule schedule;
    private final Destination destination;
    private final Disorder disorder;
    private final int[] partitions;
    private final WatermarkTimeline timeline;
    private final Market market;
    private final DelayQueue queue;
    private final RecordSender sender;

    /** By partition, the watermark that its buffered and sent records imply. */
    private final long[] bufferedWatermarks;

    /** Equals {@code bufferedWatermarks}, but does not advance while a partition is paused. */
    private final long[] scheduledWatermarks;

    private long tick;

    FeedShard(FeedRun run, TradeSampler sampler, int[] partitions, WatermarkTimeline timeline, LogAppender appender) {
        this.run = run;
        this.partitions = partitions;
        this.timeline = timeline;
        FeedOptions options = sampler.getOptions();
        schedule = options.schedule();
        destination = options.destination();
        disorder = options.disorder();
        market = new Market(options, sampler, run.getTimeNanos(0), partitions);
        queue = new DelayQueue(disorder.maxDelay());
        sender = new RecordSender(destination, appender, FeedEncoder.create(options, sampler), run.progress());
        bufferedWatermarks = new long[destination.partitionCount()];
        Arrays.fill(bufferedWatermarks, Long.MIN_VALUE);
        scheduledWatermarks = bufferedWatermarks.clone();
    }

    /** Returns when every trade that was created before the end, or before a stop, is acknowledged. */
    void writeFeed() {
        for (; tick < schedule.duration().plus(disorder.maxDelay()).toMillis(); tick++) {
            run.awaitTick(tick + 1);
            if (run.stopRequested().get()) {
                break;
            }
            if (tick < schedule.duration().toMillis()) {
                market.createTrades(tick, queue);
            }
            queue.drainTick(this::bufferTrades);
            sendDueRecords(listActivePartitions());
        }
        // The remaining trades keep their order, so waiting out their delays would not change which of them are late.
        for (long i = Math.max(
                        disorder.maxDelay().toMillis(), disorder.maxLateDelay().toMillis());
                i >= 0;
                i--) {
            queue.drainTick(this::bufferTrades);
        }
        recordWatermark(partitions);
        sender.sendTrades(partitions);
        sender.awaitAcknowledgements();
    }

    private void bufferTrades(TradeList trades) {
        sender.bufferTrades(trades);
        long latenessNanos = disorder.allowedLateness().toNanos();
        for (int i = 0; i < trades.size(); i++) {
            int partition = trades.getPartition(i);
            bufferedWatermarks[partition] =
                    Math.max(bufferedWatermarks[partition], trades.getTimeNanos(i) - latenessNanos);
        }
    }

    private int[] listActivePartitions() {
        return schedule.paced() && !schedule.pauses().isEmpty()
                ? Arrays.stream(partitions)
                        .filter(partition -> !schedule.isPaused(partition, tick))
                        .toArray()
                : partitions;
    }

    /** Records the watermark before sending, so that whoever sees a result can look up its send time. */
    private void sendDueRecords(int[] activePartitions) {
        if (endsInterval(destination.heartbeatInterval())) {
            long watermarkNanos =
                    run.getTimeNanos(tick + 1) - disorder.allowedLateness().toNanos();
            Arrays.stream(activePartitions).forEach(partition -> bufferedWatermarks[partition] = watermarkNanos);
            recordWatermark(activePartitions);
            sender.sendHeartbeats(activePartitions, watermarkNanos);
            return;
        }
        recordWatermark(activePartitions);
        if (schedule.paced()
                ? endsInterval(destination.linger())
                : sender.getBufferedTradeCount() >= PRELOAD_BATCH_TRADES * partitions.length) {
            sender.sendTrades(activePartitions);
        }
    }

    private boolean endsInterval(Duration interval) {
        return !interval.isZero() && (tick + 1) % interval.toMillis() == 0;
    }

    private void recordWatermark(int[] activePartitions) {
        for (int partition : activePartitions) {
            scheduledWatermarks[partition] = bufferedWatermarks[partition];
        }
        long lowest = Long.MAX_VALUE;
        for (int partition : partitions) {
            lowest = Math.min(lowest, scheduledWatermarks[partition]);
        }
        timeline.recordWatermark(lowest, run.getTimeNanos(tick));
    }
}
