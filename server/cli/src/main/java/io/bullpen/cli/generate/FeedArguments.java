package io.bullpen.cli.generate;

import io.bullpen.benchmark.Workload;
import io.bullpen.cli.common.CommandException;
import io.bullpen.cli.common.Installation;
import io.bullpen.generator.options.Destination;
import io.bullpen.generator.options.FeedOptions;
import io.bullpen.generator.options.Layout;
import io.bullpen.generator.options.Sharding;
import io.bullpen.generator.options.StreamModel;
import io.bullpen.generator.options.SymbolMix;
import io.bullpen.plan.table.DataFormat;
import io.bullpen.plan.table.StreamTable;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options that determine a feed, whichever processes write it. */
public final class FeedArguments {
    @Option(
            names = "--workload",
            paramLabel = "DIRECTORY",
            description = "Holds schema.sql, whose streams the feed fills, and a CSV file per reference table.")
    private Path workloadDirectory = Installation.getWorkloadDirectory();

    @Mixin
    private ScheduleOptions schedule = new ScheduleOptions();

    @Option(names = "--seed", paramLabel = "N", description = "The same seed gives the same events.")
    private long seed = 1;

    @Option(
            names = "--topic",
            paramLabel = "NAME",
            description = "The topic, which is created if it does not exist. Default: the table's.")
    private @Nullable String topic;

    @Option(names = "--partitions", paramLabel = "N", description = "Each topic's partition count.")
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

    public Path getWorkloadDirectory() {
        return workloadDirectory;
    }

    /** Returns the options of each stream of the workload. */
    public SequencedMap<StreamTable, FeedOptions> buildOptions(Sharding parallelism) throws IOException {
        if (format != DataFormat.AVRO && format != DataFormat.JSON) {
            throw new CommandException(
                    "the generator cannot write %s; use --format avro or json".formatted(format.getSqlName()));
        }
        List<StreamTable> streams = Workload.readStreams(workloadDirectory);
        if (topic != null && streams.size() > 1) {
            throw new CommandException("--topic cannot apply to the %d streams of %s; set 'topic' in its schema.sql"
                    .formatted(streams.size(), workloadDirectory));
        }
        SequencedMap<StreamTable, FeedOptions> feeds = new LinkedHashMap<>();
        for (StreamTable stream : streams) {
            feeds.put(stream, buildStreamOptions(stream, streams, parallelism));
        }
        return feeds;
    }

    private FeedOptions buildStreamOptions(StreamTable stream, List<StreamTable> streams, Sharding parallelism)
            throws IOException {
        StreamModel model = StreamModel.readModel(stream, streams, workloadDirectory);
        Destination destination = new Destination(
                Objects.requireNonNullElse(topic, stream.topic()),
                partitionCount,
                Layout.parse(layout),
                format,
                Objects.requireNonNullElse(linger, Destination.DEFAULT.linger()),
                Objects.requireNonNullElse(heartbeatInterval, Duration.ZERO));
        return new FeedOptions(
                seed,
                schedule.buildSchedule(name -> listPartitions(name, stream, streams)),
                model.kind().hasSymbol()
                        ? trades.readSymbols(workloadDirectory)
                        : SymbolMix.ofHotInterval(trades.getHotInterval()),
                trades.buildModel(),
                schedule.buildDisorder(),
                destination,
                parallelism,
                model);
    }

    /** Returns the partitions of {@code stream} that {@code name} selects, which is one of {@code streams} or an index. */
    private IntStream listPartitions(String name, StreamTable stream, List<StreamTable> streams) {
        return streams.stream().map(StreamTable::name).anyMatch(name::equals)
                ? IntStream.range(0, name.equals(stream.name()) ? partitionCount : 0)
                : IntStream.of(Integer.parseInt(name));
    }
}
