package io.bullpen.generator;

import io.bullpen.data.ByteWriter;
import io.bullpen.generator.options.Destination;
import io.bullpen.generator.options.Disorder;
import io.bullpen.generator.options.FeedOptions;
import io.bullpen.generator.options.Schedule;
import io.bullpen.generator.options.Sharding;
import io.bullpen.generator.options.StreamModel;
import io.bullpen.generator.options.SymbolMix;
import io.bullpen.generator.options.TradeModel;
import java.time.Duration;
import java.util.stream.IntStream;

/** Produces the records of a feed in memory and in event-time order, for measurements that involve no log. */
public final class MemoryFeed {
    private static final Disorder NO_DISORDER =
            new Disorder(Duration.ZERO, Duration.ZERO, 0, Duration.ZERO, Duration.ZERO, Duration.ZERO);

    private final DelayQueue queue = new DelayQueue(Duration.ZERO);
    private final Market market;
    private final FeedEncoder encoder;
    private long tick;

    public MemoryFeed(
            long seed,
            Schedule schedule,
            SymbolMix symbols,
            StreamModel stream,
            Destination destination,
            long startNanos) {
        var options = new FeedOptions(
                seed, schedule, symbols, TradeModel.DEFAULT, NO_DISORDER, destination, Sharding.ofThreads(1), stream);
        var sampler = new TradeSampler(options);
        market = new Market(
                options,
                sampler,
                startNanos,
                IntStream.range(0, destination.partitionCount()).toArray());
        encoder = FeedEncoder.create(options, sampler);
    }

    /** Appends the trades of the next millisecond to {@code targets}, by partition, as {@code EncodedRecords}. */
    public void writeMillisecond(ByteWriter[] targets) {
        market.createTrades(tick++, queue);
        queue.drainTick(trades -> encoder.encodeEvents(trades, targets));
    }
}
