package io.bullpen.faults.promise;

import io.bullpen.data.ByteWriter;
import io.bullpen.environment.log.LogPartition;
import io.bullpen.faults.fixture.ClusterFixture;
import io.bullpen.simulation.SimulatedRegistry;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;

/** The set-up of {@link SchemaEvolutionTest}, and of the tests of its mechanisms. */
public abstract class SchemaEvolutionFixture extends ClusterFixture {
    protected static final String SCHEMA = """
            {"type":"record","name":"Event","fields":[%s{"name":"name","type":"string"},
             {"name":"event_time","type":{"type":"long","logicalType":"timestamp-millis"}}]}""";
    protected static final String QUANTITY_FIELD = "{\"name\":\"quantity\",\"type\":\"long\"},";

    protected final SimulatedRegistry registry = log.getRegistry();
    protected final int firstId = registry.registerSchema("events-value", SCHEMA.formatted(""));

    @BeforeEach
    protected void startQuery() {
        log.ensureTopic("events", 2);
        cluster.startCoordinator("coordinator");
        cluster.startWorker("worker", 2);
        cluster.startWorker("second", 1);
        simulator.runFor(2000);
        execute("""
                CREATE TABLE events (name VARCHAR, event_time TIMESTAMP(3), WATERMARK FOR event_time AS event_time - INTERVAL '0.2' SECOND)
                WITH ('topic' = 'events', 'format' = 'avro-confluent', 'schema-registry-url' = 'http://localhost', 'idle-timeout' = '5 s')
                """);
        execute("CREATE QUERY totals AS " + TOTALS);
        runFeed(3000, firstId, null);
    }

    protected void runFeed(int durationMillis, int schemaId, Long quantity) {
        for (int elapsedMillis = 0; elapsedMillis < durationMillis; elapsedMillis += 100) {
            appendRecord(0, schemaId, quantity);
            appendRecord(1, schemaId, quantity);
            simulator.runFor(100);
        }
    }

    protected void appendRecord(int partition, int schemaId, Long quantity) {
        ByteWriter value = new ByteWriter();
        value.writeByte(0);
        value.writeInt(Integer.reverseBytes(schemaId));
        if (quantity != null) {
            value.writeVarint(quantity);
        }
        value.writeString("k" + partition);
        value.writeVarint(simulator.getEpochMillis());
        log.appendRecord(new LogPartition("events", partition), null, value.toSlice(), Map.of());
    }
}
