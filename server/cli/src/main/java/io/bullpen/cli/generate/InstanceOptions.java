package io.bullpen.cli.generate;

import io.bullpen.generator.options.Sharding;
import picocli.CommandLine.Option;

/** The options that divide a feed among processes. */
public final class InstanceOptions {
    @Option(
            names = "--instances",
            paramLabel = "N",
            description = "Processes that share the feed. Give all the same --start.")
    private int instanceCount = 1;

    @Option(names = "--instance", paramLabel = "INDEX", description = "This process's index among them.")
    private int instanceIndex;

    public Sharding createSharding(int threadCount) {
        return new Sharding(instanceIndex, instanceCount, threadCount);
    }
}
