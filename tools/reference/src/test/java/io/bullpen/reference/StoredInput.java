package io.bullpen.reference;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.CatalogChange;
import io.bullpen.catalog.Namespace;
import io.bullpen.catalog.QueryEntry;
import io.bullpen.catalog.StateTransfer;
import io.bullpen.catalog.StreamEntry;
import io.bullpen.plan.logical.LogicalPlan;
import io.bullpen.plan.physical.QueryLimits;
import io.bullpen.plan.physical.StandingQuery;
import io.bullpen.plan.physical.Strategy;
import io.bullpen.plan.table.DataFormat;
import io.bullpen.plan.table.StreamTable;
import io.bullpen.reference.store.CommittedRecord;
import io.bullpen.reference.store.MemoryRecordStore;
import io.bullpen.reference.store.RecordStore;
import io.bullpen.sql.SqlText;
import io.bullpen.sql.Statement;
import io.bullpen.sql.StatementParser;
import io.bullpen.sql.binder.QueryTranslator;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** A catalog and topics that a test fills by hand. */
public final class StoredInput {
    /** A Kafka timestamp that caps no event time in these tests. */
    public static final long APPEND_MILLIS = 1_000_000_000;

    private final Map<String, List<List<CommittedRecord>>> topics = new HashMap<>();
    private final StreamTable table = parseTable("'format' = 'json'");
    private Catalog catalog = Catalog.EMPTY;

    /** Creates the stream {@code trades} with two partitions. */
    public StoredInput() {
        applyChange(new StreamEntry(table, "id", 2, List.of(), Map.of()));
    }

    public static StreamTable parseTable(String options) {
        String sql = """
                CREATE TABLE trades (symbol VARCHAR, price DECIMAL(9, 0) NOT NULL, ts TIMESTAMP(3),
                  WATERMARK FOR ts AS ts - INTERVAL '0.2' SECOND) WITH ('connector' = 'kafka', 'topic' = 'trades', %s)
                """.formatted(options);
        return (StreamTable) ((Statement.CreateTable) StatementParser.parseStatement(SqlText.of(sql))).table();
    }

    public static String formatTrade(String symbol, int price, long timeMillis) {
        return "{\"symbol\":\"%s\",\"price\":%d,\"ts\":\"%s\"}"
                .formatted(symbol, price, Instant.ofEpochMilli(timeMillis));
    }

    public static byte[] encodeText(String text) {
        return text == null ? null : text.getBytes(StandardCharsets.UTF_8);
    }

    public Catalog getCatalog() {
        return catalog;
    }

    public RecordStore getStore() {
        return new MemoryRecordStore(topics);
    }

    public void applyChange(CatalogChange change) {
        catalog = catalog.apply(List.of(change));
    }

    public void addQuery(String name, String sql) {
        addQuery(name, sql, Long.MIN_VALUE, QueryEntry.NO_END);
    }

    public void addQuery(String name, String sql, long startNanos, long endNanos) {
        LogicalPlan plan = QueryTranslator.translateQuery(SqlText.of(sql), List.of(table));
        StandingQuery query =
                new StandingQuery(catalog.nextId(), name, plan, startNanos, Strategy.KEY, DataFormat.JSON, 2);
        applyChange(new QueryEntry(
                query,
                0,
                endNanos,
                Namespace.DEFAULT.getResultTopic(name),
                sql,
                "owner",
                new TreeMap<>(),
                QueryLimits.DEFAULT,
                startNanos,
                List.of(),
                null,
                StateTransfer.NONE,
                /* insufficientThreadCount= */ 0));
    }

    public void appendTrade(int partition, String symbol, int price, long timeMillis) {
        appendRecord("trades", partition, null, formatTrade(symbol, price, timeMillis));
    }

    public void appendRecord(String topic, int partition, String key, String value) {
        List<CommittedRecord> records = topics.computeIfAbsent(
                        topic, _ -> List.of(new ArrayList<>(), new ArrayList<>()))
                .get(partition);
        records.add(new CommittedRecord(records.size(), APPEND_MILLIS, encodeText(key), encodeText(value), Map.of()));
    }

    /** Appends the records of the example in docs/semantics.md, whose table watermark is 1 s. */
    public void appendExample() {
        appendTrade(0, "A", 11, 500);
        appendTrade(0, "A", 10, 300);
        appendTrade(0, "A", 99, 290);
        appendTrade(0, "A", 14, 1200);
        appendTrade(1, "A", 9, 100);
        appendTrade(1, "A", 12, 500);
        appendTrade(1, "A", 15, 1300);
    }
}
