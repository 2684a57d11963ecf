package io.bullpen.faults.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.bullpen.catalog.CatalogChange;
import io.bullpen.catalog.Namespace;
import io.bullpen.lifecycle.lookup.CatalogLookup;
import io.bullpen.reference.verification.OutputVerifier;
import io.bullpen.reference.verification.VerificationOptions;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Retention removes every source record during a {@code CREATE QUERY} that is queued for 500 ms. */
class ExpiryDuringCreationTest extends ClusterFixture {
    @Test
    void startsAtTheFirstRetainedRecord() {
        expireDuringCreation(0);

        assertThat(readResults("history")).hasSize(readResults("totals").size() - 100);
    }

    /** Each delay exceeds the requests with which the statement lists the offsets. */
    @ParameterizedTest
    @ValueSource(ints = {300, 490, 510, 550})
    void failsOnlyTheNewQueryIfItsFirstRecordsExpire(int delayMillis) {
        expireDuringCreation(delayMillis);

        assertThat(getProgress("history").formatState()).isEqualTo("failed");
        assertThat(CatalogLookup.getDataflow(
                                getCatalog(), getProgress("history").entry())
                        .error())
                .contains("no longer available", "offset 0");
        assertThat(readResults("history")).isEmpty();
    }

    @Test
    void keepsTheRecordsThatItHasRead() {
        expireDuringCreation(3000);

        assertThat(readResults("history")).isEqualTo(readResults("totals"));
    }

    @Test
    void excludesARecordThatIsLateBecauseOfAnExpiredOne() {
        startCluster("off");
        runFeed(5000);
        simulator.runFor(10_000);
        appendEvent(0, 0);
        simulator.runFor(40_000);
        log.expireRecords("events");
        appendEvent(0, "late", 45_000);
        execute("CREATE QUERY history WITH ('start' = 'earliest') AS " + TOTALS);
        runFeed(10_000);
        simulator.runFor(3000);

        assertThat(countRecords("bullpen.late.events")).isOne();
        assertThat(readResults("history")).isNotEmpty().noneMatch(row -> row.contains("late"));
        assertQueryEqualsReference("history", new SimulatedStore(log));
    }

    private void expireDuringCreation(int delayMillis) {
        startCluster("off");
        runFeed(5000);
        simulator.runFor(40_000);
        recordAfterDelay(List.of(new CatalogChange.TakeSnapshot()));
        CompletableFuture<?> creation =
                cluster.executeStatement("CREATE QUERY history WITH ('start' = 'earliest') AS " + TOTALS);
        simulator.runFor(delayMillis);
        log.expireRecords("events");
        simulator.awaitResult(creation);
        runFeed(10_000);
        simulator.runFor(3000);
        assertQueryEqualsReference("totals", new SimulatedStore(log, /* includesExpired= */ true));
    }

    private void assertQueryEqualsReference(String name, SimulatedStore store) {
        VerificationOptions options = VerificationOptions.IN_MEMORY.withQueries(List.of(name));
        assertThat(OutputVerifier.verifyRecords(store, getCatalog(), Namespace.DEFAULT, options)
                        .differences())
                .isEmpty();
    }
}
