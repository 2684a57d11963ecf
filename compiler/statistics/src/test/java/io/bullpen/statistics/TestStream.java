package io.bullpen.statistics;

import io.bullpen.data.Column;
import io.bullpen.data.SqlType;
import io.bullpen.plan.table.DataFormat;
import io.bullpen.plan.table.StreamTable;
import java.util.List;
import java.util.TreeMap;

/** The table that the tests sample. */
final class TestStream {
    static final StreamTable TABLE = new StreamTable(
            "events",
            List.of(
                    new Column("name", SqlType.VARCHAR, true),
                    new Column("amount", SqlType.BIGINT, true),
                    new Column("event_time", SqlType.ofTimestamp(9), true)),
            2,
            0,
            "events",
            DataFormat.JSON,
            null,
            null,
            null,
            new TreeMap<>());

    private TestStream() {}
}
