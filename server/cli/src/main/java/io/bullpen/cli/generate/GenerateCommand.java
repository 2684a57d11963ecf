package io.bullpen.cli.generate;

import io.bullpen.cli.option.KafkaOptions;
import io.bullpen.generator.Generator;
import io.bullpen.generator.options.FeedOptions;
import io.bullpen.kafka.KafkaLogService;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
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
        description = "Write synthetic trades, or the streams of another workload, to Kafka.")
public final class GenerateCommand implements Callable<Integer> {
    @Spec
    private CommandSpec command = CommandSpec.create();

    @Mixin
    private KafkaOptions kafka = new KafkaOptions();

    @Mixin
    private FeedArguments feed = new FeedArguments();

    @Option(names = "--threads", paramLabel = "N", description = "Threads that write each stream.")
    private int threadCount = Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 1, 4);

    @Mixin
    private InstanceOptions instances = new InstanceOptions();

    @Override
    public Integer call() throws IOException, InterruptedException {
        List<FeedOptions> streams = List.copyOf(
                feed.buildOptions(instances.createSharding(threadCount)).values());
        try (KafkaLogService log = kafka.connectLog()) {
            streams.forEach(stream -> Generator.createTopic(log, stream.destination(), Map.of()));
            try (Generator generator = Generator.start(streams, log::openAppender)) {
                generator.getCompletion().join();
                command.commandLine()
                        .getOut()
                        .printf(
                                "Wrote %,d events from %s to %s to topic %s.%n",
                                generator.getProgress().getTradeCount(),
                                generator.getStart(),
                                generator.getEnd(),
                                streams.stream()
                                        .map(stream -> stream.destination().topic())
                                        .collect(Collectors.joining(", ")));
            }
        }
        return 0;
    }
}
