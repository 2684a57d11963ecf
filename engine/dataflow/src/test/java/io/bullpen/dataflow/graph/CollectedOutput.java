package io.bullpen.dataflow.graph;

import static org.assertj.core.api.Assertions.assertThat;

import io.bullpen.data.ByteReader;
import io.bullpen.dataflow.graph.output.OutputChunk;
import io.bullpen.plan.physical.StandingQuery;
import io.bullpen.reference.ReferenceExecutor;
import io.bullpen.reference.encoding.ResultPartitioner;
import io.bullpen.reference.encoding.RowFormats;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** The records of all output chunks. Values are held as ISO-8859-1 text, which preserves their bytes. */
final class CollectedOutput {
    private final Map<Integer, Map<String, List<String>>> valuesByQueryAndKey = new HashMap<>();
    private final Map<Integer, List<String>> errorsByQuery = new HashMap<>();
    private final Map<String, Integer> partitionsByQueryAndKey = new HashMap<>();

    void addChunk(OutputChunk chunk) {
        ByteReader records = new ByteReader(chunk.records());
        for (int row = 0; row < chunk.rowCount(); row++) {
            ByteReader body = new ByteReader(records.readBytes(records.readInt()));
            int keyLength = body.readVarintAsInt();
            String key = keyLength < 0 ? null : body.readBytes(keyLength).decodeUtf8();
            String value = new String(body.readSlice().copyBytes(), StandardCharsets.ISO_8859_1);
            if (chunk.output() == StandingQuery.ERROR_OUTPUT) {
                errorsByQuery
                        .computeIfAbsent(chunk.queryId(), _ -> new ArrayList<>())
                        .add(value);
            } else {
                int partition =
                        partitionsByQueryAndKey.computeIfAbsent(chunk.queryId() + ":" + key, _ -> chunk.output());
                assertThat(chunk.output()).as("partition of key %s", key).isEqualTo(partition);
                valuesByQueryAndKey
                        .computeIfAbsent(chunk.queryId(), _ -> new HashMap<>())
                        .computeIfAbsent(key, _ -> new ArrayList<>())
                        .add(value);
            }
        }
        assertThat(records.getRemaining()).isZero();
    }

    void assertEqualTo(String label, StandingQuery query, ReferenceExecutor.Result expected) {

        var keyFormatter = RowFormats.createKeyFormatter(query.plan());
        Map<String, List<String>> actual = valuesByQueryAndKey.getOrDefault(query.id(), new HashMap<>());
        assertThat(actual.keySet())
                .as("keys of %s", label)
                .isEqualTo(
                        expected.rowsByKey().keySet().stream().map(keyFormatter).collect(Collectors.toSet()));
        expected.rowsByKey()
                .forEach((key, rows) -> assertThat(actual.get(keyFormatter.apply(key)))
                        .as("key %s of %s", key, label)
                        .isEqualTo(
                                rows.stream().map(row -> encodeRow(query, row)).toList()));
        var partitioner = new ResultPartitioner(query);
        expected.rowsByKey()
                .keySet()
                .forEach(key -> assertThat(partitionsByQueryAndKey.get(query.id() + ":" + keyFormatter.apply(key)))
                        .as("partition of key %s of %s", key, label)
                        .isEqualTo(partitioner.computePartition(key)));

        assertThat(errorsByQuery.getOrDefault(query.id(), List.of()).stream()
                        .sorted()
                        .toList())
                .as("errors of %s", label)
                .isEqualTo(expected.errors().stream()
                        .map(error -> formatError(query, error))
                        .sorted()
                        .toList());
    }

    private static String encodeRow(StandingQuery query, List<Object> row) {
        return new String(
                RowFormats.encodeRow(row.toArray(), query.plan().columns(), query.format()),
                StandardCharsets.ISO_8859_1);
    }

    private static String formatError(StandingQuery query, ReferenceExecutor.RowError error) {
        boolean sourceRow = error.partition() >= 0;
        return """
                {"query":"%s","query_id":%d,"reason":"%s","event_time":"%s","partition":%s,"offset":%s%s}""".formatted(
                query.name(),
                query.id(),
                error.error().getReason(),
                Instant.EPOCH.plusNanos(error.timeNanos()),
                sourceRow ? error.partition() : null,
                sourceRow ? error.offset() : null,
                sourceRow && query.plan().getStreams().size() > 1 ? ",\"table\":\"%s\"".formatted(error.table()) : "");
    }
}
