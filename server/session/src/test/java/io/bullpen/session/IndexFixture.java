package io.bullpen.session;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Timeout;

/** A query {@code q} with the result key {@code symbol}, whose results the test writes. */
@Timeout(60)
abstract class IndexFixture extends LiveFixture {
    static final String TOPIC = "bullpen.results.q";
    static final String COUNT = "COUNT(*) OVER (PARTITION BY symbol ORDER BY ts)";
    static final String CREATE_INDEX = "CREATE INDEX latest ON q (symbol)";

    @BeforeEach
    void createQuery() throws InterruptedException {
        execute(CREATE_TRADES);
        execute("CREATE QUERY q WITH ('partitions' = '2') AS SELECT symbol, %s AS n FROM trades".formatted(COUNT));
        control.earliestCutsByDataflow.put(getDataflow("q").id(), toNanos(1000));
    }

    void appendResult(String symbol, long value) {
        appendValue(TOPIC, symbol.hashCode() & 1, "{\"symbol\":\"%s\",\"n\":%d}".formatted(symbol, value));
    }
}
