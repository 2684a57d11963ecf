package io.bullpen.generator;

import io.bullpen.generator.options.FeedOptions;
import io.bullpen.generator.options.Schedule;
import io.bullpen.generator.options.StreamModel;
import io.bullpen.generator.options.TradeModel;
import java.util.Arrays;
import java.util.SplittableRandom;

/**
 * Creates the events of a feed in event-time order. A price depends on every earlier event of its symbol, in any stream
 * and partition, so each shard simulates all prices and keeps its own events. Shards therefore never communicate.
 */
final class Market {
    static final long TICK_NANOS = 1_000_000;

    private static final long TICKS_PER_SECOND = 1000;
    private static final long MICROS_PER_TICK = 1000;
    private static final long NANOS_PER_MICRO = 1000;
    private static final double PRICE_UNITS = 10_000;

    private final Schedule schedule;
    private final StreamModel stream;
    private final TradeModel.Prices model;
    private final TradeSampler sampler;
    private final long startNanos;
    private final boolean[] ownedPartitions;
    private final SplittableRandom random;
    private final double[] unscaledStartPrices;

    /** The price of each symbol divided by its start price. */
    private final double[] priceFactors;

    private int[] tickSymbols = {};
    private long nextTradeId;

    /** The fraction of a trade that earlier ticks left over, times {@code TICKS_PER_SECOND}. */
    private long remainder;

    Market(FeedOptions options, TradeSampler sampler, long startNanos, int[] partitions) {
        this.sampler = sampler;
        this.startNanos = startNanos;
        schedule = options.schedule();
        stream = options.stream();
        model = options.trades().prices();
        ownedPartitions = new boolean[options.destination().partitionCount()];
        Arrays.stream(partitions).forEach(partition -> ownedPartitions[partition] = true);
        random = new SplittableRandom(options.seed());
        unscaledStartPrices = random.doubles(options.symbols().names().size())
                .map(fraction ->
                        PRICE_UNITS * model.minStart() * StrictMath.pow(model.maxStart() / model.minStart(), fraction))
                .toArray();
        priceFactors = new double[unscaledStartPrices.length];
        Arrays.fill(priceFactors, 1);
    }

    /** Adds the shard's trades of {@code tick}, which follows the tick of the previous call, to {@code queue}. */
    void createTrades(long tick, DelayQueue queue) {
        remainder += schedule.getRateAt(tick);
        int tradeCount = (int) (remainder / TICKS_PER_SECOND);
        remainder %= TICKS_PER_SECOND;
        drawSymbols(tick, tradeCount);
        double minFactor = 1 / model.maxFactor();
        for (int i = 0; i < tradeCount; i++) {
            long tradeId = nextTradeId++;
            int symbol = tickSymbols[i];
            double factor = priceFactors[symbol] * (1 + model.volatility() * random.nextGaussian());
            priceFactors[symbol] = Math.clamp(factor, minFactor, model.maxFactor());
            if (!stream.hasEvent(tradeId)) {
                continue;
            }
            long elapsedNanos = tick * TICK_NANOS + i * MICROS_PER_TICK / tradeCount * NANOS_PER_MICRO;
            int partition = sampler.drawPartition(tradeId, startNanos + elapsedNanos, symbol);
            if (ownedPartitions[partition]) {
                long unscaledPrice = Math.round(unscaledStartPrices[symbol] * priceFactors[symbol]);
                queue.getBucket((elapsedNanos + sampler.drawDelayNanos(tradeId)) / TICK_NANOS)
                        .addTrade(tradeId, startNanos + elapsedNanos, unscaledPrice, symbol, partition);
            }
        }
    }

    /** Is a pass of its own, so that the cache misses of the alias table overlap. */
    private void drawSymbols(long tick, int tradeCount) {
        tickSymbols = tickSymbols.length < tradeCount ? new int[tradeCount] : tickSymbols;
        int hotSymbol = sampler.drawHotSymbol(tick);
        for (int i = 0; i < tradeCount; i++) {
            tickSymbols[i] = sampler.drawSymbol(nextTradeId + i, hotSymbol);
        }
    }
}
