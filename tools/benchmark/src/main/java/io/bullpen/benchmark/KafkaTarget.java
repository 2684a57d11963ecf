package io.bullpen.benchmark;

import io.bullpen.catalog.Namespace;
import io.bullpen.kafka.KafkaLogService;
import java.util.Map;
import java.util.TreeMap;

/** The Kafka cluster of a benchmark, and the topics of its Bullpen cluster. */
public record KafkaTarget(String addresses, Map<String, String> clientProperties, Namespace namespace) {
    KafkaLogService openLog(String compression) {
        Map<String, String> properties = new TreeMap<>(clientProperties);
        properties.put("compression.type", compression);
        return new KafkaLogService(addresses, properties);
    }
}
