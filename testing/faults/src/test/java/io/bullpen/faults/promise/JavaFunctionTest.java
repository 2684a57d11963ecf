package io.bullpen.faults.promise;

import static org.assertj.core.api.Assertions.assertThat;

import io.bullpen.faults.fixture.ClusterFixture;
import io.bullpen.fixtures.SampleJar;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class JavaFunctionTest extends ClusterFixture {
    private static final String FALLS = """
            SELECT name, event_time, root(SECOND(event_time) - %d) AS r, drawdown(MOD(SECOND(event_time), 7), 2) OVER (PARTITION BY name ORDER BY event_time) AS fall FROM events""";

    @TempDir
    Path directory;

    @BeforeEach
    void createFunctions() throws IOException {
        startCluster("off");
        Path jar = Files.write(directory.resolve("sample.jar"), SampleJar.createJar(1));
        String function =
                "CREATE FUNCTION %s LANGUAGE JAVA AS '" + SampleJar.CLASS_NAME + ".%s' USING JAR '" + jar + "'";
        execute(function.formatted("root(x DOUBLE) RETURNS DOUBLE", "computeRoot"));
        execute(function.formatted("drawdown(x DOUBLE, w DOUBLE) RETURNS DOUBLE", "updateDrawdown") + " WITH STATE 3");
        execute(function.formatted("misbehave(x VARCHAR) RETURNS BIGINT", "misbehave"));
        Files.delete(jar);
    }

    @Test
    void equalsTheReferenceThroughFaultsAndAReplacement() {
        execute("CREATE QUERY falls AS " + FALLS.formatted(5));
        runFeed(8000);
        for (String node : new String[] {"worker", "coordinator"}) {
            cluster.getProcess(node).kill();
            cluster.restartNode(node);
            runFeed(10_000);
        }
        execute("CREATE OR REPLACE QUERY falls AS " + FALLS.formatted(0));
        runFeed(10_000);

        assertThat(readResults("falls")).anyMatch(row -> row.contains("\"fall\":12.0"));
        assertThat(explainState("falls")).isNull();
        assertOutputIsCurrent("falls");
        assertOutputEqualsReference();
    }

    @ParameterizedTest
    @CsvSource({"loop, did not return", "sleep, did not return", "clock, different results"})
    void stopsOnlyTheQueryOfAFunctionThatMisbehaves(String name, String expectedCause) {
        execute("CREATE QUERY calls AS SELECT name, misbehave(name) AS n FROM events");
        execute("CREATE QUERY falls AS " + FALLS.formatted(0));
        runFeed(3000);

        for (int index = 0; index < 3000 && (index == 0 || name.equals("clock")); index++) {
            appendEvent(0, name, 0);
        }
        runFeed(15_000);

        assertThat(getState("calls")).isEqualTo("failed");
        assertThat(explainState("calls")).contains("misbehave", expectedCause);
        assertOutputIsCurrent("totals");
        assertOutputIsCurrent("falls");
    }
}
