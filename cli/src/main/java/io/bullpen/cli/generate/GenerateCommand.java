package io.bullpen.cli.generate;

import io.bullpen.cli.KafkaOptions;
import io.bullpen.generator.Generator;
import io.bullpen.generator.options.Destination;
import io.bullpen.generator.options.FeedOptions;
import io.bullpen.generator.options.Layout;
import io.bullpen.generator.options.Parallelism;
import io.bullpen.kafka.KafkaLogService;
import io.bullpen.plan.table.DataFormat;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Runs one instance of the synthetic feed. */
@Command(
        name = "generate",
        sortOptions = false,
        abbreviateSynopsis = true,
        description = "Write synthetic trades to Kafka.")
public final class GenerateCommand implements Callable<Integer> {
    @Spec
    private CommandSpec command = CommandSpec.create();

    @Mixin
    private KafkaOptions kafka = new KafkaOptions();

    @Mixin
    private ScheduleOptions schedule = new ScheduleOptions();

    @Option(names = "--seed", paramLabel = "N", description = "The same seed gives the same trades.")
    private long seed = 1;

    @Option(names = "--topic", paramLabel = "NAME", description = "The topic, which is created if it does not exist.")
    private String topic = Destination.DEFAULT.topic();

    @Option(names = "--partitions", paramLabel = "N", description = "The topic's partition count.")
    private int partitionCount = Destination.DEFAULT.partitionCount();

    @Option(names = "--layout", paramLabel = "LAYOUT", description = "scattered, keyed or by-venue.")
    private String layout = Destination.DEFAULT.layout().toString();

    @Option(names = "--format", paramLabel = "FORMAT", description = "avro or json.")
    private DataFormat format = Destination.DEFAULT.format();

    @Option(
            names = "--heartbeat-interval",
            paramLabel = "DURATION",
            description = "Send watermark heartbeats this often.")
    private @Nullable Duration heartbeatInterval;

    @Option(names = "--threads", paramLabel = "N", description = "Threads that create trades.")
    private int threadCount = Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 1, 4);

    @Option(
            names = "--instances",
            paramLabel = "N",
            description = "Processes that share the feed. Give all the same --start.")
    private int instanceCount = 1;

    @Option(names = "--instance", paramLabel = "INDEX", description = "This process's index among them.")
    private int instanceIndex;

    @Mixin
    private TradeOptions trades = new TradeOptions();

    @Override
    public Integer call() throws IOException, InterruptedException {
        Destination destination = new Destination(
                topic,
                partitionCount,
                Layout.parse(layout),
                format,
                Destination.DEFAULT.linger(),
                Objects.requireNonNullElse(heartbeatInterval, Duration.ZERO));
        FeedOptions options = new FeedOptions(
                seed,
                schedule.buildSchedule(),
                trades.readSymbols(),
                trades.buildModel(),
                schedule.buildDisorder(),
                destination,
                new Parallelism(instanceIndex, instanceCount, threadCount));
        try (KafkaLogService log = kafka.connectLog(Map.of("compression.type", "lz4"))) {
            Generator.createTopic(log, destination, Map.of());
            try (Generator generator = Generator.start(options, log::openAppender)) {
                generator.getCompletion().join();
                command.commandLine()
                        .getOut()
                        .printf(
                                "Wrote %,d trades from %s to %s to topic %s.%n",
                                generator.getProgress().getTradeCount(),
                                generator.getStart(),
                                generator.getEnd(),
                                topic);
            }
        }
        return 0;
    }
}
