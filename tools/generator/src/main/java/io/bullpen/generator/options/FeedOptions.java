package io.bullpen.generator.options;

import java.util.Optional;

/**
 * Everything that determines one stream of a feed. Instances differ only in {@code parallelism}, and streams only in
 * {@code stream}, their topic and their pauses.
 */
public record FeedOptions(
        long seed,
        Schedule schedule,
        SymbolMix symbols,
        TradeModel trades,
        Disorder disorder,
        Destination destination,
        Sharding parallelism,
        StreamModel stream) {
    public FeedOptions(
            long seed,
            Schedule schedule,
            SymbolMix symbols,
            TradeModel trades,
            Disorder disorder,
            Destination destination,
            Sharding parallelism) {
        this(seed, schedule, symbols, trades, disorder, destination, parallelism, StreamModel.ONLY_TRADES);
    }

    public FeedOptions {
        if (!stream.kind().hasSymbol() && destination.layout() == Layout.BY_VENUE) {
            throw new IllegalArgumentException(
                    "The layout by-venue needs the columns of trades or quotes; use scattered, keyed or uneven");
        }
        if (!stream.kind().hasSymbol()
                && stream.columns().stream().noneMatch(ColumnModel::canBeKey)
                && (destination.layout() == Layout.KEYED
                        || !symbols.hotInterval().isZero())) {
            throw new IllegalArgumentException(
                    "The layout keyed and a hot interval need a key column; give a VARCHAR, INT or BIGINT column a skew, no NULLs and at most 1,000,000 values");
        }
        Ranges.checkRange("instance count", parallelism.instanceCount(), 1, destination.partitionCount());
        if (parallelism.instanceCount() > 1 && schedule.start() == null) {
            throw new IllegalArgumentException(
                    "A feed of %d instances has no start time; give every instance the same one"
                            .formatted(parallelism.instanceCount()));
        }
        for (Schedule.Pause pause : schedule.pauses()) {
            pause.partitions()
                    .forEach(partition ->
                            Ranges.checkRange("paused partition", partition, 0, destination.partitionCount() - 1));
        }
    }

    /** Returns this feed with {@code newSchedule}, for one instance. */
    public FeedOptions withSchedule(Schedule newSchedule) {
        return new FeedOptions(
                seed,
                newSchedule,
                symbols,
                trades,
                disorder,
                destination,
                Sharding.ofThreads(parallelism.threadCount()),
                stream);
    }

    /** Returns the column that takes the role of the symbol, unless this is a feed of trades or no column can. */
    public Optional<ColumnModel> findKeyColumn() {
        return stream.columns().stream().filter(ColumnModel::canBeKey).findFirst();
    }
}
