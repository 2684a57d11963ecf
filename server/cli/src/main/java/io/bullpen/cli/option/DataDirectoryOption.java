package io.bullpen.cli.option;

import io.bullpen.cli.local.LocalCluster;
import java.nio.file.Path;
import picocli.CommandLine.Option;

/** Selects a local cluster. */
public final class DataDirectoryOption {
    @Option(names = "--data-dir", paramLabel = "DIRECTORY", description = "The local cluster's data and logs.")
    private Path directory = Path.of(".bullpen");

    public Path getDirectory() {
        return directory;
    }

    public LocalCluster openCluster() {
        return new LocalCluster(directory);
    }
}
