package io.bullpen.faults.promise;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;

/** Compares a replaced query with the query {@code expected}, which has always had the new definition. */
class QueryReplacementTest extends QueryReplacementFixture {
    @Test
    void omitsNoRowThatAJoinHolds() {
        runBothDefinitions(HELD, HELD);

        assertThatThrownBy(() -> execute("CREATE OR REPLACE QUERY actual AS " + HELD.replace("'2'", "'1'")))
                .hasMessageContaining("cannot change the join delay");
        execute("CREATE OR REPLACE QUERY actual WITH ('state' = 'empty') AS " + HELD);
        runFeed(8000);

        assertOutputEqualsReference();
        assertThat(readResults("actual")).isEqualTo(readResults("expected"));
    }
}
