package io.bullpen.faults.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.bullpen.data.ByteSlice;
import io.bullpen.environment.log.LogPartition;
import io.bullpen.faults.promise.ResultRoutingFixture;
import io.bullpen.plan.table.SourcePartitioning;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** Replaces queries on a table with {@code 'partitioned-by'}. The verifier requires each key to stay in one partition. */
class ResultRoutingTest extends ResultRoutingFixture {
    private static final SourcePartitioning PARTITIONING =
            new SourcePartitioning(0, SourcePartitioning.Partitioner.MURMUR2, 2);
    private static final String BARS =
            "SELECT %s AS label, COUNT(*) AS total FROM TUMBLE(TABLE %s, DESCRIPTOR(event_time),"
                    + " INTERVAL '1' SECOND) GROUP BY %1$s, window_start, window_end";
    private static final String PLAIN = BARS.formatted("name", "keyed");

    static Stream<Arguments> listChanges() {
        String union = "WITH u AS (SELECT * FROM keyed UNION ALL SELECT * FROM keyed) " + BARS.formatted("name", "u");
        return Stream.of(BARS.formatted("NULLIF(name, 'k0')", "keyed"), union)
                .flatMap(sql -> Stream.of(Arguments.of(PLAIN, sql), Arguments.of(sql, PLAIN)));
    }

    @ParameterizedTest(name = "{index}")
    @MethodSource("listChanges")
    void keepsEachKeyInItsPartitionAfterAReplacement(String oldSql, String newSql) {
        execute("CREATE QUERY bars WITH ('partitions' = '2') AS " + oldSql);
        runKeyedFeed();

        execute("CREATE OR REPLACE QUERY bars AS " + newSql.replace("total", "replaced"));
        runKeyedFeed();

        assertOutputEqualsReference();
        assertThat(readResults("bars"))
                .anyMatch(row -> row.contains("total"))
                .anyMatch(row -> row.contains("replaced"));
    }

    /** Both expressions give the same record keys for {@code $n}, which is the number in {@code name}. */
    @ParameterizedTest
    @CsvSource(delimiter = ';', quoteCharacter = '`', textBlock = """
            $n; CAST($n AS VARCHAR)
            $n; CAST($n AS DECIMAL(30, 0))
            CAST($n AS DECIMAL(5, 2)); CAST($n AS DECIMAL(30, 2))
            CAST($n AS DECIMAL(5, 2)); CAST($n AS VARCHAR) || '.00'
            CAST($n AS DOUBLE); CAST($n AS VARCHAR) || '.0'
            $n > 9; CASE WHEN $n > 9 THEN 'true' ELSE 'false' END
            CAST('09:' || CAST(10 + $n AS VARCHAR) AS TIME(3)); '09:' || CAST(10 + $n AS VARCHAR) || ':00.000'
            CAST('20' || CAST(10 + $n AS VARCHAR) || '-01-02' AS DATE); '20' || CAST(10 + $n AS VARCHAR) || '-01-02'
            CAST('20' || CAST(10 + $n AS VARCHAR) || '-01-02' AS TIMESTAMP(3)); '20' || CAST(10 + $n AS VARCHAR) || '-01-02T00:00:00.000Z'
            """)
    void keepsEachRecordKeyInItsPartitionWhenItsTypeChanges(String firstKey, String secondKey) {
        List<String> definitions = Stream.of(firstKey, secondKey)
                .map(key ->
                        BARS.formatted(key.replace("$n", "NULLIF(CAST(SUBSTRING(name FROM 2) AS INT), 0)"), "keyed"))
                .toList();
        execute("CREATE QUERY forward WITH ('partitions' = '3') AS " + definitions.getFirst());
        execute("CREATE QUERY backward WITH ('partitions' = '3') AS " + definitions.getLast());
        runKeyedFeed();

        execute("CREATE OR REPLACE QUERY forward AS " + definitions.getLast().replace("total", "replaced"));
        execute("CREATE OR REPLACE QUERY backward AS " + definitions.getFirst().replace("total", "replaced"));
        runKeyedFeed();

        assertOutputEqualsReference();
        assertThat(readResults("forward")).anyMatch(row -> row.contains("replaced"));
        assertThat(Set.copyOf(readRecords(
                        "bullpen.results.forward", record -> record.getKey().decodeUtf8())))
                .hasSize(firstKey.contains(">") ? 3 : 20);
    }

    @Test
    void spreadsKeysThatTheFirstKeyTypeCannotHold() {
        execute("CREATE QUERY bars WITH ('partitions' = '2') AS " + BARS.formatted("CHAR_LENGTH(name)", "keyed"));
        execute("CREATE OR REPLACE QUERY bars AS " + PLAIN);
        runKeyedFeed();

        assertOutputEqualsReference();
        assertThat(log.listOffsets("bullpen.results.bars")).allMatch(offsets -> offsets.end() > 10);
    }

    private void runKeyedFeed() {
        for (int index = 0; index < 200; index++) {
            String name = "k" + index % 20;
            byte[] key = name.getBytes(StandardCharsets.UTF_8);
            log.appendRecord(
                    new LogPartition("keyed", PARTITIONING.computePartition(key, 0, key.length)),
                    ByteSlice.of(key),
                    ByteSlice.ofUtf8("{\"name\":\"%s\",\"event_time\":%d}".formatted(name, simulator.getEpochMillis())),
                    Map.of());
            simulator.runFor(25);
        }
    }
}
