package io.bullpen.benchmark;

import io.bullpen.catalog.Namespace;
import io.bullpen.kafka.KafkaLogService;
import java.util.Map;
import java.util.TreeMap;

/** The Kafka cluster of a benchmark, and the topics of its Bullpen cluster. */
public record KafkaTarget(String addresses, Map<String, String> clientProperties, Namespace namespace) {
    /** Fails if a cluster has the prefix, because new nodes with that prefix would join it. */
    public void checkPrefixUnused() {
        try (KafkaLogService log = new KafkaLogService(addresses, clientProperties)) {
            if (log.describeTopic(namespace.getCatalogPartition().topic())
                    .join()
                    .isPresent()) {
                throw new BenchmarkException(
                        "Kafka at %s already has a cluster with the prefix \"%s\"; give the temporary cluster another --prefix"
                                .formatted(addresses, namespace.prefix()));
            }
        }
    }

    KafkaLogService openLog(String compression) {
        Map<String, String> properties = new TreeMap<>(clientProperties);
        properties.put("compression.type", compression);
        return new KafkaLogService(addresses, properties);
    }
}
