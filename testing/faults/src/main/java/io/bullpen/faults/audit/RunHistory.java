package io.bullpen.faults.audit;

import io.bullpen.catalog.Namespace;
import io.bullpen.catalog.StreamEntry;
import io.bullpen.faults.history.Acknowledgements;
import io.bullpen.faults.history.CatalogHistory;
import io.bullpen.faults.history.LogHistory;
import io.bullpen.faults.history.StatementClient;
import java.util.List;
import java.util.Set;

/**
 * What the clients of one run sent and received.
 *
 * @param initialQueries the names of the queries that ran from the beginning
 * @param startMillis a time before the first trade
 * @param endMillis a time after the last trade, and before the statement that advanced the watermark past it
 */
public record RunHistory(
        LogHistory log,
        Acknowledgements acknowledgements,
        List<StatementClient.Acknowledged> statements,
        CatalogHistory catalogHistory,
        Set<String> initialQueries,
        List<FaultInterval> intervals,
        long startMillis,
        long endMillis) {
    /** A query that emits one row per accepted record, from every worker. */
    public static final String COUNTING_QUERY = "trade_counts";

    public static final String COUNTING_TOPIC = Namespace.DEFAULT.getResultTopic(COUNTING_QUERY);

    StreamEntry getStream() {
        return catalogHistory.catalog().streams().sequencedValues().getFirst();
    }
}
