package io.bullpen.cluster.adaptation;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.DataflowEntry;
import io.bullpen.cluster.control.StatisticsStore;
import io.bullpen.cluster.protocol.NodeMessage;
import io.bullpen.environment.Scope;
import io.bullpen.plan.table.StreamTable;
import io.bullpen.planner.cost.RecentRows;
import io.bullpen.statistics.SampleReport;
import io.bullpen.statistics.SampleWindow;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;

/** Merges the samples that readers send to the leader. It belongs to the coordinator's thread. */
public final class SampleCollector {
    /** Each new sample discards what the planner has computed from the last one. */
    private static final int PUBLICATION_INTERVAL_MILLIS = 10_000;

    private final Supplier<Catalog> catalog;
    private final StatisticsStore statistics;
    private final Scope term;
    private final Set<Source> changedSources = new HashSet<>();
    private final Map<Source, SampleWindow> windowsBySource = new LinkedHashMap<>();

    private record Source(int dataflowId, String table) {}

    public SampleCollector(Supplier<Catalog> catalog, StatisticsStore statistics, Scope term) {
        this.catalog = catalog;
        this.statistics = statistics;
        this.term = term;
    }

    public void start() {
        term.schedulePeriodically(PUBLICATION_INTERVAL_MILLIS, this::publishSamples);
        term.schedulePeriodically(SampleReport.INTERVAL_MILLIS, this::closeIntervals);
    }

    public void onSample(NodeMessage.ReaderSample sample) {
        Catalog current = catalog.get();
        DataflowEntry dataflow = current.dataflows().get(sample.dataflowId());
        // An earlier generation may have had fewer columns.
        if (dataflow != null && current.isActive(dataflow.id(), sample.generation())) {
            StreamTable table = current.getStream(sample.table()).table();
            windowsBySource
                    .compute(
                            new Source(dataflow.id(), sample.table()),
                            (_, window) -> window != null && window.getTable().equals(table)
                                    ? window
                                    : new SampleWindow(table))
                    .addReport(sample.report());
        }
    }

    /** Returns the sampled rows of a dataflow, unless it has none with the columns of {@code table}. */
    Optional<RecentRows> findRecentRows(int dataflowId, StreamTable table) {
        SampleWindow window = windowsBySource.get(new Source(dataflowId, table.name()));
        return window != null && window.getTable().equals(table) ? Optional.of(window) : Optional.empty();
    }

    private void closeIntervals() {
        windowsBySource.keySet().removeIf(source -> !catalog.get().dataflows().containsKey(source.dataflowId()));
        windowsBySource.forEach((source, window) -> {
            if (window.closeInterval()) {
                changedSources.add(source);
            }
        });
        // The first key splits wait for a table's first sample.
        Catalog current = catalog.get();
        if (changedSources.stream()
                .anyMatch(source -> Optional.ofNullable(current.dataflows().get(source.dataflowId()))
                                .filter(DataflowEntry::primary)
                                .isPresent()
                        && statistics
                                .findSample(current.getStream(source.table()), Long.MIN_VALUE)
                                .isEmpty())) {
            publishSamples();
        }
    }

    private void publishSamples() {
        Catalog current = catalog.get();
        statistics.retainTables(current.streams().keySet());
        windowsBySource.forEach((source, window) -> {
            DataflowEntry dataflow = current.dataflows().get(source.dataflowId());
            if (dataflow != null && dataflow.primary() && changedSources.contains(source)) {
                statistics.putSample(current.getStream(source.table()), window.createSample(), term.getEpochMillis());
            }
        });
        changedSources.clear();
    }
}
