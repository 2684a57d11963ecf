package io.bullpen.cli.generate;

import io.bullpen.cli.common.CommandException;
import io.bullpen.generator.options.ColumnModel;
import io.bullpen.generator.options.Destination;
import io.bullpen.generator.options.FeedOptions;
import io.bullpen.generator.options.Layout;
import io.bullpen.generator.options.Sharding;
import io.bullpen.generator.options.SymbolMix;
import io.bullpen.plan.table.DataFormat;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options that determine a feed, whichever processes write it. */
public final class FeedArguments {
    @Mixin
    private ScheduleOptions schedule = new ScheduleOptions();

    @Option(names = "--seed", paramLabel = "N", description = "The same seed gives the same trades.")
    private long seed = 1;

    @Option(names = "--topic", paramLabel = "NAME", description = "The topic, which is created if it does not exist.")
    private String topic = Destination.DEFAULT.topic();

    @Option(names = "--partitions", paramLabel = "N", description = "The topic's partition count.")
    private int partitionCount = Destination.DEFAULT.partitionCount();

    @Option(names = "--layout", paramLabel = "LAYOUT", description = "scattered, keyed, by-venue or uneven.")
    private String layout = Destination.DEFAULT.layout().toString();

    @Option(names = "--format", paramLabel = "FORMAT", description = "avro or json.")
    private DataFormat format = Destination.DEFAULT.format();

    @Option(
            names = "--linger",
            paramLabel = "DURATION",
            description = "The time between the appends of a paced feed. Default: 5ms.")
    private @Nullable Duration linger;

    @Option(
            names = "--heartbeat-interval",
            paramLabel = "DURATION",
            description = "Send watermark heartbeats this often.")
    private @Nullable Duration heartbeatInterval;

    @Mixin
    private TradeOptions trades = new TradeOptions();

    /** {@code workloadDirectory} holds the default list of symbols. {@code columns} is empty for trades. */
    public FeedOptions buildOptions(Sharding parallelism, Path workloadDirectory, List<ColumnModel> columns)
            throws IOException {
        if (format != DataFormat.AVRO && format != DataFormat.JSON) {
            throw new CommandException(
                    "the generator cannot write %s; use --format avro or json".formatted(format.getSqlName()));
        }
        Destination destination = new Destination(
                topic,
                partitionCount,
                Layout.parse(layout),
                format,
                Objects.requireNonNullElse(linger, Destination.DEFAULT.linger()),
                Objects.requireNonNullElse(heartbeatInterval, Duration.ZERO));
        return new FeedOptions(
                seed,
                schedule.buildSchedule(),
                columns.isEmpty()
                        ? trades.readSymbols(workloadDirectory)
                        : SymbolMix.ofHotInterval(trades.getHotInterval()),
                trades.buildModel(),
                schedule.buildDisorder(),
                destination,
                parallelism,
                columns);
    }
}
