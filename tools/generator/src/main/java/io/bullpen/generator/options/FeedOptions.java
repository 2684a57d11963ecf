package io.bullpen.generator.options;

import java.util.List;
import java.util.Optional;

/**
 * Everything that determines a feed. Instances of one feed differ only in {@code parallelism}.
 *
 * @param columns the columns that replace those of a trade, or an empty list for trades
 */
public record FeedOptions(
        long seed,
        Schedule schedule,
        SymbolMix symbols,
        TradeModel trades,
        Disorder disorder,
        Destination destination,
        Sharding parallelism,
        List<ColumnModel> columns) {
    public FeedOptions(
            long seed,
            Schedule schedule,
            SymbolMix symbols,
            TradeModel trades,
            Disorder disorder,
            Destination destination,
            Sharding parallelism) {
        this(seed, schedule, symbols, trades, disorder, destination, parallelism, List.of());
    }

    public FeedOptions {
        columns = List.copyOf(columns);
        if (!columns.isEmpty() && destination.layout() == Layout.BY_VENUE) {
            throw new IllegalArgumentException(
                    "The layout by-venue needs the columns of the trades table; use scattered, keyed or uneven");
        }
        if (!columns.isEmpty()
                && columns.stream().noneMatch(ColumnModel::canBeKey)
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

    /** Returns the column that takes the role of the symbol, unless this is a feed of trades or no column can. */
    public Optional<ColumnModel> findKeyColumn() {
        return columns.stream().filter(ColumnModel::canBeKey).findFirst();
    }
}
