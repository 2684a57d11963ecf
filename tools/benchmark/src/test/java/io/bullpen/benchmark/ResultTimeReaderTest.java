package io.bullpen.benchmark;

import static org.assertj.core.api.Assertions.assertThat;

import io.bullpen.data.ByteSlice;
import io.bullpen.plan.logical.LogicalPlan;
import io.bullpen.plan.table.DataFormat;
import io.bullpen.plan.table.StreamTable;
import io.bullpen.reference.encoding.RowFormats;
import io.bullpen.sql.SqlText;
import io.bullpen.sql.binder.QueryTranslator;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class ResultTimeReaderTest {
    private static final String WINDOWS =
            " FROM TABLE(TUMBLE(TABLE trades, DESCRIPTOR(trade_time), INTERVAL '2' SECOND)) GROUP BY window_start, window_end";
    private static final long TIME_NANOS = Duration.ofDays(20_000).toNanos();

    @ParameterizedTest
    @EnumSource(DataFormat.class)
    void findsTheWatermarkThatMakesTheRowFinal(DataFormat format) throws IOException {
        assertThat(readWatermark("SELECT quantity, trade_time AS renamed FROM trades", format))
                .isEqualTo(TIME_NANOS + 1);
        assertThat(readWatermark("SELECT COUNT(*) AS n, window_end" + WINDOWS, format))
                .isEqualTo(TIME_NANOS);
        assertThat(readWatermark("SELECT COUNT(*) AS n, window_start" + WINDOWS, format))
                .isEqualTo(TIME_NANOS + 2_000_000_000);
    }

    @Test
    void measuresNoQueryWithoutItsTime() throws IOException {
        assertThat(ResultTimeReader.tryCreate(
                        translateQuery("SELECT MAX(trade_time) AS trade_time" + WINDOWS), DataFormat.AVRO))
                .isNull();
    }

    private static long readWatermark(String sql, DataFormat format) throws IOException {
        LogicalPlan plan = translateQuery(sql);
        byte[] value = RowFormats.encodeRow(new Object[] {1L, TIME_NANOS}, plan.columns(), format);
        return ResultTimeReader.tryCreate(plan, format).readWatermarkNanos(ByteSlice.of(value));
    }

    private static LogicalPlan translateQuery(String sql) throws IOException {
        StreamTable stream = Workload.readDirectory(
                        Path.of("../../workloads"), Path.of("basic.sql"), _ -> Map.of(), Map.of())
                .streams()
                .getFirst();
        return QueryTranslator.translateQuery(SqlText.of(sql), List.of(stream));
    }
}
