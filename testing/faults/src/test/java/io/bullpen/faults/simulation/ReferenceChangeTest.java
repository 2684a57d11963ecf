package io.bullpen.faults.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.bullpen.catalog.ReferenceEntry;
import io.bullpen.faults.fixture.CatchUpFixture;
import io.bullpen.lifecycle.schema.RowEdit;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The query {@code batch} has deferred revision 1 of a reference table, because its stream is a day ahead. */
class ReferenceChangeTest extends CatchUpFixture implements ClusterInternals {
    @BeforeEach
    void deferChange() {
        startClusterWithoutQuery("off");
        createStream("backfill");
        execute("CREATE TABLE names (name VARCHAR PRIMARY KEY, revision VARCHAR)");
        setRevision("r0");
        execute("CREATE QUERY live AS SELECT revision FROM events JOIN names USING (name)");
        execute("CREATE QUERY batch AS SELECT revision FROM backfill JOIN names USING (name)");
        execute("ALTER TABLE backfill ADVANCE WATERMARK TO TIMESTAMP '%s' FORCE".formatted(formatTime(86_400_000)));
        runFeed(4000);
        setRevision("r1");
    }

    @Test
    void appliesAChangeAtOnceAfterTheQueryThatWasAheadIsDropped() {
        execute("DROP QUERY batch");
        runFeed(3000);

        setRevision("r2");
        runFeed(3000);

        assertThat(readResults("live")).containsOnly("{\"revision\":\"r0\"}", "{\"revision\":\"r2\"}");
        assertOutputEqualsReference();
    }

    @Test
    void keepsTheVersionThatAReplacedDefinitionHasJoined() {
        execute("CREATE OR REPLACE QUERY batch AS SELECT name AS revision FROM backfill");
        runFeed(3000);
        long switchNanos = getProgress("batch").entry().outputStartNanos();
        execute("ALTER TABLE backfill ADVANCE WATERMARK TO TIMESTAMP '%s' FORCE".formatted(formatTime(2 * 86_400_000)));
        runFeed(3000);

        setRevision("r2");

        assertThat(getCatalog().references().get("names").changes().getLast().timeNanos())
                .isEqualTo(switchNanos);
    }

    @Test
    void keepsTheTimesOfChangesThatAReplayHasYetToReach() {
        execute("DROP QUERY batch");
        for (String revision : List.of("r2", "r3", "r4")) {
            runFeed(8000);
            setRevision(revision);
        }
        execute("DROP QUERY live");
        runFeed(3000);
        cluster.getProcess("worker").delayRequests("events", 4000);
        execute(
                "CREATE QUERY replay WITH ('start' = 'earliest') AS SELECT revision FROM events JOIN names USING (name)");

        setRevision("r5");
        runFeed(10_000);

        assertThat(readResults("replay"))
                .contains("{\"revision\":\"r0\"}", "{\"revision\":\"r2\"}", "{\"revision\":\"r3\"}");
    }

    @Test
    void appliesAChangeAtTheCurrentTimeWhileItsOnlyReaderIsSuspended() {
        execute("CREATE QUERY other AS SELECT name FROM events");
        execute(
                "CREATE QUERY limited WITH ('max-output-rate' = '1') AS SELECT revision FROM events JOIN names USING (name)");
        execute("DROP QUERY batch");
        execute("DROP QUERY live");
        runFeed(3000);
        setRevision("r2");
        runFeed(30_000);
        assertThat(getState("limited")).isEqualTo("suspended");
        long committedNanos = getCommittedNanos("other");

        setRevision("r3");

        assertThat(getCatalog().references().get("names").changes().getLast().timeNanos())
                .isGreaterThanOrEqualTo(committedNanos);
    }

    @Test
    void appliesAChangeAtTheCurrentTimeWhileItsOnlyReaderResumes() {
        execute("CREATE QUERY other AS SELECT name FROM events");
        execute("CREATE OR REPLACE QUERY live WITH ('max-output-rate' = '1') AS " + getSql("live"));
        execute("DROP QUERY batch");
        runFeed(3000);
        setRevision("r2");
        runFeed(30_000);
        long committedNanos = getCommittedNanos("other");
        execute("ALTER QUERY live RESUME WITH ('max-output-rate' = 'unlimited')");

        setRevision("r3");

        assertThat(listChangeTimes().getLast()).isGreaterThanOrEqualTo(committedNanos);
    }

    @Test
    void keepsTheTimesOfChangesThatADelayedFeedHasYetToReach() {
        createStream("delayed");
        execute("CREATE QUERY behind AS SELECT revision FROM delayed JOIN names USING (name)");
        execute("ALTER TABLE delayed ADVANCE WATERMARK TO TIMESTAMP '%s'".formatted(formatTime(-900_000)));
        execute("DROP QUERY batch");
        runFeed(3000);
        setRevision("r2");
        execute("DROP QUERY live");
        runFeed(3000);
        List<Long> expected = listChangeTimes();

        setRevision("r3");

        assertThat(listChangeTimes().subList(0, expected.size())).isEqualTo(expected);
    }

    private void setRevision(String revision) {
        RowEdit edit = RowEdit.of(true, List.of(), List.of(List.of("k0", revision)));
        simulator.awaitResult(
                cluster.editCatalog(editor -> editor.editRows("names", _ -> edit, SimulatedCluster.USER, _ -> {})));
    }

    private List<Long> listChangeTimes() {
        return getCatalog().references().get("names").changes().stream()
                .map(ReferenceEntry.Change::timeNanos)
                .toList();
    }
}
