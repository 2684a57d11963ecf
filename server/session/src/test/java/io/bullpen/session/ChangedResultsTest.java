package io.bullpen.session;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.CatalogChange;
import io.bullpen.catalog.QueryEntry;
import io.bullpen.catalog.QueryFailure;
import io.bullpen.catalog.QueryState.Event;
import io.bullpen.data.ByteSlice;
import io.bullpen.data.Position;
import io.bullpen.data.SqlState;
import io.bullpen.environment.log.LogPartition;
import io.bullpen.session.read.ResultWriters;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Reads the results of a query that is replaced or dropped. */
class ChangedResultsTest extends SessionFixture {
    private static final String TOPIC = "bullpen.results.q";
    private static final String EXCHANGE_COLUMNS = "CREATE OR REPLACE QUERY q AS SELECT 2 AS ask, 1 AS bid FROM trades";

    @BeforeEach
    void createTable() throws InterruptedException {
        execute(CREATE_TRADES);
    }

    @Test
    void refusesRowsOfAReplacementThatAnotherLeaderRecorded() throws InterruptedException {
        subscribeToAvroQuery();
        Catalog outdated = control.catalog;
        execute(EXCHANGE_COLUMNS);
        control.unreadCatalog = control.catalog;
        control.catalog = outdated;
        appendValue(TOPIC, 0, "\4\2");
        assertThatThrownBy(() -> queryRows("FETCH c")).hasMessageContaining("replaced");
    }

    @Test
    void refusesRowsOfAReplacementThatHasLeftTheCatalog() throws InterruptedException {
        subscribeToAvroQuery();
        execute(EXCHANGE_COLUMNS);
        appendValue(TOPIC, 0, "\4\2");
        control.applyChanges(
                List.of(new CatalogChange.RemoveDataflow(getDataflow("q").id())));
        assertThatThrownBy(() -> queryRows("FETCH c")).hasMessageContaining("may have other columns");
    }

    @Test
    void resumesAfterAChangeOfColumnsWhileNoTaskReports() throws InterruptedException {
        subscribeToAvroQuery();
        execute(EXCHANGE_COLUMNS);
        Catalog replaced = control.catalog;
        QueryEntry predecessor = replaced.queries().firstEntry().getValue();
        // Without any report, only a version with this end counts as finished.
        control.applyChanges(List.of(predecessor.applyEvent(new Event.End(Long.MIN_VALUE))));
        execute("DECLARE d CURSOR FOR SUBSCRIBE q");
        appendValue(TOPIC, 0, "\4\2");
        appendValue(TOPIC, 0, "\6\2");
        String position = queryRows("FETCH d", "bullpen_position").getFirst();

        control.catalog = replaced;
        execute("DECLARE e CURSOR FOR SUBSCRIBE q FROM '" + position + "'");
        assertThat(queryRows("FETCH e", "ask")).containsExactly("3");
    }

    @Test
    void returnsRowsWithADelayedMarkerBeforeReportingADrop() throws InterruptedException {
        subscribeToAvroQuery();
        topics.appendTransaction(new LogPartition(TOPIC, 0), ByteSlice.ofUtf8("\2\4"), 2000, true);
        control.applyChanges(
                List.of(new CatalogChange.RemoveDataflow(getDataflow("q").id())));
        assertThat(queryRows("FETCH c", "bid", "ask")).containsExactly("1|2");
        assertThatThrownBy(() -> queryRows("FETCH c")).hasMessageContaining("has been dropped");
    }

    @Test
    void awaitsTheResumptionOfAnIsolatedQuery() throws InterruptedException {
        subscribeToAvroQuery();
        QueryEntry entry = control.catalog.queries().firstEntry().getValue();
        ResultWriters writers = new ResultWriters(control, entry, "");
        String reason = QueryFailure.formatIsolationReason("it is slow");
        control.applyChanges(List.of(entry.applyEvent(new Event.Interrupt(Long.MIN_VALUE, reason))));
        assertThat(writers.areFinished()).isTrue();

        control.applyChanges(List.of(new QueryFailure(
                TOPIC,
                reason,
                Long.MIN_VALUE,
                entry.query().id(),
                false,
                List.of(Position.BEGINNING),
                QueryEntry.NO_END,
                Collections.emptySortedMap(),
                false,
                false,
                List.of())));
        assertThat(writers.areFinished()).isFalse();
    }

    @Test
    void reportsAPurgeAsADrop() throws InterruptedException {
        subscribeToAvroQuery();
        execute("DROP QUERY q PURGE");
        assertThatThrownBy(() -> queryRows("FETCH c")).hasMessageContaining("has been dropped");
    }

