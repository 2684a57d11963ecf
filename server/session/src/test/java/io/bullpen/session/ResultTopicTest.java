package io.bullpen.session;

import static org.assertj.core.api.Assertions.assertThat;

import io.bullpen.data.SqlState;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ResultTopicTest extends SessionFixture {
    private static final String CREATE_QUERY =
            "CREATE OR REPLACE QUERY %s WITH ('topic' = %s) AS SELECT symbol FROM trades";

    @BeforeEach
    void createQuery() throws InterruptedException {
        execute(CREATE_TRADES);
        execute(CREATE_QUERY.formatted("first", "'prices', 'retention' = '2 h'"));
    }

    @Test
    void createsOrAdoptsChosenTopic() throws InterruptedException {
        topics.ensureTopic("prepared", 5);
        String topicId = log.describeTopic("prepared").join().orElseThrow().id();
        execute(CREATE_QUERY.formatted("second", "'prepared'"));

        assertThat(getQuery("first").topic()).isEqualTo("prices");
        assertThat(log.describeTopic("prices").join()).isPresent();
        assertThat(log.describeTopic("bullpen.results.first").join()).isEmpty();
        assertThat(getQuery("second").query().partitionCount()).isEqualTo(5);
        assertThat(log.describeTopic("prepared").join().orElseThrow().id()).isEqualTo(topicId);
    }

    @Test
    void refusesTopicThatHasAnotherUse() {
        topics.ensureTopic("orders", 1);
        assertFails(
                CREATE_QUERY.formatted("q", "'orders', 'partitions' = 2"),
                SqlState.INVALID_PARAMETER_VALUE,
                "other 'partitions'");
        appendValue("orders", 0, "{}");
        Map.of(
                        "'orders'",
                        "has records",
                        "'trades'",
                        "source of a table",
                        "'prices'",
                        "query \"first\"",
                        "'bullpen.catalog'",
                        "reserved",
                        "'a?b'",
                        "one Kafka topic")
                .forEach((topic, expected) ->
                        assertFails(CREATE_QUERY.formatted("q", topic), SqlState.INVALID_PARAMETER_VALUE, expected));
        assertFails(
                CREATE_QUERY.formatted("a", "'same'") + ";" + CREATE_QUERY.formatted("b", "'same'"),
                SqlState.INVALID_PARAMETER_VALUE,
                "query \"a\"");
    }

    @Test
    void neverChangesOrDeletesChosenTopic() throws InterruptedException {
        assertFails(
                CREATE_QUERY.formatted("first", "'other'"),
                SqlState.FEATURE_NOT_SUPPORTED,
                "cannot change the 'topic'");
        assertFails("DROP QUERY first PURGE", SqlState.FEATURE_NOT_SUPPORTED, "omit PURGE");
        execute("DROP QUERY first");
        assertThat(log.describeTopic("prices").join()).isPresent();
    }
}
