package io.bullpen.benchmark;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WorkloadTest {
    private static final String SCHEMA = """
            CREATE TABLE events (id INT, at_time TIMESTAMP(3), WATERMARK FOR at_time AS at_time - INTERVAL '1' SECOND)
              WITH ('connector' = 'kafka', 'topic' = 'with', 'format' = 'avro');
            CREATE TABLE names (id INT PRIMARY KEY);
            """;

    @TempDir
    Path directory;

    @Test
    void overridesOptionsAndKeepsTheOthers() throws IOException {
        Workload workload = readWorkload("""
                CREATE QUERY a AS SELECT id FROM events; -- comment
                CREATE QUERY "B" WITH ('start' = 'latest', 'partitioning' = 'key') AS SELECT ';' AS c FROM events;
                """);
        assertThat(workload.tableStatements().getFirst())
                .containsOnlyOnce("WITH")
                .endsWith("WITH ('connector' = 'kafka', 'format' = 'json', 'topic' = 'with')");
        assertThat(workload.referenceFiles()).isEqualTo(Map.of("names", directory.resolve("names.csv")));
        assertThat(workload.queryStatements())
                .containsExactly(
                        "CREATE QUERY \"a\" WITH ('partitioning' = 'single', 'start' = 'earliest') AS SELECT id FROM events",
                        "CREATE QUERY \"B\" WITH ('partitioning' = 'single', 'start' = 'latest') AS SELECT ';' AS c FROM events");
    }

    @Test
    void refusesOtherStatementsAndEmptyFile() {
        assertThatThrownBy(() -> readWorkload("SHOW QUERIES")).hasMessageContaining("only CREATE QUERY");
        assertThatThrownBy(() -> readWorkload("")).hasMessageContaining("holds no statement");
    }

    private Workload readWorkload(String queries) throws IOException {
        Files.writeString(directory.resolve("schema.sql"), SCHEMA);
        Files.writeString(directory.resolve("queries.sql"), queries);
        return Workload.readDirectory(
                directory, Path.of("queries.sql"), _ -> Map.of("format", "json"), Map.of("partitioning", "single"));
    }
}
