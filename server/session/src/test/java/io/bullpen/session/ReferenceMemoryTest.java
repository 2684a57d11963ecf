package io.bullpen.session;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.bullpen.cluster.control.ClusterStatus;
import io.bullpen.cluster.control.WorkerPerformance;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The sizes assume the test JVM's heap of 1 GiB. */
class ReferenceMemoryTest extends SessionFixture {
    /** The 2 MB of data become 150 million fields. */
    @Test
    void refusesACopyThatExceedsTheHeapOfTheCoordinator() throws InterruptedException {
        execute("CREATE TABLE wide (id INT PRIMARY KEY%s)".formatted(formatRange(", c%d INT", 0, 500)));

        assertThatThrownBy(() -> copyData("COPY wide (id) FROM STDIN", formatRange("%d\n", 0, 300_000)))
                .hasMessageContaining("the heap of the coordinator");

        assertThat(copyData("COPY wide (id) FROM STDIN", "0\n")).isEqualTo("COPY 1");
    }

    @Test
    void limitsAllTablesTogetherByTheHeapOfAWorker() throws InterruptedException {
        setWorkerMemory(32 << 20);
        execute(CREATE_SYMBOLS);
        execute(CREATE_SYMBOLS.replace("symbols", "others"));
        copyRows("symbols", 150_000);

        assertThatThrownBy(() -> copyRows("others", 150_000)).hasMessageContaining("the heap of worker w1");
        assertThatThrownBy(() -> execute("UPDATE symbols SET lot = 2")).hasMessageContaining("the heap of worker w1");

        execute("TRUNCATE symbols");
        copyRows("others", 150_000);
    }

    @Test
    void forgetsTheEarlierRowsOfATableThatNoQueryJoins() throws InterruptedException {
        setWorkerMemory(32 << 20);
        execute(CREATE_SYMBOLS);
        copyRows("symbols", 10_000);

        for (int round = 0; round < 15; round++) {
            execute("UPDATE symbols SET lot = lot + 1 WHERE symbol <> 'S0'");
        }

        assertThat(queryRows("SELECT COUNT(*), MIN(lot), MAX(lot) FROM symbols"))
                .containsExactly("10000|1|16");
    }

    @Test
    void keepsManyVersionsOfAJoinedTable() throws InterruptedException {
        createJoinedTable();

        for (int version = 2; version <= 40; version++) {
            control.earliestCutsByDataflow.put(getQuery("q").dataflowId(), toNanos(version));
            if (version % 2 == 0) {
                execute("UPDATE symbols SET sector = NULL, lot = " + version);
            } else {
                reloadRows(version);
            }
        }

        assertThat(control.catalog.references().get("symbols").changes())
                .extracting(change -> change.upsertedRows().getLast().toString())
                .hasSize(40)
                .startsWith("[S9999, x, 1]", "[S9999, null, 2]", "[S9999, 株, 3]");
    }

    @Test
    void admitsAReloadAtTheLimitOnceNoQueryJoinsTheTable() throws InterruptedException {
        createJoinedTable();
        assertThatThrownBy(() -> {
                    for (int version = 0; version < 100; version++) {
                        control.earliestCutsByDataflow.put(getQuery("q").dataflowId(), toNanos(version));
                        reloadRows(version);
                    }
                })
                .hasMessageContaining("the heap of worker w1");

        control.earliestCutsByDataflow.clear();
        execute("DROP QUERY q");
        reloadRows(100);

        assertThat(control.catalog.references().get("symbols").changes()).hasSize(1);
    }

    @Test
    void countsTheBytesOfNonAsciiText() throws InterruptedException {
        setWorkerMemory(32 << 20);
        execute(CREATE_SYMBOLS);
        String data = formatRange("S%1$d," + "株".repeat(1000) + "%1$d,1\n", 0, 7000);

        assertThatThrownBy(() -> copyData("COPY symbols FROM STDIN WITH (FORMAT csv)", data))
                .hasMessageContaining("the heap of worker w1");
    }

    private void createJoinedTable() throws InterruptedException {
        execute(CREATE_TRADES);
        execute(CREATE_SYMBOLS);
        copyRows("symbols", 10_000);
        execute("CREATE QUERY q AS SELECT lot FROM trades t JOIN symbols s ON t.symbol = s.symbol");
        setWorkerMemory(32 << 20);
    }

    private void reloadRows(int lot) throws InterruptedException {
        copyData("COPY symbols FROM STDIN WITH (FORMAT csv, REPLACE)", formatRange("S%d,株," + lot + "\n", 0, 10_000));
    }

    private void copyRows(String table, int rowCount) throws InterruptedException {
        copyData("COPY %s FROM STDIN WITH (FORMAT csv)".formatted(table), formatRange("S%d,x,1\n", 0, rowCount));
    }

    private void setWorkerMemory(long byteCount) {
        control.status = new ClusterStatus(List.of(new ClusterStatus.WorkerStatus(
                "w1",
                "host:1",
                1,
                ClusterStatus.State.ACTIVE,
                false,
                20,
                List.of(),
                byteCount,
                WorkerPerformance.UNKNOWN,
                "")));
    }

    private static String formatRange(String template, int start, int end) {
        return IntStream.range(start, end).mapToObj(template::formatted).collect(Collectors.joining());
    }
}
