package io.bullpen.faults.promise;

import io.bullpen.data.ByteSlice;
import io.bullpen.environment.log.LogPartition;
import io.bullpen.faults.fixture.ClusterFixture;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;

/** The set-up of {@link SeveralStreamsTest}, and of the tests of its mechanisms. */
public abstract class SeveralStreamsFixture extends ClusterFixture {
    protected static final String SPREADS = """
            SELECT e.name, e.event_time, q.bid FROM events e ASOF LEFT JOIN quotes q
            ON e.name = q.name AND e.event_time >= q.quote_time""";

    protected SeveralStreamsFixture() {
        super(1 << 24);
    }

    @BeforeEach
    protected void startJoin() {
        startClusterWithoutQuery("off");
        log.ensureTopic("quotes", 3);
        execute("""
                CREATE TABLE quotes (quote_time TIMESTAMP(3), name VARCHAR, bid BIGINT, WATERMARK FOR quote_time AS quote_time - INTERVAL '0.3' SECOND)
                WITH ('connector' = 'kafka', 'topic' = 'quotes', 'format' = 'json')""");
        execute("CREATE QUERY spreads AS " + SPREADS);
    }

    /** Appends to each partition every 100 ms, and one late record to each stream. */
    protected void runBothFeeds(int durationMillis) {
        for (int elapsedMillis = 0; elapsedMillis < durationMillis; elapsedMillis += 100) {
            for (int partition = 0; partition < log.listOffsets("quotes").size(); partition++) {
                appendQuote(partition, "k" + partition % 2, 0);
            }
            runFeed(100);
            if (elapsedMillis == 1000) {
                appendEvent(1, 5000);
                appendQuote(1, "k0", 5000);
            }
        }
    }

    protected void appendQuote(int partition, String name, long ageMillis) {
        String row = "{\"name\":\"%s\",\"bid\":%d,\"quote_time\":%d}"
                .formatted(name, simulator.getRandom().nextInt(100), simulator.getEpochMillis() - ageMillis);
        log.appendRecord(new LogPartition("quotes", partition), null, ByteSlice.ofUtf8(row), Map.of());
    }
}
