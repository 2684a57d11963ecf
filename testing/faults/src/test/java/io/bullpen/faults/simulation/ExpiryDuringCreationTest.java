package io.bullpen.faults.simulation;

import io.bullpen.reference.verification.VerificationOptions;
import io.bullpen.reference.verification.OutputVerifier;
import io.bullpen.catalog.Namespace;
import io.bullpen.lifecycle.lookup.CatalogLookup;
import org.junit.jupiter.api.Test;
import static org.assertj.core.api.Assertions.assertThat;

import io.bullpen.catalog.CatalogChange;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Retention removes every source record during a {@code CREATE QUERY} that is queued for 500 ms. */
class ExpiryDuringCreationTest extends ClusterFixture {
    @Test
    void startsAtTheFirstRetainedRecord() {
        expireDuringCreation(0);

        assertThat(readResults("history")).hasSize(readResults("totals").size() - 100);
    }

    @ParameterizedTest
    @ValueSource(ints = {20, 490, 510, 550})
    void failsOnlyTheNewQueryIfItsFirstRecordsExpire(int delayMillis) {
        expireDuringCreation(delayMillis);

        assertThat(getProgress("history").formatState()).isEqualTo("failed");
        assertThat(CatalogLookup.getDataflow(getCatalog(), getProgress("history").entry()).error()).contains("no longer available", "offset 0");
        assertThat(readResults("history")).isEmpty();
    }

    @Test
    void keepsTheRecordsThatItHasRead() {
        expireDuringCreation(3000);

        assertThat(readResults("history")).isEqualTo(readResults("totals"));
    }

    private void expireDuringCreation(int delayMillis) {
        startCluster("off");
        runFeed(5000);
        simulator.runFor(40_000);
        recordAfterDelay(List.of(new CatalogChange.TakeSnapshot()));
        CompletableFuture<?> creation = cluster.executeStatement("CREATE QUERY history WITH ('start' = 'earliest') AS " + TOTALS);
        simulator.runFor(delayMillis);
        log.expireRecords("events");
        simulator.awaitResult(creation);
        runFeed(10_000);
        simulator.runFor(3000);
        assertThat(OutputVerifier.verifyRecords(new SimulatedStore(log, /* includesExpired= */ true), getCatalog(), Namespace.DEFAULT,
            VerificationOptions.IN_MEMORY.withQueries(List.of("totals"))).differences()).isEmpty();
    }
}
