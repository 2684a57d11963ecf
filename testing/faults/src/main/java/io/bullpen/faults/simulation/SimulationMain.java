package io.bullpen.faults.simulation;

import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.LongStream;

/** Runs a range of seeds on all cores. The arguments are {@code FIRST_SEED SEED_COUNT [MAX_FAILURE_COUNT]}. */
public final class SimulationMain {
    private static final int DEFAULT_MAX_FAILURE_COUNT = 10;

    private SimulationMain() {}

    public static void main(String[] arguments) {
        long firstSeed = Long.parseLong(arguments[0]);
        long seedCount = Long.parseLong(arguments[1]);
        int maxFailureCount = arguments.length > 2 ? Integer.parseInt(arguments[2]) : DEFAULT_MAX_FAILURE_COUNT;
        Path spillDirectory = Path.of(System.getProperty("java.io.tmpdir"));
        List<AssertionError> failures = new CopyOnWriteArrayList<>();
        List<Scenario.Summary> summaries = LongStream.range(firstSeed, firstSeed + seedCount)
                .parallel()
                .filter(_ -> failures.size() < maxFailureCount)
                .boxed()
                .<Scenario.Summary>mapMulti((seed, results) -> {
                    try {
                        results.accept(Scenario.runSeed(seed, spillDirectory));
                    } catch (AssertionError failure) {
                        failures.add(failure);
                        System.out.println(failure.getMessage());
                    }
                })
                .toList();
        summaries.stream().reduce(Scenario.Summary::add).ifPresent(System.out::println);
        System.out.println(summaries.size() + " passed, " + failures.size() + " failed");
        if (!failures.isEmpty()) {
            throw failures.getFirst();
        }
    }
}
