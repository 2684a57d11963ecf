package io.bullpen.faults.simulation;

import io.bullpen.catalog.Namespace;
import io.bullpen.sql.SqlText;
import io.bullpen.sql.Statement;
import io.bullpen.sql.StatementParser;
import java.time.Instant;
import java.util.concurrent.CompletableFuture;

/** Controls the speed of single dataflows, and interrupts drops. */
abstract class CatchUpFixture extends ClusterFixture {
    static final int STALL_MILLIS = 3_600_000;

    CatchUpFixture() {
        super(1 << 24);
    }

    /** Delays the output of the dataflow of {@code query}, and ends the delay of any other. */
    void delayOutput(String query, int delayMillis) {
        String writerId = Namespace.DEFAULT.getOutputWriterId(getDataflowId(query), 0, 0);
        cluster.getProcess("worker")
                .delayCommits(writerId.substring(0, writerId.length() - "0.0".length()), delayMillis);
    }

    int getDataflowId(String query) {
        return getProgress(query).entry().dataflowId();
    }

    /** Runs {@code DROP QUERY ... PURGE} without the deletion of the topic. */
    CompletableFuture<?> startPurge(String query) {
        var statement = (Statement.Drop) StatementParser.parseStatement(SqlText.of("DROP QUERY " + query + " PURGE"));
        return cluster.editCatalog(editor -> editor.dropQuery(statement, SimulatedCluster.USER, _ -> {}));
    }

    String formatTime(long offsetMillis) {
        return Instant.ofEpochMilli(simulator.getEpochMillis() + offsetMillis)
                .toString()
                .replace('T', ' ')
                .replace("Z", "");
    }

    /** Creates a stream with the columns of {@code events}, on a topic of two partitions. */
    void createStream(String name) {
        log.ensureTopic(name, 2);
        execute("""
                CREATE TABLE %s (name VARCHAR, event_time TIMESTAMP(3), WATERMARK FOR event_time AS event_time - INTERVAL '0.2' SECOND)
                WITH ('connector' = 'kafka', 'topic' = '%1$s', 'format' = 'json')""".formatted(name));
    }
}
