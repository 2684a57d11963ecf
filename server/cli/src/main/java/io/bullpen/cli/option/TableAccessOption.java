package io.bullpen.cli.option;

import io.bullpen.cli.local.ClusterAccess;
import io.bullpen.kafka.TableAccess;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Limits what the tables of a catalog can make a command use on the operator's host. */
public final class TableAccessOption {
    @Option(
            names = "--table-access",
            paramLabel = "LIST",
            description =
                    "The addresses, files and variables that table options may name. Default: the local cluster's, or with --kafka only addresses.")
    private @Nullable String entries;

    /** {@code localAccess} is null unless the command uses a local cluster. */
    TableAccess resolveAccess(@Nullable ClusterAccess localAccess) {
        if (entries != null) {
            return TableAccess.parseList(entries);
        }
        if (localAccess == null) {
            return TableAccess.ONLY_ADDRESSES;
        }
        return localAccess.credentialsDirectory() == null
                ? TableAccess.UNRESTRICTED
                : TableAccess.parseList(Objects.requireNonNullElse(localAccess.tableAccess(), ""));
    }
}
