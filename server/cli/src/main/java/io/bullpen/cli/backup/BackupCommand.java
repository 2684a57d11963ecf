package io.bullpen.cli.backup;

import io.bullpen.catalog.Backup;
import io.bullpen.environment.BlobStore;
import io.bullpen.lifecycle.backup.BackupWriter;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/** Writes a backup. */
@Command(name = "backup", description = "Copy the catalog and the state of a cluster, which may be running.")
public final class BackupCommand implements Callable<Integer> {
    @Spec
    private CommandSpec command = CommandSpec.create();

    @Mixin
    private BackupOptions options = new BackupOptions();

    @Override
    public Integer call() throws IOException, InterruptedException {
        BlobStore target = options.openBackupStore();
        Backup backup = options.runAction((cluster, scope) -> new BackupWriter(cluster, target, scope).writeBackup());
        PrintWriter output = command.commandLine().getOut();
        output.printf("Wrote a backup to %s. A restore continues:%n", target.getUrl());
        BackupOptions.printStarts(output, backup);
        return 0;
    }
}
