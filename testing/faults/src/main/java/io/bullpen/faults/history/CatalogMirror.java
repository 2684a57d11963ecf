package io.bullpen.faults.history;

import io.bullpen.catalog.Namespace;
import io.bullpen.environment.log.LogService;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Future;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;

/** Writes the recorded catalog to another topic, because each snapshot deletes the earlier records of the original. */
public final class CatalogMirror {
    private static final Namespace NAMESPACE = new Namespace("mirror");
    private static final int MAX_RECORD_BYTES = 16 << 20;

    private CatalogMirror() {}

    /** Returns the namespace of the copy. */
    public static Namespace writeMirror(LogHistory history, LogService log, KafkaClients clients) {
        String topic = NAMESPACE.getCatalogPartition().topic();
        log.createTopic(topic, 1, Map.of("message.timestamp.type", "CreateTime"))
                .join();
        List<Future<RecordMetadata>> results = new ArrayList<>();
        try (var producer = clients.createProducer(Map.of("max.request.size", MAX_RECORD_BYTES))) {
            history.listPartitions(Namespace.DEFAULT.getCatalogPartition().topic())
                    .getFirst()
                    .visitRecords(observation -> {
                        var record = observation.record();
                        results.add(producer.send(new ProducerRecord<>(
                                topic, 0, record.timestampMillis(), record.key(), record.value())));
                    });
        }
        results.forEach(Future::resultNow);
        return NAMESPACE;
    }
}