    @Test
    void resumesAfterOnlyAMarkerHasExpired() throws InterruptedException {
        subscribeToAvroQuery();
        topics.appendTransaction(new LogPartition(TOPIC, 0), ByteSlice.ofUtf8("\2\4"), 10, true);
        String position = queryRows("FETCH c", "bullpen_position").getFirst();
        topics.expireRecords(TOPIC);
        appendValue(TOPIC, 0, "\6\4");
        execute("DECLARE d CURSOR FOR SUBSCRIBE q FROM '" + position + "'");
        assertThat(queryRows("FETCH d", "bid")).containsExactly("3");
    }

    @Test
    void refusesRowsOfADefinitionThatAGapHasRemoved() throws InterruptedException {
        createQuery("avro", "1 AS bid, 2 AS ask");
        appendValue(TOPIC, 0, "\2\4");
        execute(EXCHANGE_COLUMNS);
        failAndResumeAfterGap("q");
        assertThatThrownBy(() -> queryRows("SELECT * FROM q")).hasMessageContaining("replaced");
        execute("DECLARE c CURSOR FOR SUBSCRIBE q");
        appendValue(TOPIC, 0, "\4\2");
        assertThat(queryRows("FETCH c", "ask")).containsExactly("2");
    }

    @Test
    void refusesThePositionOfAnEarlierQueryOfAChosenTopic() throws InterruptedException {
        String create = "CREATE QUERY q WITH ('topic' = 'prices', 'partitions' = 1) AS SELECT symbol FROM trades";
        execute(create + "; DECLARE c CURSOR FOR SUBSCRIBE q");
        appendValue("prices", 0, "{}");
        String position = queryRows("FETCH c", "bullpen_position").getFirst();
        control.applyChanges(
                List.of(new CatalogChange.RemoveDataflow(getDataflow("q").id())));
        topics.expireRecords("prices");
        execute(create);
        assertFails("SUBSCRIBE q FROM '" + position + "'", SqlState.INVALID_PARAMETER_VALUE, "another query");
    }

    private void subscribeToAvroQuery() throws InterruptedException {
        createQuery("avro", "1 AS bid, 2 AS ask");
        execute("DECLARE c CURSOR FOR SUBSCRIBE q");
    }

    private void createQuery(String format, String selectList) throws InterruptedException {
        execute("CREATE QUERY q WITH ('format' = '%s', 'partitions' = 1) AS SELECT %s FROM trades"
                .formatted(format, selectList));
        control.earliestCutsByDataflow.put(getDataflow("q").id(), toNanos(1000));
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', quoteCharacter = '~', textBlock = """
            7; 7; 'x'; 7
            1.50; 1.50; 'x'; 1.50
            1.9; 1.9; 1::BIGINT; 1
            1::BIGINT; 5000000000; 1; NULL
            'x'; "12"; 1; 12
            'x'; "x"; 1.5; NULL
            TRUE; true; 1; 1
            TRUE; true; 'x'; TRUE
            7; 7; TRUE; t
            ts; "2027-01-08T00:00:00.000Z"; 1::BIGINT; NULL
            1::BIGINT; 5000000000000; ts; NULL
            ts; "2027-01-08T01:00:00.000Z"; ts::DATE; 2027-01-08
            7; null; 'x'; NULL
            """)
    void convertsEarlierJsonValuesOfAnotherType(
            String oldExpression, String json, String newExpression, String expected) throws InterruptedException {
        createQuery("json", oldExpression + " AS x, symbol");
        appendValue(TOPIC, 0, "{\"x\":%s,\"symbol\":\"A\"}".formatted(json));
        execute("CREATE OR REPLACE QUERY q AS SELECT symbol, %s AS x, 1 AS added FROM trades".formatted(newExpression));
        assertThat(queryRows("SELECT * FROM q")).containsExactly("A|" + expected + "|NULL");
    }

    @Test
    void acceptsAPositionAfterAReplacementAndAGap() throws InterruptedException {
        createQuery("json", "1 AS bid");
        execute("DECLARE c CURSOR FOR SUBSCRIBE q");
        appendValue(TOPIC, 0, "{}");
        String position = queryRows("FETCH c", "bullpen_position").getFirst();
        execute(EXCHANGE_COLUMNS);
        failAndResumeAfterGap("q");
        appendValue(TOPIC, 0, "{\"bid\":3}");

        execute("DECLARE d CURSOR FOR SUBSCRIBE q FROM '" + position + "'");

        assertThat(queryRows("FETCH d", "bid")).containsExactly("3");
    }
}
