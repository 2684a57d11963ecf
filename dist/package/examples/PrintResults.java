import java.time.Duration;
import java.util.Properties;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;

/**
 * Prints the results of a query that has the JSON format.
 *
 * <pre>java --class-path 'lib/*' examples/PrintResults.java HOST:PORT bullpen.results.QUERY</pre>
 */
public class PrintResults {
    public static void main(String[] arguments) {
        Properties properties = new Properties();
        properties.setProperty("bootstrap.servers", arguments[0]);
        properties.setProperty("auto.offset.reset", "earliest");
        // After a failure, Bullpen aborts the open transaction and writes its rows again. Kafka's default,
        // read_uncommitted, returns the aborted rows too, so the consumer would see them twice.
        properties.setProperty("isolation.level", "read_committed");

        try (var consumer = new KafkaConsumer<>(properties, new StringDeserializer(), new StringDeserializer())) {
            consumer.assign(consumer.partitionsFor(arguments[1]).stream()
                    .map(partition -> new TopicPartition(partition.topic(), partition.partition()))
                    .toList());
            while (true) {
                consumer.poll(Duration.ofSeconds(1)).forEach(record -> System.out.println(record.value()));
            }
        }
    }
}
