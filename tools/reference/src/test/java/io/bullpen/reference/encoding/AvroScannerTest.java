package io.bullpen.reference.encoding;

import static org.assertj.core.api.Assertions.assertThat;

import io.bullpen.plan.table.SchemaHistory;
import io.bullpen.plan.table.StreamTable;
import io.bullpen.reference.store.CommittedRecord;
import io.bullpen.sql.SqlScript;
import io.bullpen.sql.Statement;
import io.bullpen.sql.StatementParser;
import java.io.IOException;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class AvroScannerTest {
    private static final StreamTable TABLE = (StreamTable) ((Statement.CreateTable) StatementParser.parseStatement(
                    SqlScript.splitStatements("""
            CREATE TABLE t (b BOOLEAN, i INT, l BIGINT, d DOUBLE, n DECIMAL(4, 2), s VARCHAR, event_time TIMESTAMP(2) NOT NULL,
              WATERMARK FOR event_time AS event_time - INTERVAL '1' SECOND)
            WITH ('connector' = 'kafka', 'topic' = 't', 'format' = 'avro')
            """).getFirst()))
            .table();

    @Test
    void acceptsOnlyValidRowsAndDistinguishesTheirValues() throws IOException {
        @Nullable
        Object[] row = {true, 2_000_000_000L, null, 1.5, new BigDecimal("99.99"), "AB", 1_799_379_601_230_000_000L};
        AvroScanner scanner = new AvroScanner(TABLE);
        SplittableRandom random = new SplittableRandom(1);
        Map<List<Long>, String> valuesByHash = new HashMap<>();
        int acceptedCount = 0;
        for (int attempt = 0; attempt < 30_000; attempt++) {
            byte[] bytes = new AvroRows().encodeResult(row, TABLE.columns(), 0);
            bytes[random.nextInt(bytes.length)] = (byte) random.nextInt();
            int length = bytes.length - (attempt % 10 == 0 ? 1 : 0);
            if (scanner.scanRecord(bytes, 0, length)) {
                acceptedCount++;
                @Nullable
                Object[] decoded = new SourceDecoder(TABLE, SchemaHistory.EMPTY)
                        .decodeRows(0, new CommittedRecord(0, 0, null, Arrays.copyOf(bytes, length), Map.of()))
                        .getFirst();
                assertThat(scanner.getTimeNanos()).isEqualTo(decoded[TABLE.timeColumnIndex()]);
                for (int index = 0; index < decoded.length; index++) {
                    String text = String.valueOf(decoded[index]);
                    assertThat(valuesByHash.computeIfAbsent(
                                    List.of((long) index, scanner.getColumnHashes()[index]), _ -> text))
                            .isEqualTo(text);
                }
            }
        }
        assertThat(acceptedCount).isBetween(5_000, 25_000);
    }
}
