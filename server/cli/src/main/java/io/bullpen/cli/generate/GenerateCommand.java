package io.bullpen.cli.generate;

import io.bullpen.cli.common.Installation;
import io.bullpen.cli.option.KafkaOptions;
import io.bullpen.generator.Generator;
import io.bullpen.generator.options.FeedOptions;
import io.bullpen.generator.options.Sharding;
import io.bullpen.kafka.KafkaLogService;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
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
    private FeedArguments feed = new FeedArguments();

    @Option(names = "--threads", paramLabel = "N", description = "Threads that create trades.")
    private int threadCount = Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 1, 4);

    @Option(
            names = "--instances",
            paramLabel = "N",
            description = "Processes that share the feed. Give all the same --start.")
    private int instanceCount = 1;

    @Option(names = "--instance", paramLabel = "INDEX", description = "This process's index among them.")
    private int instanceIndex;

    @Override
    public Integer call() throws IOException, InterruptedException {
        FeedOptions options = feed.buildOptions(
                new Sharding(instanceIndex, instanceCount, threadCount),
                Installation.getWorkloadDirectory(),
                List.of());
        try (KafkaLogService log = kafka.connectLog()) {
            Generator.createTopic(log, options.destination(), Map.of());
            try (Generator generator = Generator.start(options, log::openAppender)) {
                generator.getCompletion().join();
                command.commandLine()
                        .getOut()
                        .printf(
                                "Wrote %,d trades from %s to %s to topic %s.%n",
                                generator.getProgress().getTradeCount(),
                                generator.getStart(),
                                generator.getEnd(),
                                options.destination().topic());
            }
        }
        return 0;
    }
}
