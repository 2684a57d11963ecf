package io.bullpen.formats;

import static org.assertj.core.api.Assertions.assertThat;

import io.bullpen.plan.table.SchemaHistory;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The records that release 0.1.0 may have read keep its rules. */
class LegacyInputTest {
    @ParameterizedTest
    @CsvSource(delimiterString = "=>", quoteCharacter = '`', textBlock = """
            p INT, "P" INT => {'p':1,'P':3}                     => 3|3
            t TIMESTAMP(3) => {'t':'2025-02-19T21:20:00+01:00'} => 2025-02-19T20:20:00Z
            t TIMESTAMP(3) => {'t':'2025-02-19T21:20:00+0000'}  => is not a timestamp
            t TIMESTAMP(3) => {'t':1740000000.25}               => is not a 64-bit integer
            t TIMESTAMP(0) => {'t':1740000000.0}                => 2025-02-19T21:20:00Z
            t TIMESTAMP(4) => {'t':1740000000250}               => 1975-07-07T21:20:00.025Z
            """)
    void readsJson(String columns, String record, String expected) {
        DecoderComparison comparison = createComparison(columns, "'format' = 'json'");

        assertThat(comparison.decodeToText(record)).contains(expected);
        comparison.compareMutations(List.of(record.replace('\'', '"').getBytes(StandardCharsets.UTF_8)));
    }

    @ParameterizedTest
    @ValueSource(strings = {"", ", 'timestamp-unit' = 'ms'"})
    void readsAnAvroTimeInTheUnitOfItsColumn(String unitOption) {
        assertThat(createComparison("t TIMESTAMP(6) NOT NULL", "'format' = 'avro'" + unitOption)
                        .decodeToText(new byte[] {2}))
                .isEqualTo("1970-01-01T00:00:00.000001Z");
    }

    private static DecoderComparison createComparison(String columns, String options) {
        return new DecoderComparison(
                DecoderComparison.parseTable(columns, options), SchemaHistory.ofLegacyEnd(List.of(1L)));
    }
}
