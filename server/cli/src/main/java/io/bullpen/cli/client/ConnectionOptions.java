package io.bullpen.cli.client;

import io.bullpen.cli.option.DataDirectoryOption;
import java.io.IOException;
import java.sql.Connection;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Selects the coordinator that executes SQL. */
public final class ConnectionOptions {
    @Mixin
    private DataDirectoryOption directory = new DataDirectoryOption();

    @Option(
            names = "--url",
            paramLabel = "URL",
            showDefaultValue = Visibility.NEVER,
            description = "postgresql://user@host:port/bullpen. Default: the local cluster.")
    private @Nullable String url;

    public Connection openConnection() throws IOException {
        return url != null
                ? SqlConnections.openConnection(url, System.getenv())
                : SqlConnections.openConnection(directory.openCluster().requireSqlUrl());
    }
}
