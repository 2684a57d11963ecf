package io.bullpen.cli.backup;

import io.bullpen.catalog.Backup;
import io.bullpen.catalog.DataflowEntry;
import io.bullpen.cli.common.CommandException;
import io.bullpen.cli.option.KafkaOptions;
import io.bullpen.cli.option.TableAccessOption;
import io.bullpen.dataflow.checkpoint.CheckpointStorage;
import io.bullpen.environment.BlobStore;
import io.bullpen.environment.Scope;
import io.bullpen.environment.ThreadScheduler;
import io.bullpen.environment.log.LogService;
import io.bullpen.lifecycle.backup.BackupRestorer;
import io.bullpen.sql.ValueText;
import io.bullpen.storage.BlobStores;
import java.io.IOException;
import java.io.PrintWriter;
import java.net.URI;
import java.nio.file.Path;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Selects a cluster with its state, and the location of a backup. */
final class BackupOptions {
    @Parameters(paramLabel = "LOCATION", description = "The backup: a directory, or s3://BUCKET/PREFIX.")
    private String location = "";

    @Mixin
    private KafkaOptions kafka = new KafkaOptions();

    @Mixin
    private TableAccessOption tableAccess = new TableAccessOption();

    @Option(
            names = "--state-url",
            paramLabel = "URL",
            description = "The --state-url of the nodes. Default: the local cluster's, or none.")
    private @Nullable String stateUrl;

    BlobStore openBackupStore() {
        return openStore(
                "LOCATION",
                location.contains("://")
                        ? location
                        : Path.of(location).toAbsolutePath().toUri().toString());
    }

    /** Runs {@code action} in a scope of its own, and waits for it. */
    Backup runAction(BiFunction<CheckpointStorage, Scope, CompletableFuture<Backup>> action)
            throws IOException, InterruptedException {
        String url = stateUrl != null ? stateUrl : kafka.findLocalStateUrl();
        BlobStore blobs = url == null ? null : openStore("--state-url", url);
        try (LogService log = kafka.connectRoutingLog(tableAccess)) {
            CheckpointStorage storage = new CheckpointStorage(log, kafka.getNamespace(), blobs);
            CompletableFuture<Backup> result = new CompletableFuture<>();
            Scope scope = new Scope(new ThreadScheduler("backup"), result::completeExceptionally);
            scope.execute(() -> scope.whenDone(action.apply(storage, scope), backup -> {
                scope.close();
                result.complete(backup);
            }));
            return result.join();
        }
    }

    /** Prints, for each group of queries that run together, the event time of their state in {@code backup}. */
    static void printStarts(PrintWriter output, Backup backup) {
        for (DataflowEntry dataflow : backup.catalog().dataflows().values()) {
            backup.catalog().listQueries(dataflow.id()).stream()
                    .filter(entry -> entry.isCurrent())
                    .collect(Collectors.groupingBy(
                            entry -> BackupRestorer.getStartNanos(backup.catalog(), entry),
                            TreeMap::new,
                            Collectors.counting()))
                    .forEach((startNanos, queryCount) -> output.printf(
                            "  %d %s on %s from %s%n",
                            queryCount,
                            queryCount == 1 ? "query" : "queries",
                            String.join(", ", dataflow.listTables()),
                            ValueText.formatStart(startNanos)));
        }
    }

    private static BlobStore openStore(String label, String url) {
        try {
            return BlobStores.openStore(URI.create(url));
        } catch (IllegalArgumentException failure) {
            throw new CommandException(label + " is invalid: " + failure.getMessage(), failure);
        }
    }
}
