package io.bullpen.faults.simulation;

import io.bullpen.catalog.Json;
import io.bullpen.data.ByteSlice;
import io.bullpen.environment.log.LogPartition;
import io.bullpen.environment.log.RecordCursor;
import io.bullpen.simulation.SimulatedLog;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.zip.CRC32C;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;

/**
 * The topics that a release left when all its nodes were killed, and the output with which it then continued.
 *
 * @param restartMillis the simulated time at which the nodes start again
 * @param laterInput the source records that arrive after the restart, each at its timestamp
 * @param finalStatements executed after {@code laterInput}; they advance the watermarks past every window
 * @param expectedOutput by topic, a summary of the records committed after the restart
 */
record ReleaseFixture(
        List<Topic> topics,
        long restartMillis,
        List<InputRecord> laterInput,
        List<String> finalStatements,
        SortedMap<String, String> expectedOutput) {
    static final String AVRO_TOPIC = "quotes";

    private static final Json JSON = new Json();

    record Topic(String name, String id, List<Partition> partitions) {}

    record Partition(long startOffset, long endOffset, List<StoredRecord> records) {}

    /** {@code key} and {@code value} have one character per byte. */
    record StoredRecord(long offset, long timestampMillis, String key, String value) {}

    /** {@code value} is text, except in {@link #AVRO_TOPIC}, where it has one character per byte. */
    record InputRecord(String topic, int partition, long timestampMillis, String value) {
        void appendTo(SimulatedLog log) {
            ByteSlice bytes = topic.equals(AVRO_TOPIC) ? toBytes(value) : ByteSlice.ofUtf8(value);
            log.appendRecord(new LogPartition(topic, partition), null, bytes, Map.of());
        }
    }

    static ReleaseFixture readResource(String name) throws IOException {
        try (InputStream input =
                new GZIPInputStream(ReleaseFixture.class.getResourceAsStream("/releases/" + name + ".json.gz"))) {
            return JSON.decodeValue(ByteSlice.of(input.readAllBytes()), ReleaseFixture.class);
        }
    }

    /** Returns this fixture as it would be if retention had removed all records of the topics {@code names}. */
    ReleaseFixture expireRecords(List<String> names) {
        List<Topic> retained = topics.stream()
                .map(topic -> names.contains(topic.name())
                        ? new Topic(
                                topic.name(),
                                topic.id(),
                                topic.partitions().stream()
                                        .map(partition ->
                                                new Partition(partition.endOffset(), partition.endOffset(), List.of()))
                                        .toList())
                        : topic)
                .toList();
        return new ReleaseFixture(retained, restartMillis, laterInput, finalStatements, expectedOutput);
    }

    void writeFile(Path file) throws IOException {
        try (OutputStream output = new GZIPOutputStream(Files.newOutputStream(file))) {
            output.write(JSON.encodeValue(this).copyBytes());
        }
    }

    static boolean isOutputTopic(String topic) {
        return topic.matches("bullpen\\.(errors|(results|late|rejected)\\..*)");
    }

    static List<StoredRecord> readRecords(SimulatedLog log, LogPartition partition, long startOffset) {
        List<StoredRecord> records = new ArrayList<>();
        RecordCursor cursor = log.readCommitted(partition, startOffset).records();
        while (cursor.advance()) {
            records.add(new StoredRecord(
                    cursor.getOffset(),
                    cursor.getTimestampMillis(),
                    toText(cursor.getKey()),
                    toText(cursor.getValue())));
        }
        return records;
    }

    /** Counts the output that follows {@code topics} in {@code log}. Results also get a checksum, in the order of each key. */
    static SortedMap<String, String> summarizeOutput(SimulatedLog log, List<Topic> topics) {
        SortedMap<String, String> summaries = new TreeMap<>();
        topics.stream().filter(topic -> isOutputTopic(topic.name())).forEach(topic -> {
            List<String> rows = new ArrayList<>();
            for (int index = 0; index < topic.partitions().size(); index++) {
                LogPartition partition = new LogPartition(topic.name(), index);
                readRecords(log, partition, topic.partitions().get(index).endOffset()).stream()
                        .sorted(Comparator.comparing(
                                StoredRecord::key, Comparator.nullsFirst(Comparator.naturalOrder())))
                        .forEach(record -> rows.add(partition.index() + "\t" + record.key() + "\t" + record.value()));
            }
            CRC32C checksum = new CRC32C();
            checksum.update(String.join("\n", rows).getBytes(StandardCharsets.ISO_8859_1));
            summaries.put(
                    topic.name(),
                    topic.name().startsWith("bullpen.results.")
                            ? "%d rows with checksum %08x".formatted(rows.size(), checksum.getValue())
                            : rows.size() + " records");
        });
        return summaries;
    }

    static ByteSlice toBytes(String text) {
        return text == null ? null : ByteSlice.of(text.getBytes(StandardCharsets.ISO_8859_1));
    }

    private static String toText(ByteSlice bytes) {
        return bytes == null ? null : new String(bytes.copyBytes(), StandardCharsets.ISO_8859_1);
    }
}
