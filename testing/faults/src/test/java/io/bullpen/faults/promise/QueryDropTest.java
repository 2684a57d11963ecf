package io.bullpen.faults.promise;

import static org.assertj.core.api.Assertions.assertThat;

import io.bullpen.faults.fixture.ClusterFixture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class QueryDropTest extends ClusterFixture {
    @ParameterizedTest
    @ValueSource(ints = {0, 500, 1000, 1500, 2000})
    void runsAQueryThatIsCreatedWhileTheDataflowEnds(int delayMillis) {
        startCluster("off");
        runFeed(3000);
        execute("DROP QUERY totals");
        runFeed(delayMillis);

        execute("CREATE QUERY other AS " + TOTALS);
        runFeed(5000);

        assertThat(countRecords("bullpen.results.other")).isPositive();
        assertOutputEqualsReference();
    }
}
