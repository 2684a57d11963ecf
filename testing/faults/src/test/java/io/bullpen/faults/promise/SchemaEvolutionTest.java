package io.bullpen.faults.promise;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.bullpen.expectation.ExpectedFailure;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SchemaEvolutionTest extends SchemaEvolutionFixture {
    @Test
    void waitsForUnreachableRegistryAndReplaysWithoutIt() {
        int secondId = registry.registerSchema("events-value", SCHEMA.formatted(QUANTITY_FIELD));
        registry.setReachable(false);
        runFeed(10_000, secondId, 5L);
        assertThat(countRecords("bullpen.results.totals")).isLessThan(60);
        assertThat(explainState("totals")).contains("schema " + secondId + " from the registry");

        registry.setReachable(true);
        runFeed(4000, secondId, 5L);
        registry.setReachable(false);
        cluster.getProcess("second").kill();
        runFeed(6000, secondId, 5L);

        assertOutputEqualsReference();
        assertThat(countRecords("bullpen.results.totals")).isGreaterThan(450);
        assertThat(countRecords("bullpen.rejected.events") + countRecords("bullpen.late.events"))
                .isZero();
    }

    @Test
    void keepsRejectingRecordWhoseSchemaWasRegisteredLater() {
        int nextId = registry.registerSchema("other", "\"long\"") + 1;
        appendRecord(0, nextId, 5L);
        runFeed(3000, firstId, null);
        assertThat(registry.registerSchema("events-value", SCHEMA.formatted(QUANTITY_FIELD)))
                .isEqualTo(nextId);
        runFeed(1000, nextId, 5L);
        execute("CREATE QUERY replayed WITH ('start' = 'earliest', 'format' = 'protobuf-confluent') AS " + TOTALS);
        runFeed(5000, nextId, 5L);

        assertOutputEqualsReference();
        assertThat(countRecords("bullpen.rejected.events")).isEqualTo(1);
        assertThat(countRecords("bullpen.results.replayed"))
                .isEqualTo(countRecords("bullpen.results.totals"))
                .isGreaterThan(230);
    }

    @Test
    void rejectsNoRecordWhoseSchemaEitherLookupFinds() {
        int secondId = registry.registerSchema("events-value", SCHEMA.formatted(QUANTITY_FIELD));
        int thirdId = registry.registerSchema("other", SCHEMA.formatted(QUANTITY_FIELD));
        Set<Integer> requestedIds = new HashSet<>();
        registry.hideIds(id -> id == (requestedIds.add(id) ? thirdId : secondId));

        appendRecord(0, secondId, 5L);
        appendRecord(0, thirdId, 5L);
        runFeed(4000, firstId, null);

        assertOutputEqualsReference();
        assertThat(countRecords("bullpen.rejected.events")).isZero();
    }

    @Test
    void rejectsALargeBurstOfUnframedRecordsWithinSeconds() {
        int secondId = registry.registerSchema("events-value", SCHEMA.formatted(QUANTITY_FIELD));
        for (int index = 0; index < 40_000; index++) {
            appendRecord(0, 0x0e000000 + index, 5L);
        }
        appendRecord(0, secondId, 5L);
        runFeed(5000, firstId, null);

        assertThat(countRecords("bullpen.rejected.events")).isEqualTo(40_000);
        assertOutputIsCurrent("totals");
        assertOutputEqualsReference();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void rejectsNoRecordWhoseSchemaAListingOmits(int listedId) {
        int secondId = registry.registerSchema("other", SCHEMA.formatted(QUANTITY_FIELD));
        registry.filterListing(id -> id == listedId);
        for (int index = 0; index < 200; index++) {
            appendRecord(0, 1000 + index, 5L);
        }
        appendRecord(0, secondId, 5L);
        runFeed(5000, firstId, null);

        assertOutputEqualsReference();
        assertThat(countRecords("bullpen.rejected.events")).isEqualTo(200);
    }

    @Test
    void rejectsNoRecordOfAnUnlistedSchemaAboveManyUnknownIds() {
        IntStream.range(0, 100)
                .forEach(size -> registry.registerSchema(
                        "unused" + size, "{\"type\":\"fixed\",\"name\":\"f\",\"size\":" + size + "}"));
        int secondId = registry.registerSchema("other", SCHEMA.formatted(QUANTITY_FIELD));
        registry.filterListing(id -> id == firstId);
        registry.hideIds(id -> id > firstId && id < secondId);
        IntStream.rangeClosed(firstId + 1, secondId).forEach(id -> appendRecord(0, id, 5L));
        runFeed(5000, firstId, null);

        assertOutputEqualsReference();
        assertThat(countRecords("bullpen.rejected.events")).isEqualTo(secondId - firstId - 1);
    }

    @Test
    @ExpectedFailure(bug = "F54", message = "registry requests")
    void sendsFewerRequestsThanThereAreUnframedRecordsWithoutAListing() {
        registry.filterListing(_ -> false);
        assertFewerRequestsThanUnframedRecords(0x0e000000);
    }

    @Test
    void sendsFewerRequestsThanThereAreUnframedRecords() {
        assertFewerRequestsThanUnframedRecords(0x0e000000);
    }

    @Test
    @ExpectedFailure(bug = "N190", message = "registry requests")
    void sendsFewerRequestsThanThereAreUnframedRecordsWithLowIds() {
        assertFewerRequestsThanUnframedRecords(firstId);
    }

    @Test
    @ExpectedFailure(bug = "K29", message = "rejected records")
    void keepsUpWithEverNewSchemaIdsWithoutAListing() {
        registry.filterListing(_ -> false);
        assertRejectionsKeepUpWithASlowRegistry();
    }

    @Test
    void keepsUpWithEverNewSchemaIdsWithAListing() {
        assertRejectionsKeepUpWithASlowRegistry();
    }

    private void assertRejectionsKeepUpWithASlowRegistry() {
        registry.setResponseExecutor(response -> simulator.schedule(50, response));
        int recordCount = 0;
        for (int batch = 0; batch < 100; batch++) {
            for (int index = 0; index < 100; index++) {
                appendRecord(0, 0x0e000000 + recordCount++, 5L);
            }
            runFeed(200, firstId, null);
        }
        runFeed(5000, firstId, null);

        assertThat(countRecords("bullpen.rejected.events"))
                .as("rejected records")
                .isEqualTo(recordCount);
    }

    private void assertFewerRequestsThanUnframedRecords(int baseId) {
        List<Integer> requestedIds = new ArrayList<>();
        registry.hideIds(requestedIds::add);

        for (int index = 1; index <= 1000; index++) {
            appendRecord(0, baseId + index, 5L);
        }
        runFeed(5000, firstId, null);

        assertThat(countRecords("bullpen.rejected.events")).isEqualTo(1000);
        assertThat(requestedIds).as("registry requests").hasSizeLessThan(1000);
    }

    @Test
    void registersNoSchemaForARefusedCreation() {
        log.deleteTopic("events");
        simulator.runFor(10_000);
        int previousId = registry.registerSchema("other-value", "\"long\"");

        assertThatThrownBy(() -> execute("CREATE QUERY refused AS SELECT name AS refused FROM events"))
                .hasMessageContaining("events");

        assertThat(registry.registerSchema("other-value", "\"int\"")).isEqualTo(previousId + 1);
    }

    @Test
    void leavesNoTopicForACreationThatARegistryOutageRefuses() {
        appendRecord(0, registry.registerSchema("events-value", SCHEMA.formatted(QUANTITY_FIELD)), 5L);
        registry.setReachable(false);

        assertThatThrownBy(() -> execute("CREATE QUERY refused WITH ('format' = 'json') AS SELECT name FROM events"))
                .hasMessageContaining("cannot be reached");

        assertThat(simulator.awaitResult(client.describeTopic("bullpen.results.refused")))
                .isEmpty();
    }
}
