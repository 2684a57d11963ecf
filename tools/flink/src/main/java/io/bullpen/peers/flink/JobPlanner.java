package io.bullpen.peers.flink;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.flink.configuration.Configuration;
import org.apache.flink.runtime.jobgraph.JobGraph;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.table.api.Table;
import org.apache.flink.table.api.TableDescriptor;
import org.apache.flink.table.api.bridge.java.StreamStatementSet;
import org.apache.flink.table.api.bridge.java.StreamTableEnvironment;
import org.apache.flink.table.catalog.Column;
import org.apache.flink.table.types.logical.LogicalTypeRoot;

/** Translates the queries of a trade workload into one Flink job with a shared source. */
final class JobPlanner {
    private static final Pattern CREATE_QUERY = Pattern.compile("CREATE QUERY (\\w+) AS (.+);");
    private static final String SYMBOL_JOIN = " JOIN symbols s ON t.symbol = s.symbol";
    private static final Pattern SYMBOL_COLUMN = Pattern.compile("\\bs\\.(\\w+)");
    private static final Pattern SELECTED_SYMBOL_COLUMN = Pattern.compile("(?<=SELECT |, )s\\.(\\w+)(?=(,.*)? FROM )");

    private static final String CREATE_SOURCE = """
            CREATE TABLE trades (
              trade_id     BIGINT NOT NULL,
              symbol       STRING NOT NULL,
              price        DECIMAL(18, 4) NOT NULL,
              quantity     BIGINT NOT NULL,
              venue        STRING NOT NULL,
              side         STRING,
              trade_micros BIGINT NOT NULL,
              trade_time AS TO_TIMESTAMP_LTZ(trade_micros / 1000, 3),
              WATERMARK FOR trade_time AS trade_time - INTERVAL '0.2' SECOND
            ) WITH (
              'connector' = 'kafka',
              'topic' = 'trades',
              'format' = 'avro',
              'scan.startup.mode' = 'earliest-offset',
              'scan.bounded.mode' = 'latest-offset',
              'properties.bootstrap.servers' = '%s',
              'properties.max.partition.fetch.bytes' = '65536'
            )""";

    private JobPlanner() {}

    /** Returns each query's SELECT by name. {@code file} has one statement per line. */
    static Map<String, String> readQueries(Path file) throws IOException {
        Map<String, String> queries = new LinkedHashMap<>();
        for (String line : Files.readAllLines(file)) {
            Matcher statement = CREATE_QUERY.matcher(line);
            if (statement.matches()) {
                queries.put(statement.group(1), statement.group(2));
            } else if (!line.isBlank() && !line.startsWith("--")) {
                throw new IllegalArgumentException(
                        "%s: expected \"CREATE QUERY name AS ...;\" on one line, found: %s".formatted(file, line));
            }
        }
        return queries;
    }

    static JobGraph planJob(Map<String, String> queries, Settings settings, Configuration options) throws IOException {
        List<String> symbolColumns = SymbolLookup.loadSymbols(settings.symbolFile);
        StreamExecutionEnvironment environment = new StreamExecutionEnvironment(options);
        StreamTableEnvironment tables = StreamTableEnvironment.create(environment);
        tables.createTemporarySystemFunction("LOOK_UP_SYMBOL", SymbolLookup.class);
        tables.executeSql(CREATE_SOURCE.formatted(settings.kafkaAddresses));

        StreamStatementSet statements = tables.createStatementSet();
        queries.forEach((name, select) -> {
            Table result = tables.sqlQuery(replaceJoin(select, symbolColumns));
            statements.add(result.insertInto(
                    switch (settings.sink) {
                        case KAFKA -> describeKafkaSink(name, result, settings);
                        case DISCARD ->
                            TableDescriptor.forConnector("blackhole").build();
                    }));
        });
        statements.attachAsDataStream();
        return environment.getStreamGraph().getJobGraph();
    }

    private static String replaceJoin(String select, List<String> symbolColumns) {
        String aliased = SELECTED_SYMBOL_COLUMN.matcher(select).replaceAll("$0 AS $1");
        return SYMBOL_COLUMN
                .matcher(aliased.replace(SYMBOL_JOIN, ""))
                .replaceAll(column -> "LOOK_UP_SYMBOL(t.symbol, " + symbolColumns.indexOf(column.group(1)) + ")");
    }

    private static TableDescriptor describeKafkaSink(String name, Table result, Settings settings) {
        TableDescriptor.Builder sink = TableDescriptor.forConnector("kafka")
                .option("topic", name)
                .option("value.format", "avro")
                .option("value.avro.timestamp_mapping.legacy", "false")
                .option("sink.delivery-guarantee", "exactly-once")
                .option("sink.transactional-id-prefix", name)
                .option("sink.transaction-naming-strategy", "POOLING")
                .option("properties.bootstrap.servers", settings.kafkaAddresses)
                .option("properties.transaction.timeout.ms", "900000")
                .option("properties.compression.type", "lz4")
                .option("properties.linger.ms", "50")
                .option("properties.batch.size", "131072")
                .option("properties.register.producer.metrics", "false");
        Column firstColumn = result.getResolvedSchema().getColumns().getFirst();
        if (firstColumn.getDataType().getLogicalType().is(LogicalTypeRoot.VARCHAR)) {
            sink.option("key.format", "raw").option("key.fields", firstColumn.getName());
        }
        if (settings.sinkParallelism > 0) {
            sink.option("sink.parallelism", Integer.toString(settings.sinkParallelism));
        }
        return sink.build();
    }
}
