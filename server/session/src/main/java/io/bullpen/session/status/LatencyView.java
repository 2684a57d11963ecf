package io.bullpen.session.status;

import io.bullpen.catalog.Catalog;
import io.bullpen.dataflow.protocol.LatencyParts;
import io.bullpen.environment.log.BrokerDelay;
import io.bullpen.session.value.ResultTable;
import io.bullpen.session.value.ResultTableBuilder;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** {@code SHOW LATENCY}. The queries of a dataflow share its steps and commits, and so have the same figures. */
final class LatencyView {
    private LatencyView() {}

    private record Figures(
            Optional<LatencyParts> latency,
            double recordsPerSecond,
            @Nullable Double maxRate,
            @Nullable String worker,
            Optional<BrokerDelay> broker,
            @Nullable String partition,
            @Nullable String query) {
        static Figures of(DataflowProgress progress, Catalog catalog) {
            var performance = new DataflowPerformance(progress);
            return new Figures(
                    performance.computeLatency(),
                    performance.computeRecordsPerSecond(),
                    performance.estimateMaxRate(catalog),
                    performance
                            .findSlowestTask()
                            .map(task -> task.worker().id())
                            .orElse(null),
                    performance.findSlowestBroker(),
                    performance
                            .findSlowestPartition()
                            .map(slowest -> slowest.table() + "/" + slowest.partition())
                            .orElse(null),
                    progress.findCostliestQuery()
                            .flatMap(costliest -> progress.findVisibleName(costliest.entry()))
                            .orElse(null));
        }
    }

    private record Row(QueryProgress query, Figures figures, boolean seesSource) {
        @Nullable
        Long getMillis(ToLongFunction<LatencyParts> part) {
            return figures.latency().map(part::applyAsLong).orElse(null);
        }
    }

    /** Omits the suspended queries. {@code seesSource} selects those whose streams the user may read. */
    static ResultTable listLatencies(List<QueryProgress> queries, Predicate<QueryProgress> seesSource) {
        Map<Integer, Figures> figuresByDataflow = new HashMap<>();
        List<Row> rows = queries.stream()
                .filter(query -> !query.entry().isSuspended())
                .map(query -> new Row(
                        query,
                        figuresByDataflow.computeIfAbsent(
                                query.entry().dataflowId(), _ -> Figures.of(query.progress(), query.catalog())),
                        seesSource.test(query)))
                .toList();
        return new ResultTableBuilder<>(rows)
                .addText("name", row -> row.query().entry().query().name())
                .addInteger("dataflow", row -> row.query().entry().dataflowId())
                .addInteger("total_millis", row -> row.getMillis(LatencyParts::sumMillis))
                .addInteger("source_millis", row -> row.getMillis(LatencyParts::sourceMillis))
                .addInteger("watermark_millis", row -> row.getMillis(LatencyParts::watermarkMillis))
                .addInteger("compute_millis", row -> row.getMillis(LatencyParts::computeMillis))
                .addInteger("exchange_millis", row -> row.getMillis(LatencyParts::exchangeMillis))
                .addInteger("commit_millis", row -> row.getMillis(LatencyParts::commitMillis))
                .addInteger(
                        "records_per_second",
                        row -> row.seesSource() ? round(row.figures().recordsPerSecond()) : null)
                .addInteger(
                        "max_records_per_second",
                        row -> row.seesSource() ? round(row.figures().maxRate()) : null)
                .addText("slowest_worker", row -> row.figures().worker())
                .addText(
                        "slowest_broker",
                        row -> row.figures().broker().map(BrokerDelay::address).orElse(null))
                .addInteger(
                        "broker_millis",
                        row -> row.figures()
                                .broker()
                                .map(BrokerDelay::delayMillis)
                                .orElse(null))
                .addText(
                        "slowest_partition",
                        row -> row.seesSource() ? row.figures().partition() : null)
                .addText("costliest_query", row -> row.figures().query())
                .build();
    }

    private static @Nullable Long round(@Nullable Double rate) {
        return rate == null ? null : (Long) Math.round(rate);
    }
}
