package io.bullpen.faults.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.bullpen.environment.log.RegistryTransport;
import io.bullpen.faults.promise.SchemaEvolutionFixture;
import io.bullpen.sql.SqlText;
import io.bullpen.sql.Statement;
import io.bullpen.sql.StatementParser;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SchemaEvolutionTest extends SchemaEvolutionFixture implements ClusterInternals {
    @Test
    void completesAReplacementThatHasRegisteredItsSchema() {
        execute("CREATE QUERY names WITH ('format' = 'avro-confluent') AS SELECT name FROM events");
        var statement = (Statement.CreateQuery) StatementParser.parseStatement(
                SqlText.of("CREATE OR REPLACE QUERY names AS SELECT name AS renamed FROM events"));
        List<CompletableFuture<?>> replacements = new ArrayList<>();
        var result = cluster.editCatalog(editor -> {
            replacements.add(editor.createQueries(List.of(statement), SimulatedCluster.USER, _ -> {}));
            return replacements.getFirst();
        });
        var request = new RegistryTransport.Request(
                "", new TreeMap<>(), "/subjects/bullpen.results.names-value/versions/2", null);
        assertThat(simulator.runUntil(() -> registry.sendRequest(request).join().status() == 200, 10_000))
                .isTrue();

        assertThat(replacements.getFirst().cancel(true)).isFalse();

        assertThat(simulator.awaitResult(result)).isEqualTo(1);
    }

    @Test
    void completesACreationThatHasRegisteredItsSchema() {
        var statement = (Statement.CreateQuery) StatementParser.parseStatement(
                SqlText.of("CREATE QUERY names WITH ('format' = 'avro-confluent') AS SELECT name FROM events"));
        List<CompletableFuture<?>> creations = new ArrayList<>();
        var _ = cluster.editCatalog(editor -> {
            creations.add(editor.createQueries(List.of(statement), SimulatedCluster.USER, _ -> {}));
            return creations.getFirst();
        });
        var request = new RegistryTransport.Request(
                "", new TreeMap<>(), "/subjects/bullpen.results.names-value/versions/1", null);
        assertThat(simulator.runUntil(() -> registry.sendRequest(request).join().status() == 200, 10_000))
                .isTrue();

        assertThat(creations.getFirst().cancel(true))
                .as("the cancellation after the registration")
                .isFalse();
    }

    @Test
    void registersNoSchemaForARefusedReplacement() {
        execute("CREATE QUERY names WITH ('format' = 'avro-confluent') AS SELECT name FROM events");
        int previousId = registry.registerSchema("other-value", "\"long\"");

        assertThatThrownBy(
                        () -> execute(
                                "CREATE OR REPLACE QUERY names WITH ('partitions' = '7') AS SELECT name AS refused FROM events"))
                .hasMessageContaining("partitions");

        assertThat(registry.registerSchema("other-value", "\"int\""))
                .as("ID after the latest result schema")
                .isEqualTo(previousId + 1);

        execute("CREATE OR REPLACE QUERY names AS SELECT name AS accepted FROM events");
        assertThat(getProgress("names").entry().query().schemaId()).isEqualTo(previousId + 2);
    }

    @Test
    void keepsUpWithRecordsOfEverNewSchemaIdsInABoundedCatalog() {
        int nextId = registry.registerSchema("other", "\"long\"") + 1;
        int recordCount = 0;
        for (int batch = 0; batch < 50; batch++) {
            for (int index = 0; index < 100; index++) {
                appendRecord(0, nextId + recordCount++, 5L);
            }
            runFeed(200, firstId, null);
        }
        runFeed(5000, firstId, null);

        assertThat(countRecords("bullpen.rejected.events")).isEqualTo(recordCount);
        assertThat(getCatalog().getStream("events").schemaHistory().toString()).hasSizeLessThan(5000);

        assertThat(registry.registerSchema("events-value", SCHEMA.formatted(QUANTITY_FIELD)))
                .isEqualTo(nextId);
        runFeed(1000, nextId, 5L);
        execute("CREATE QUERY replayed WITH ('start' = 'earliest') AS " + TOTALS);
        registry.setReachable(false);
        runFeed(5000, nextId, 5L);

        assertOutputEqualsReference();
        assertThat(countRecords("bullpen.rejected.events")).isEqualTo(recordCount);
        assertThat(countRecords("bullpen.results.replayed"))
                .isEqualTo(countRecords("bullpen.results.totals"))
                .isGreaterThan(450);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 100, 1500})
    void addsFieldWhileQueryRunsAndWorkerFails(int failureDelayMillis) {
        int secondId = registry.registerSchema("events-value", SCHEMA.formatted(QUANTITY_FIELD));
        runFeed(2000, secondId, 5L);
        appendRecord(0, secondId, Long.MAX_VALUE);
        runFeed(500, secondId, 5L);
        CompletableFuture<?> addition = cluster.executeStatement("ALTER TABLE events ADD COLUMN quantity INT");
        runFeed(failureDelayMillis, secondId, 6L);
        cluster.getProcess("second").kill();
        runFeed(5000, secondId, 7L);
        simulator.awaitResult(addition);
        appendRecord(1, secondId, Long.MAX_VALUE);
        appendRecord(1, secondId, 0L);
        execute("ALTER TABLE events ADD share AS 100 / quantity");
        execute("CREATE QUERY quantities WITH ('start' = 'earliest') AS SELECT * FROM events");
        execute(
                "CREATE QUERY shares AS SELECT name, SUM(share) OVER (PARTITION BY name ORDER BY event_time) FROM events");
        int nextId = getCatalog().nextId();
        execute("CREATE OR REPLACE QUERY totals AS " + TOTALS);
        runFeed(6000, secondId, 8L);

        assertOutputEqualsReference();
        assertThat(getCatalog().nextId())
                .as("an unchanged query keeps its version")
                .isEqualTo(nextId);
        assertThat(countRecords("bullpen.rejected.events"))
                .as("only the overflow after the addition")
                .isEqualTo(1);
        assertThat(countRecords("bullpen.results.quantities"))
                .isEqualTo(countRecords("bullpen.results.totals"))
                .isGreaterThan(300);
        assertThat(countRecords("bullpen.results.shares")).isPositive();
    }
}
