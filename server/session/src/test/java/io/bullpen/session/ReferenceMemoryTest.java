package io.bullpen.session;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.bullpen.cluster.control.ClusterStatus;
import io.bullpen.dataflow.host.PlanCache;
import io.bullpen.plan.table.ReferenceRows;
import java.lang.ref.WeakReference;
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
        copyRows("symbols", 50_000);

        assertThatThrownBy(() -> copyRows("others", 50_000)).hasMessageContaining("the heap of worker w1");
        assertThatThrownBy(() -> execute("UPDATE symbols SET lot = 2")).hasMessageContaining("the heap of worker w1");

        execute("TRUNCATE symbols");
        copyRows("others", 50_000);
    }

    @Test
    void cachesOnlyTheVersionsThatAreInUse() throws InterruptedException {
        execute(CREATE_TRADES);
        execute(CREATE_SYMBOLS);
        execute("CREATE QUERY q AS SELECT lot FROM trades t JOIN symbols s ON t.symbol = s.symbol");
        copyRows("symbols", 10);
        PlanCache cache = new PlanCache();
        var oldVersion = new WeakReference<>(getNewestRows(cache));

        execute("UPDATE symbols SET lot = 2");
        ReferenceRows newVersion = getNewestRows(cache);
        System.gc();

        assertThat(oldVersion.get()).isNull();
        assertThat(getNewestRows(cache)).isSameAs(newVersion);
    }

    private ReferenceRows getNewestRows(PlanCache cache) {
        return cache.getReferenceRows(
                        control.getCatalog(), List.of(getQuery("q").query()), Long.MAX_VALUE)
                .get("symbols");
    }

    private void copyRows(String table, int rowCount) throws InterruptedException {
        copyData("COPY %s FROM STDIN WITH (FORMAT csv)".formatted(table), formatRange("S%d,x,1\n", 0, rowCount));
    }

    private void setWorkerMemory(long byteCount) {
        control.status = new ClusterStatus(List.of(new ClusterStatus.WorkerStatus(
                "w1", "host:1", 1, ClusterStatus.State.ACTIVE, false, 20, List.of(), byteCount)));
    }

    private static String formatRange(String template, int start, int end) {
        return IntStream.range(start, end).mapToObj(template::formatted).collect(Collectors.joining());
    }
}
