package io.bullpen.faults.promise;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** Replaces queries on a table with {@code 'partitioned-by'}. The verifier requires each key to stay in one partition. */
class ResultRoutingTest extends ResultRoutingFixture {
    @Test
    void acceptsAReplacementThatReordersItsKeyColumns() {
        String counts = "SELECT name, CHAR_LENGTH(name) AS name_length, COUNT(*) AS row_count"
                + " FROM TUMBLE(TABLE events, DESCRIPTOR(event_time), INTERVAL '1' SECOND)"
                + " GROUP BY window_start, window_end, ";
        execute("CREATE QUERY bars WITH ('partitions' = '2') AS " + counts + "name, CHAR_LENGTH(name)");
        String reordered = counts + "CHAR_LENGTH(name), name";

        execute("CREATE OR REPLACE QUERY bars WITH ('state' = 'empty') AS " + reordered);

        assertThat(getSql("bars")).isEqualTo(reordered);
    }
}
