package io.bullpen.console;

import static org.assertj.core.api.Assertions.assertThat;

import io.bullpen.console.SideRecordDecoder.Field;
import io.bullpen.dataflow.source.SideRecord;
import io.bullpen.plan.table.SchemaHistory;
import io.bullpen.plan.table.StreamTable;
import io.bullpen.sql.SqlText;
import io.bullpen.sql.Statement;
import io.bullpen.sql.StatementParser;
import java.nio.charset.StandardCharsets;
import org.junit.jupiter.api.Test;

class SideRecordDecoderTest {
    private static final String CREATE_TABLE = """
            CREATE TABLE t (bids ARRAY<INT>, asks ARRAY<INT>, note VARCHAR, ts TIMESTAMP(3) NOT NULL METADATA FROM 'timestamp',
              WATERMARK FOR ts AS ts - INTERVAL '1' SECOND) WITH ('topic' = 't', 'format' = 'json')""";

    @Test
    void decodesArraysAndLatenessWithoutEventTimeInValue() {
        var entry = decodeEntry(
                "late",
                "event time 2027-01-08T00:00:00.250Z is below the watermark",
                "{\"bids\":[1,2,3],\"asks\":[4]}");

        assertThat(entry.fields())
                .containsExactly(
                        new Field("bids[]", "[1, 2, 3]"), new Field("asks[]", "[4]"), new Field("note", "NULL"));
        assertThat(entry.latenessMillis()).isEqualTo(1750);
    }

    @Test
    void marksAbbreviatedValue() {
        assertThat(decodeEntry("invalid-record", "", "é".repeat(600)).rawValue())
                .isEqualTo("é".repeat(500) + "… (100 more characters)");
    }

    private static SideRecordDecoder.Entry decodeEntry(String reason, String detail, String value) {
        var create = (Statement.CreateTable) StatementParser.parseStatement(SqlText.of(CREATE_TABLE));
        return new SideRecordDecoder((StreamTable) create.table(), SchemaHistory.EMPTY)
                .decodeEntry(
                        new SideRecord(
                                0,
                                0,
                                reason,
                                detail,
                                "2027-01-08T00:00:02Z",
                                null,
                                value.getBytes(StandardCharsets.UTF_8)),
                        0);
    }
}
