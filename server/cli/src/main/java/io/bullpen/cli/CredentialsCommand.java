package io.bullpen.cli;

import io.bullpen.security.Credentials;
import io.bullpen.security.CredentialsGenerator;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
        name = "credentials",
        description = "Create the TLS certificate and the administrator's password of a cluster.")
final class CredentialsCommand implements Callable<Integer> {
    @Spec
    private CommandSpec command = CommandSpec.create();

    @Parameters(paramLabel = "DIRECTORY", description = "A new directory.", showDefaultValue = Visibility.NEVER)
    private Path directory = Path.of("");

    @Option(
            names = "--hosts",
            paramLabel = "HOST",
            split = ",",
            description = "The names or addresses by which clients reach the coordinators.")
    private @Nullable List<String> hosts;

    @Override
    public Integer call() throws IOException {
        Credentials credentials =
                CredentialsGenerator.createDirectory(directory, Objects.requireNonNullElse(hosts, List.of()));
        command.commandLine()
                .getOut()
                .printf(
                        "Copy %s to every host, and pass it to each coordinator and worker as --credentials. Then connect with:%n"
                                + "psql 'postgresql://%s@%s:7400/bullpen?%s'%n",
                        directory,
                        Credentials.ADMINISTRATOR,
                        hosts == null ? "localhost" : hosts.getFirst(),
                        credentials.formatUrlParameters());
        return 0;
    }
}
