package io.bullpen.reference;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.CatalogChange;
import io.bullpen.catalog.Namespace;
import io.bullpen.catalog.QueryEntry;
import io.bullpen.catalog.StateTransfer;
import io.bullpen.catalog.StreamEntry;
import io.bullpen.environment.log.OffsetRange;
import io.bullpen.environment.log.PartitionFetch;
import io.bullpen.plan.logical.LogicalPlan;
import io.bullpen.plan.physical.QueryLimits;
import io.bullpen.plan.physical.StandingQuery;
import io.bullpen.plan.physical.Strategy;
import io.bullpen.plan.table.DataFormat;
import io.bullpen.plan.table.StreamTable;
import io.bullpen.plan.table.Table;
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
    private final Map<String, Long> firstOffsets = new HashMap<>();
    private Catalog catalog = Catalog.EMPTY;

    /** Creates the stream {@code trades} with two partitions. */
    public StoredInput() {
        addStream("trades");
    }

    public static StreamTable parseTable(String options) {
        return parseTable("trades", options);
    }

    public static StreamTable parseTable(String name, String options) {
        String sql = """
                CREATE TABLE %1$s (symbol VARCHAR, price DECIMAL(9, 0) NOT NULL, ts TIMESTAMP(3),
                  WATERMARK FOR ts AS ts - INTERVAL '0.2' SECOND) WITH ('connector' = 'kafka', 'topic' = '%1$s', %2$s)
                """.formatted(name, options);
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
        RecordStore all = new MemoryRecordStore(topics);
        return new RecordStore() {
            @Override
            public List<OffsetRange> listOffsets(String topic) {
                return all.listOffsets(topic).stream()
                        .map(range -> new OffsetRange(
                                Math.min(firstOffsets.getOrDefault(topic, 0L), range.end()), range.end()))
                        .toList();
            }

            @Override
            public List<Page> fetchPages(List<PartitionFetch> requests, int maxWaitMillis) {
                return all.fetchPages(requests, maxWaitMillis);
            }
        };
    }

    /** Removes the offsets below {@code firstOffset} from each partition, as retention does. */
    public void expireRecords(String topic, long firstOffset) {
        firstOffsets.put(topic, firstOffset);
    }

    public void applyChange(CatalogChange change) {
        catalog = catalog.apply(List.of(change));
    }

    /** Adds a stream with the columns of {@code trades}. */
    public void addStream(String name) {
        applyChange(new StreamEntry(parseTable(name, "'format' = 'json'"), "id", 2, List.of(), Map.of()));
    }

    public void addQuery(String name, String sql) {
        addQuery(name, sql, Long.MIN_VALUE, QueryEntry.NO_END);
    }

    public void addQuery(String name, String sql, long startNanos, long endNanos) {
        addQuery(name, sql, startNanos, endNanos, Namespace.DEFAULT.getResultTopic(name));
    }

    public void addQuery(String name, String sql, long startNanos, long endNanos, String topic) {
        LogicalPlan plan = QueryTranslator.translateQuery(
                SqlText.of(sql),
                catalog.streams().values().stream()
                        .<Table>map(StreamEntry::table)
                        .toList());
        StandingQuery query =
                new StandingQuery(catalog.nextId(), name, plan, startNanos, Strategy.KEY, DataFormat.JSON, 2);
        applyChange(new QueryEntry(
                query,
                0,
                endNanos,
                topic,
                sql,
                "owner",
                new TreeMap<>(),
                QueryLimits.DEFAULT,
                startNanos,
                List.of(),
                null,
                StateTransfer.NONE,
                /* insufficientThreadCount= */ 0,
                /* firstVersionId= */ 0));
    }

    public void appendTrade(int partition, String symbol, int price, long timeMillis) {
        appendRecord("trades", partition, null, formatTrade(symbol, price, timeMillis));
    }

    public void appendRecord(String topic, int partition, String key, String value) {
        appendBytes(topic, partition, key, encodeText(value));
    }

    public void appendBytes(String topic, int partition, String key, byte[] value) {
        List<CommittedRecord> records = topics.computeIfAbsent(
                        topic, _ -> List.of(new ArrayList<>(), new ArrayList<>()))
                .get(partition);
        records.add(new CommittedRecord(records.size(), APPEND_MILLIS, encodeText(key), value, Map.of()));
    }

    /** Appends the records of the example in docs/manual/2-time.md, whose table watermark is 1 s. */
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
