package io.bullpen.faults.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.bullpen.catalog.Backup;
import io.bullpen.catalog.Namespace;
import io.bullpen.data.QueryException;
import io.bullpen.dataflow.checkpoint.CheckpointStorage;
import io.bullpen.environment.BlobStore;
import io.bullpen.environment.Scope;
import io.bullpen.faults.fixture.ClusterFixture;
import io.bullpen.lifecycle.backup.BackupRestorer;
import io.bullpen.lifecycle.backup.BackupWriter;
import io.bullpen.simulation.SimulatedBlobStore;
import io.bullpen.simulation.SimulatedProcess;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class BackupTest extends ClusterFixture implements ClusterInternals {
    private static final String COUNTS =
            "SELECT name, COUNT(*) OVER (PARTITION BY name ORDER BY event_time RANGE INTERVAL '1' HOUR PRECEDING) AS total FROM events";
    private static final String WINDOWS = """
            SELECT name, window_end, COUNT(*) AS total
            FROM TABLE(HOP(TABLE events, DESCRIPTOR(event_time), INTERVAL '5' SECOND, INTERVAL '60' SECOND))
            GROUP BY name, window_start, window_end""";

    private final SimulatedBlobStore backupStore = new SimulatedBlobStore(simulator);
    private final Random random = new Random(1);
    private SimulatedBlobStore stateStore;

    /** An action of the client. */
    private interface Action {
        CompletableFuture<Backup> start(CheckpointStorage cluster, BlobStore backup, Scope scope);
    }

    @ParameterizedTest
    @CsvSource({"false, false", "false, true", "true, false", "true, true"})
    void continuesAllQueriesInANewCluster(boolean fromBlobs, boolean toBlobs) {
        startQueries(fromBlobs);
        execute("CREATE QUERY limited WITH ('max-state' = '1 kB') AS " + COUNTS.replace("HOUR", "MINUTE"));
        runEvents(15_000);
        assertThat(getState("limited")).isEqualTo("suspended");
        writeBackup();
        runEvents(5000);
        List<String> expectedRows = readResults("totals");

        replaceCluster(toBlobs, "bullpen.");
        restoreBackup(false);
        runEvents(15_000);
        execute("ALTER QUERY limited RESUME WITH ('max-state' = 'unlimited')");
        runEvents(15_000);

        List.of("totals", "windows", "limited").forEach(this::assertOutputIsCurrent);
        assertThat(readResults("totals")).containsAnyElementsOf(expectedRows);
        assertOutputEqualsReference();
    }

    /** The cluster replaces its checkpoint, and deletes files, several times during the backup. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4})
    void copiesAClusterThatChangesMeanwhile(int seed) {
        random.setSeed(seed * 1_000_003L);
        startQueries(seed % 2 == 0);
        execute("CREATE QUERY history WITH ('start' = 'earliest') AS " + COUNTS);
        runEvents(100 * random.nextInt(15));
        backupStore.slowDown(3000, 20_000);
        CompletableFuture<Backup> backup =
                startAction((from, to, scope) -> new BackupWriter(from, to, scope).writeBackup());
        runEvents(2000);
        execute("DROP QUERY windows");
        cluster.startWorker("spare", 1);
        runEvents(30_000);
        simulator.awaitResult(backup);

        replaceCluster(false, "bullpen.");
        restoreBackup(false);
        runEvents(20_000);
        List.of("totals", "history").forEach(this::assertOutputIsCurrent);
        assertOutputEqualsReference();
    }

    /** The query has committed beyond the checkpoint at which it failed, but only to the topic that is lost. */
    @Test
    void writesAllRowsOfAFailedQueryFromTheCheckpointOn() {
        startQueries(false);
        execute("ALTER TABLE events SET ('checkpoint-interval' = '1 h')");
        runEvents(4000);
        log.setWritable("bullpen.results.totals", false);
        runEvents(5000);
        assertThat(getState("totals")).isEqualTo("failed");
        writeBackup();
        log.setWritable("bullpen.results.totals", true);

        replaceCluster(false, "bullpen.");
        restoreBackup(false);
        runEvents(5000);
        execute("ALTER QUERY totals RESUME");
        runEvents(15_000);
        assertOutputIsCurrent("totals");
        assertOutputEqualsReference();
    }

    /** Each seed takes the backup at another point of random replacements, suspensions, resumptions and failovers. */
    @ParameterizedTest
    @MethodSource("listSeeds")
    void continuesQueriesThatWereChangingDuringTheBackup(int seed) {
        random.setSeed(seed * 1_000_003L);
        startQueries(seed % 2 == 0);
        List<String> definitions = List.of(
                COUNTS,
                COUNTS.replace("COUNT(*)", "SUM(CHAR_LENGTH(name))"),
                WINDOWS,
                WINDOWS.replace("'5'", "'2'"),
                "SELECT name, COUNT(*) AS total FROM events GROUP BY name EMIT CHANGES EVERY INTERVAL '2' SECOND");
        int backupIndex = random.nextInt(2, 10);
        CompletableFuture<Backup> backup = null;
        for (int index = 0; index <= backupIndex + 2; index++) {
            String name = List.of("totals", "windows", "added").get(random.nextInt(3));
            String create = "CREATE OR REPLACE QUERY " + name;
            String sql = " AS " + definitions.get(random.nextInt(definitions.size()));
            String statement = switch (random.nextInt(7)) {
                case 0, 1 -> create + " WITH ('max-state' = '1 kB')" + sql;
                case 2, 3 -> "ALTER QUERY %s RESUME WITH ('max-state' = 'unlimited')".formatted(name);
                case 4 -> "CREATE QUERY added WITH ('start' = 'earliest')" + sql;
                default -> create + sql;
            };
            tryExecute(statement);
            runEvents(100 * random.nextInt(25));
            if (index == backupIndex) {
                backup = startAction((from, to, scope) -> new BackupWriter(from, to, scope).writeBackup());
            }
        }
        runEvents(3000);
        simulator.awaitResult(backup);

        replaceCluster(false, "bullpen.");
        restoreBackup(false);
        for (int round = 0; round < 2; round++) {
            runEvents(8000);
            for (String name : List.of("totals", "windows", "added")) {
                tryExecute("ALTER QUERY %s RESUME WITH ('max-state' = 'unlimited')".formatted(name));
            }
        }
        runEvents(12_000);
        assertOutputEqualsReference();
    }

    private static IntStream listSeeds() {
        // Seed 16 has a suspension whose state is not saved yet, and 78 and 88 have a merge.
        return IntStream.concat(IntStream.of(16, 78, 88), IntStream.range(0, Integer.getInteger("seedCount", 4)));
    }

    /** A random statement can be invalid in the query's current state. */
    private void tryExecute(String statement) {
        try {
            execute(statement);
        } catch (CompletionException refusal) {
            assertThat(refusal).hasCauseInstanceOf(QueryException.class);
        }
    }

    @Test
    void recordsTheLossOfEarlierLateRecords() {
        startQueries(false);
        runEvents(2000);
        appendEvent(0, "early", 5000);
        runEvents(15_000);
        writeBackup();
        appendEvent(1, "later", 5000);

        replaceCluster(false, "bullpen.");
        restoreBackup(false);
        runEvents(15_000);

        assertThat(getCatalog().gaps()).singleElement().matches(gap -> !gap.affectsResults());
        assertThat(log.listOffsets("bullpen.late.events").getFirst().end()).isPositive();
        assertOutputEqualsReference();
    }

    @Test
    void repeatsResultsOnlyOnRequest() {
        startQueries(false);
        writeBackup();
        runEvents(3000);
        int rowCount = readResults("totals").size();
        assertThatThrownBy(() -> restoreBackup(true)).hasMessageContaining("has been used");

        replaceCluster(false, "bullpen.catalog", "bullpen.positions", "bullpen.checkpoints");
        assertThatThrownBy(() -> restoreBackup(false)).hasMessageContaining("--repeat-results");
        restoreBackup(true);
        runEvents(15_000);
        List<String> rows = readResults("totals");
        assertThat(rows.stream().distinct().count()).isGreaterThan(rowCount).isLessThan(rows.size());
    }

    @Test
    void refusesWhatItCannotRestore() {
        startQueries(false);
        assertThatThrownBy(() -> restoreBackup(false)).hasMessageContaining("has no complete backup");
        writeBackup();
        assertThatThrownBy(this::writeBackup).hasMessageContaining("choose an empty location");

        replaceCluster(false, "bullpen.");
        byte[] file = backupStore.getBlobs().lastEntry().getValue();
        file[file.length / 2]++;
        assertThatThrownBy(() -> restoreBackup(false)).hasMessageContaining("its checksum does not match");
        file[file.length / 2]--;

        runEvents(1000);
        log.expireRecords("events");
        assertThatThrownBy(() -> restoreBackup(false)).hasMessageContaining("use a later backup");
        log.deleteTopic("events");
        log.ensureTopic("events", 2);
        assertThatThrownBy(() -> restoreBackup(false)).hasMessageContaining("cannot continue on a copy");
        assertThat(getCatalog().queries()).isEmpty();
    }

    private void startQueries(boolean usesBlobs) {
        useStateStore(usesBlobs);
        startCluster("off");
        execute("CREATE QUERY windows AS " + WINDOWS);
        runEvents(10_000);
    }

    private void useStateStore(boolean usesBlobs) {
        stateStore = usesBlobs ? new SimulatedBlobStore(simulator) : null;
        cluster.setBlobStore(stateStore);
    }

    /** Ends all nodes, deletes the topics with {@code lostPrefixes}, and starts a new cluster. */
    private void replaceCluster(boolean usesBlobs, String... lostPrefixes) {
        cluster.listNodes().forEach(node -> cluster.getProcess(node).kill());
        simulator.runFor(20_000);
        for (String prefix : lostPrefixes) {
            simulator.awaitResult(client.listTopics(prefix)).forEach(log::deleteTopic);
        }
        useStateStore(usesBlobs);
        cluster.startCoordinator("coordinator");
        cluster.startWorker("worker", random.nextInt(2, 4));
        simulator.runFor(6000);
    }

    private void writeBackup() {
        simulator.awaitResult(startAction((from, to, scope) -> new BackupWriter(from, to, scope).writeBackup()));
    }

    private void restoreBackup(boolean repeatsResults) {
        simulator.awaitResult(
                startAction((to, from, scope) -> new BackupRestorer(to, from, scope, repeatsResults).restoreBackup()));
    }

    private CompletableFuture<Backup> startAction(Action action) {
        SimulatedProcess process = new SimulatedProcess(simulator);
        var storage = new CheckpointStorage(
                log.connect(process), Namespace.DEFAULT, stateStore == null ? null : stateStore.connect(process));
        CompletableFuture<Backup> result = new CompletableFuture<>();
        Scope scope = new Scope(process.createThread(), result::completeExceptionally);
        scope.execute(() -> scope.whenDone(action.start(storage, backupStore.connect(process), scope), backup -> {
            scope.close();
            result.complete(backup);
        }));
        return result;
    }

    private void runEvents(int durationMillis) {
        for (int elapsedMillis = 0; elapsedMillis < durationMillis; elapsedMillis += 100) {
            for (int row = 0; row < 5; row++) {
                appendEvent(row % 2, "name" + random.nextInt(200), 0);
            }
            runFeed(100);
        }
    }
}
