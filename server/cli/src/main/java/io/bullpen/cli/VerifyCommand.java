package io.bullpen.cli;

import io.bullpen.cli.option.KafkaOptions;
import io.bullpen.cli.option.TableAccessOption;
import io.bullpen.environment.log.LogService;
import io.bullpen.reference.verification.LiveFeed;
import io.bullpen.reference.verification.OutputVerifier;
import io.bullpen.reference.verification.VerificationOptions;
import io.bullpen.reference.verification.VerificationReport;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
        name = "verify",
        description = "Compare the committed output with the reference. Fails on a difference, or if no row is final.")
final class VerifyCommand implements Callable<Integer> {
    @Spec
    private CommandSpec command = CommandSpec.create();

    @Mixin
    private KafkaOptions kafka = new KafkaOptions();

    @Mixin
    private TableAccessOption tableAccess = new TableAccessOption();

    @Option(names = "--query", paramLabel = "NAME", split = ",", description = "Compare only these queries.")
    private @Nullable List<String> queryNames;

    @Option(
            names = "--timeout",
            paramLabel = "DURATION",
            defaultValue = "30s",
            description = "How long to wait for missing rows without progress.")
    private Duration timeout = Duration.ZERO;

    @Option(names = "--sample-queries", paramLabel = "N", description = "Compare a random sample of this many queries.")
    private @Nullable Integer sampledQueryCount;

    @Option(names = "--sample-keys", paramLabel = "FRACTION", description = "Compare this fraction of the result keys.")
    private double keyFraction = 1;

    @Option(names = "--seed", paramLabel = "N", description = "The seed of the sample. Default: random.")
    private @Nullable Long seed;

    @Option(
            names = "--follow",
            paramLabel = "SILENCE",
            description = "Compare beside a running feed, until no source has grown for this long.")
    private @Nullable Duration maxSilence;

    @Override
    public Integer call() throws IOException, InterruptedException {
        VerificationOptions options =
                VerificationOptions.of(timeout).withQueries(Objects.requireNonNullElse(queryNames, List.of()));
        if (sampledQueryCount != null || keyFraction != 1) {
            options = options.withSample(
                    Objects.requireNonNullElse(sampledQueryCount, Integer.MAX_VALUE),
                    keyFraction,
                    Objects.requireNonNullElse(seed, new SplittableRandom().nextLong()));
        }
        try (LogService log = kafka.connectRoutingLog(tableAccess)) {
            Duration limit = maxSilence;
            VerificationReport report = limit == null
                    ? OutputVerifier.verifyOutput(log, kafka.getNamespace(), options)
                    : OutputVerifier.followOutput(
                            log,
                            kafka.getNamespace(),
                            options,
                            LiveFeed.pollUntil(silence -> silence.compareTo(limit) >= 0));
            command.commandLine().getOut().println(report.formatText());
            return report.isSuccess() ? 0 : 1;
        }
    }
}
