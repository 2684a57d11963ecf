package io.bullpen.cluster.coordinator;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.DataflowEntry;
import io.bullpen.cluster.protocol.NodeMessage;
import io.bullpen.environment.Scope;
import io.bullpen.plan.physical.KeySplit;
import io.bullpen.statistics.SampleReport;
import io.bullpen.statistics.SampleWindow;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Supplier;

/** Merges the samples that readers send to the leader. It belongs to the coordinator's thread. */
final class SampleCollector {
    private final Supplier<Catalog> catalog;
    private final SortedMap<Integer, SampleWindow> windowsByDataflow = new TreeMap<>();

    SampleCollector(Supplier<Catalog> catalog) {
        this.catalog = catalog;
    }

    void start(Scope term) {
        term.schedulePeriodically(SampleReport.INTERVAL_MILLIS, this::closeIntervals);
    }

    void onSample(NodeMessage.ReaderSample sample) {
        Catalog current = catalog.get();
        DataflowEntry dataflow = current.dataflows().get(sample.dataflowId());
        if (dataflow != null) {
            windowsByDataflow
                    .computeIfAbsent(
                            dataflow.id(),
                            _ -> new SampleWindow(
                                    current.getStream(dataflow.table()).table()))
                    .addReport(sample.report());
        }
    }

    /** Returns the values of a source column with at least {@code minShare} of the recent rows, most frequent first. */
    List<KeySplit.SplitKey> listFrequentValues(int dataflowId, int columnIndex, double minShare) {
        SampleWindow window = windowsByDataflow.get(dataflowId);
        return window == null ? List.of() : window.listFrequentValues(columnIndex, minShare);
    }

    /** Returns the number of sampled rows from which {@link #listFrequentValues} is estimated. */
    int countRecentRows(int dataflowId) {
        SampleWindow window = windowsByDataflow.get(dataflowId);
        return window == null ? 0 : window.countRecentRows();
    }

    private void closeIntervals() {
        windowsByDataflow.keySet().retainAll(catalog.get().dataflows().keySet());
        windowsByDataflow.values().forEach(SampleWindow::closeInterval);
    }
}
