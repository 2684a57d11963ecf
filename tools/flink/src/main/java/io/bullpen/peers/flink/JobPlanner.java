package io.bullpen.peers.flink;

import java.io.IOException;
import java.util.Map;
import org.apache.flink.configuration.Configuration;
import org.apache.flink.runtime.jobgraph.JobGraph;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.table.api.Table;
import org.apache.flink.table.api.TableDescriptor;
import org.apache.flink.table.api.bridge.java.StreamStatementSet;
import org.apache.flink.table.api.bridge.java.StreamTableEnvironment;
import org.apache.flink.table.catalog.Column;
import org.apache.flink.table.types.logical.LogicalTypeRoot;

/** Translates the queries of a workload into one Flink job with a shared source. */
final class JobPlanner {
    private JobPlanner() {}

    static JobGraph planJob(Map<String, String> queries, Settings settings, Configuration options) throws IOException {
        WorkloadTranslator workload = new WorkloadTranslator(settings.workloadDirectory, settings.kafkaAddresses);
        StreamExecutionEnvironment environment = new StreamExecutionEnvironment(options);
        StreamTableEnvironment tables = StreamTableEnvironment.create(environment);
        tables.createTemporarySystemFunction("LOOK_UP", ReferenceLookup.class);
        workload.getSourceStatements().forEach(tables::executeSql);

        StreamStatementSet statements = tables.createStatementSet();
        queries.forEach((name, select) -> {
            Table result = tables.sqlQuery(workload.translateQuery(select));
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
