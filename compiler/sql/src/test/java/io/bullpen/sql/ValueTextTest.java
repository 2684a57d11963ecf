package io.bullpen.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.bullpen.data.QueryException;
import io.bullpen.data.SqlType;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.temporal.ChronoField;
import java.util.Locale;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ValueTextTest {
    @ParameterizedTest
    @CsvSource({
        "2027-01-08, 2027-01-08 00:00:00",
        "2027-01-08 21:05, 2027-01-08 21:05:00",
        "2027-01-08T21:00:00.123456789Z, 2027-01-08 21:00:00.123456",
        "2027-01-08 21:00:00+02, 2027-01-08 19:00:00",
        "1969-12-31 23:59:59.9999999 +05:30, 1969-12-31 18:29:59.999999"
    })
    void parsesTimestampsToUtc(String text, String expected) {
        SqlType type = SqlType.ofTimestamp(6);
        assertThat(ValueText.formatValue(ValueText.parseValue(text, type), type))
                .isEqualTo(expected);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "0.00",
                "-0.05",
                "12.3400",
                "-7",
                "0.999999999999999999",
                "-99999999999999999.9",
                "0.0000000000000000001",
                "1234567890123456789.0"
            })
    void appendsDecimalsAsTheyAreWritten(String text) {
        BigDecimal value = new BigDecimal(text);
        StringBuilder line = new StringBuilder("x");
        ValueText.appendValue(line, value, SqlType.ofDecimal(38, value.scale()));
        assertThat(line).hasToString("x" + text);
    }

    @ParameterizedTest
    @ValueSource(strings = {"01/02/2027", "2027-02-30", "9999-01-01"})
    void refusesAmbiguousAndInvalidTimestamps(String text) {
        assertThatThrownBy(() -> ValueText.parseTimestamp(text))
                .isInstanceOf(QueryException.class)
                .hasMessageContaining(text);
    }

    @ParameterizedTest
    @ValueSource(strings = {"1,5", "99.995", "1e999999999", "NaN"})
    void refusesInvalidDecimals(String text) {
        assertThatThrownBy(() -> ValueText.parseValue(text, SqlType.ofDecimal(4, 2)))
                .isInstanceOf(QueryException.class)
                .hasMessageContaining(text);
    }

    @Test
    void refusesATimestampThatRoundsBelowTheRange() {
        assertThatThrownBy(() -> ValueText.parseValue("1677-09-21 00:12:44", SqlType.DATE))
                .hasMessageContaining("does not fit");
    }

    @Test
    void formatsTimestampsAsAFormatterDoes() {
        DateTimeFormatter formatter = new DateTimeFormatterBuilder()
                .appendPattern("uuuu-MM-dd HH:mm:ss")
                .appendFraction(ChronoField.NANO_OF_SECOND, 0, 9, true)
                .toFormatter(Locale.ROOT)
                .withZone(ZoneOffset.UTC);
        Random random = new Random(1);
        LongStream rounded = random.longs(10_000).map(nanos -> nanos - nanos % Math.powExact(10L, random.nextInt(16)));
        LongStream.concat(LongStream.of(Long.MIN_VALUE, -1, 0, Long.MAX_VALUE), rounded)
                .forEach(nanos -> assertThat(ValueText.formatTimestamp(nanos))
                        .isEqualTo(formatter.format(Instant.EPOCH.plusNanos(nanos))));
    }
}
