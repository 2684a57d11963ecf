package io.bullpen.faults.simulation;

import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.LongStream;

/** Runs a range of seeds on all cores. The arguments are the first seed and the number of seeds. */
public final class SimulationMain {
    private static final int MAX_FAILURE_COUNT = 10;

    private SimulationMain() {}

    public static void main(String[] arguments) {
        long firstSeed = Long.parseLong(arguments[0]);
        long seedCount = Long.parseLong(arguments[1]);
        Path spillDirectory = Path.of(System.getProperty("java.io.tmpdir"));
        List<AssertionError> failures = new CopyOnWriteArrayList<>();
        List<Scenario.Summary> summaries = LongStream.range(firstSeed, firstSeed + seedCount)
                .parallel()
                .filter(_ -> failures.size() < MAX_FAILURE_COUNT)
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
