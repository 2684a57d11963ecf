package io.bullpen.generator.options;

/** Everything that determines a feed. Instances of one feed differ only in {@code parallelism}. */
public record FeedOptions(
        long seed,
        Schedule schedule,
        SymbolMix symbols,
        TradeModel trades,
        Disorder disorder,
        Destination destination,
        Parallelism parallelism) {
    public FeedOptions {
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
}
