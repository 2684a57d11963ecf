package io.bullpen.cli.generate;

import static io.bullpen.cli.common.Durations.parseDuration;

import io.bullpen.generator.options.Disorder;
import io.bullpen.generator.options.Schedule;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that determine when trades happen and when they are sent. */
final class ScheduleOptions {
    private static final String BURST_SYNTAX = "AFTER:DURATION:RATE";
    private static final String PAUSE_SYNTAX = "AFTER:DURATION:STREAM|PARTITION[,...]";

    @Option(names = "--rate", paramLabel = "N", description = "Events per second, of all streams together.")
    private long rate = Schedule.DEFAULT_RATE;

    @Option(
            names = "--duration",
            paramLabel = "DURATION",
            defaultValue = "60s",
            description = "The span of event time.")
    private Duration duration = Duration.ZERO;

    @Option(names = "--preload", description = "Write past trades as fast as possible instead of pacing them.")
    private boolean preload;

    @Option(
            names = "--start",
            paramLabel = "INSTANT",
            description = "The first event time, such as 2027-01-08T14:30:00Z.")
    private @Nullable Instant start;

    @Option(
            names = "--burst",
            paramLabel = BURST_SYNTAX,
            description = "Change the rate for a time, as in 10s:1s:10000000.")
    private @Nullable List<String> bursts;

    @Option(
            names = "--pause",
            paramLabel = PAUSE_SYNTAX,
            description = "Hold back streams or partitions for a time, as in 5s:10s:trades or 5s:10s:0,1.")
    private @Nullable List<String> pauses;

    @Option(
            names = "--mean-delay",
            paramLabel = "DURATION",
            description = "The mean delay from event time to send time.")
    private Duration meanDelay = Disorder.DEFAULT.meanDelay();

    @Option(names = "--max-delay", paramLabel = "DURATION", description = "The cap on that delay.")
    private Duration maxDelay = Disorder.DEFAULT.maxDelay();

    @Option(names = "--late-share", paramLabel = "FRACTION", description = "The share of trades with a longer delay.")
    private double lateShare = Disorder.DEFAULT.lateShare();

    @Option(names = "--min-late-delay", paramLabel = "DURATION", description = "Their shortest delay.")
    private Duration minLateDelay = Disorder.DEFAULT.minLateDelay();

    @Option(names = "--max-late-delay", paramLabel = "DURATION", description = "Their longest delay.")
    private Duration maxLateDelay = Disorder.DEFAULT.maxLateDelay();

    @Option(
            names = "--allowed-lateness",
            paramLabel = "DURATION",
            description = "The table's lateness, by which heartbeats trail.")
    private Duration allowedLateness = Disorder.DEFAULT.allowedLateness();

    /** {@code partitionsByName} resolves an element of the list in a pause. */
    Schedule buildSchedule(Function<String, IntStream> partitionsByName) {
        return new Schedule(
                rate,
                duration,
                !preload,
                start,
                Tuples.parseTuples(bursts, BURST_SYNTAX, List.of(), ScheduleOptions::parseBurst),
                Tuples.parseTuples(pauses, PAUSE_SYNTAX, List.of(), fields -> parsePause(fields, partitionsByName)));
    }

    Disorder buildDisorder() {
        return new Disorder(meanDelay, maxDelay, lateShare, minLateDelay, maxLateDelay, allowedLateness);
    }

    private static Schedule.Burst parseBurst(String[] fields) {
        return new Schedule.Burst(parseDuration(fields[0]), parseDuration(fields[1]), Long.parseLong(fields[2]));
    }

    private static Schedule.Pause parsePause(String[] fields, Function<String, IntStream> partitionsByName) {
        Set<Integer> partitions = Arrays.stream(fields[2].split(","))
                .flatMapToInt(partitionsByName)
                .boxed()
                .collect(Collectors.toSet());
        return new Schedule.Pause(parseDuration(fields[0]), parseDuration(fields[1]), partitions);
    }
}
