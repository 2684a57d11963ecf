package io.bullpen.formats;

import static org.assertj.core.api.Assertions.assertThat;

import io.bullpen.plan.table.StreamTable;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class JsonInputTest {
    private static final String JSON = "'format' = 'json'";

    @ParameterizedTest
    @CsvSource(delimiterString = "=>", quoteCharacter = '`', textBlock = """
            p DOUBLE            => {'p':10.5,'P':3}        => 10.5
            p DOUBLE            => {'P':'x','p':10.5}      => 10.5
            p DOUBLE            => {'p':null,'P':3}        => null
            p DOUBLE            => {'P':3}                 => 3.0
            P DOUBLE            => {'P':3,'p':10.5}        => 3.0
            "p" DOUBLE          => {'P':3}                 => null
            "P" DOUBLE          => {'p':10.5}              => null
            p DOUBLE, "P" INT   => {'p':10.5,'P':3}        => 10.5|3
            p DOUBLE, "P" INT   => {'P':3}                 => null|3
            id INT              => {'Id':1,'Id':2}         => 2
            id INT              => {'Id':1,'ID':2,'id':3}  => 3
            id INT              => {'Id':1,'ID':2}         => column "id": several fields differ from "id" only in case; quote the exact name
            """)
    void prefersExactName(String columns, String record, String expected) {
        assertThat(new DecoderComparison(columns, JSON).decodeToText(record)).isEqualTo(expected);
    }

    @ParameterizedTest
    @CsvSource(delimiterString = "=>", quoteCharacter = '`', textBlock = """
            '09:30'                => 1970-01-01T09:30:00Z
            '23:59:59.999999999'   => 1970-01-01T23:59:59.999Z
            34200250               => 1970-01-01T09:30:00.250Z
            86400000               => is not within a day
            -1                     => is not within a day
            '24:00:00'             => is not a time
            '09:30:00Z'            => is not a time
            '1970-01-01T00:00:01Z' => is not a time
            """)
    void readsTimeOfDayWithoutTheTimestampUnit(String value, String expected) {
        assertThat(new DecoderComparison("t TIME(3)", JSON + ", 'timestamp-unit' = 's'")
                        .decodeToText("{'t':" + value + "}"))
                .contains(expected);
    }

    @ParameterizedTest
    @CsvSource(delimiterString = "=>", quoteCharacter = '`', textBlock = """
            3 => '2025-02-19T21:20:00.250+0000'  => 2025-02-19T21:20:00.250Z
            3 => '2025-02-19 22:20:00.25+01'     => 2025-02-19T21:20:00.250Z
            3 => '2025-02-19 15:50:00.25 -0530'  => 2025-02-19T21:20:00.250Z
            3 => '2025-02-19 21:20:00.25 UTC'    => 2025-02-19T21:20:00.250Z
            3 => 1740000000.25                   => 2025-02-19T21:20:00.250Z
            9 => '1740000000.123456789'          => 2025-02-19T21:20:00.123456789Z
            3 => 1740000000250.75                => 2025-02-19T21:20:00.250Z
            4 => 1740000000250                   => column "t": epoch 1740000000250 falls in 1975; set 'timestamp-unit' to its unit
            """)
    void readsTimestamp(int precision, String value, String expected) {
        assertThat(new DecoderComparison("t TIMESTAMP(" + precision + ")", JSON).decodeToText("{'t':" + value + "}"))
                .isEqualTo(expected);
    }

    @Test
    void appliesDeclaredUnitToFractions() {
        DecoderComparison comparison = new DecoderComparison("t TIMESTAMP(6)", JSON + ", 'timestamp-unit' = 'ms'");
        assertThat(comparison.decodeToText("{'t':1740000000250.75}")).isEqualTo("2025-02-19T21:20:00.250750Z");
    }

    @ParameterizedTest
    @CsvSource(delimiterString = "=>", quoteCharacter = '`', textBlock = """
            data ROW<p INT, "P" INT, k ROW(o INT)>                 => {'data':{'P':2,'p':1,'k':{'o':'3'}}}          => 1|2|3
            data ROW<x INT, y INT>, x INT PATH '$.data.x'          => {'data':{'x':1},'data':{'y':2}}               => null|2|null
            data ROW<x INT>                                        => {'data':null}                                 => null
            data ROW<x INT>                                        => {'data':[1]}  => column "data.x": expected an object, found JSON array
            bid INT PATH '$.b[1][0]', c INT PATH '$["a.b"]."c d"'  => {'b':[[9],[7,8]],'a.b':{'c d':1}}             => 7|1
            p INT PATH '$[1].p', s VARCHAR PATH '$[5]'             => [0,{'p':4}]                                   => 4|null
            s VARCHAR, a ARRAY<INT>, b ARRAY<ROW<v VARCHAR>>       => {'a':[1,null,3],'b':[{'v':'x'}],'s':'A'}      => A|3|1|1|x;A|3|null|1|null;A|3|3|1|null
            s VARCHAR, a ARRAY<INT>, b ARRAY<INT>                  => {'s':'A','a':[1,2],'a':[]}                    => A|0|null|null|null
            trades ARRAY<ROW<p INT PATH '$[0]', q INT PATH '$[1]'>> PATH '$' => [['1',2],[3]]                       => 2|1|2;2|3|null
            a ARRAY<INT>                                           => {'a':[1,true]} => column "a[]": expected INT, found JSON true
            """)
    void readsNestedValues(String columns, String record, String expected) {
        DecoderComparison comparison = new DecoderComparison(columns, JSON);
        assertThat(comparison.decodeToText(record)).isEqualTo(expected);
        comparison.compareMutations(List.of(record.replace('\'', '"').getBytes(StandardCharsets.UTF_8)));
    }

    @Test
    void limitsArrayLength() {
        DecoderComparison comparison = new DecoderComparison("a ARRAY<VARCHAR>", JSON);
        String elements = "'x',".repeat(StreamTable.MAX_ARRAY_LENGTH - 1);
        assertThat(comparison.decodeToText("{'a':[" + elements + "'y']}")).endsWith("2048|x;2048|y");
        assertThat(comparison.decodeToText("{'a':[" + elements + "'y','z']}")).contains("more than 2048 elements");
    }
}
