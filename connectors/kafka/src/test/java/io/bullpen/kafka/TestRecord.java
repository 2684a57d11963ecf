package io.bullpen.kafka;

import io.bullpen.data.ByteSlice;
import io.bullpen.data.ByteWriter;
import io.bullpen.data.EncodedRecords;
import io.bullpen.environment.log.LogPartition;
import io.bullpen.environment.log.RecordChunk;
import io.bullpen.environment.log.RecordCursor;
import java.util.Base64;
import java.util.List;
import java.util.random.RandomGenerator;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.header.Header;

/** Everything that a reader exposes about a record. */
record TestRecord(long offset, long timestampMillis, String key, String value, String header) {
    static final String HEADER_NAME = "mark";

    static TestRecord copyOf(RecordCursor cursor) {
        return new TestRecord(
                cursor.getOffset(),
                cursor.getTimestampMillis(),
                decodeText(cursor.getKey()),
                decodeText(cursor.getValue()),
                decodeText(cursor.findHeader(HEADER_NAME)));
    }

    static TestRecord copyOf(ConsumerRecord<String, String> record) {
        Header header = record.headers().lastHeader(HEADER_NAME);
        return new TestRecord(
                record.offset(),
                record.timestamp(),
                record.key(),
                record.value(),
                header == null ? null : decodeText(ByteSlice.of(header.value())));
    }

    /** Returns records with null keys. */
    static RecordChunk encodeValues(LogPartition partition, List<String> values) {
        ByteWriter records = new ByteWriter();
        values.forEach(value -> EncodedRecords.appendRecord(records, null, encodeText(value)));
        return new RecordChunk(partition, records.toSlice());
    }

    static ByteSlice encodeText(String text) {
        return text == null ? null : ByteSlice.ofUtf8(text);
    }

    /** Returns null, repetitive or random text. */
    static String generateText(RandomGenerator random) {
        byte[] bytes = new byte[random.nextInt(150)];
        if (random.nextBoolean()) {
            random.nextBytes(bytes);
        }
        return random.nextInt(10) == 0 ? null : Base64.getEncoder().encodeToString(bytes);
    }

    private static String decodeText(ByteSlice bytes) {
        return bytes == null ? null : bytes.decodeUtf8();
    }
}
