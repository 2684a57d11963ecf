package io.bullpen.peers.flink;

import java.util.Collection;
import java.util.Properties;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.apache.flink.metrics.Counter;
import org.apache.flink.metrics.Metric;
import org.apache.flink.metrics.MetricConfig;
import org.apache.flink.metrics.MetricGroup;
import org.apache.flink.metrics.reporter.MetricReporter;
import org.apache.flink.metrics.reporter.MetricReporterFactory;

/** Sums the counters that Flink keeps anyway, so counting adds no work per row. Flink instantiates it by name. */
public final class RowCounters implements MetricReporter, MetricReporterFactory {
    private static final Collection<Counter> SOURCE_COUNTERS = new ConcurrentLinkedQueue<>();
    private static final Collection<Counter> SINK_COUNTERS = new ConcurrentLinkedQueue<>();

    static long countEvents() {
        return SOURCE_COUNTERS.stream().mapToLong(Counter::getCount).sum();
    }

    static long countOutputRows() {
        return SINK_COUNTERS.stream().mapToLong(Counter::getCount).sum();
    }

    @Override
    public MetricReporter createMetricReporter(Properties properties) {
        return this;
    }

    @Override
    public void notifyOfAddedMetric(Metric metric, String name, MetricGroup group) {
        if (metric instanceof Counter counter && name.equals("numRecordsIn")) {
            String operatorName = group.getAllVariables().getOrDefault("<operator_name>", "");
            if (operatorName.startsWith("Source: ")) {
                SOURCE_COUNTERS.add(counter);
            } else if (operatorName.endsWith(": Writer")) {
                SINK_COUNTERS.add(counter);
            }
        }
    }

    /** Keeps the counter, because the rows of a finished task still count. */
    @Override
    public void notifyOfRemovedMetric(Metric metric, String name, MetricGroup group) {}

    @Override
    public void open(MetricConfig configuration) {}

    @Override
    public void close() {}
}
