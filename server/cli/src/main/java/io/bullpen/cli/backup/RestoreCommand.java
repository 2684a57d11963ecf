package io.bullpen.cli.backup;

import io.bullpen.catalog.Backup;
import io.bullpen.catalog.IndexEntry;
import io.bullpen.environment.BlobStore;
import io.bullpen.lifecycle.backup.BackupRestorer;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Restores a backup. */
@Command(name = "restore", description = "Continue the queries of a backup in a new cluster, which may be running.")
public final class RestoreCommand implements Callable<Integer> {
    @Spec
    private CommandSpec command = CommandSpec.create();

    @Mixin
    private BackupOptions options = new BackupOptions();

    @Option(
            names = "--repeat-results",
            description = "Allow result topics that have records. The rows since the backup are then written again.")
    private boolean repeatsResults;

    @Override
    public Integer call() throws IOException, InterruptedException {
        BlobStore source = options.openBackupStore();
        Backup backup = options.runAction(
                (cluster, scope) -> new BackupRestorer(cluster, source, scope, repeatsResults).restoreBackup());
        PrintWriter output = command.commandLine().getOut();
        output.printf("Restored the backup at %s. The results continue:%n", source.getUrl());
        BackupOptions.printStarts(output, backup);
        for (IndexEntry index : backup.catalog().indexes().values()) {
            output.printf(
                    "Not restored: index %s on %s (%s)%n",
                    index.name(), index.query(), String.join(", ", index.keyColumns()));
        }
        return 0;
    }
}
