package io.bullpen.faults.history;

import java.util.HashMap;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.ByteArraySerializer;

/** Creates stock clients. Their timeouts are short, so that their own failover does not dominate a measured stall. */
public record KafkaClients(String bootstrapServers) {
    public Admin createAdmin() {
        return Admin.create(buildProperties(Map.of()));
    }

    KafkaProducer<byte[], byte[]> createProducer(Map<String, Object> properties) {
        return new KafkaProducer<>(buildProperties(properties), new ByteArraySerializer(), new ByteArraySerializer());
    }

    /** Without an offset reset policy, the consumer fails if the log loses a record that it has received. */
    KafkaConsumer<byte[], byte[]> createConsumer() {
        Map<String, Object> properties = Map.of(
                "isolation.level",
                "read_committed",
                "auto.offset.reset",
                "none",
                "max.poll.records",
                50_000,
                "fetch.max.wait.ms",
                50,
                "fetch.min.bytes",
                1 << 20,
                // A response that cannot be read within the request timeout would be requested again forever.
                "fetch.max.bytes",
                8 << 20,
                "receive.buffer.bytes",
                -1);
        return new KafkaConsumer<>(
                buildProperties(properties), new ByteArrayDeserializer(), new ByteArrayDeserializer());
    }

    private Map<String, Object> buildProperties(Map<String, Object> specific) {
        Map<String, Object> properties = new HashMap<>(specific);
        properties.put("bootstrap.servers", bootstrapServers);
        properties.put("request.timeout.ms", 3000);
        properties.put("metadata.max.age.ms", 2000);
        properties.put("socket.connection.setup.timeout.ms", 1000);
        properties.put("socket.connection.setup.timeout.max.ms", 3000);
        return properties;
    }
}
