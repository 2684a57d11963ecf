package io.bullpen.dataflow.step;

import io.bullpen.catalog.Catalog;
import io.bullpen.dataflow.graph.TaskGraph;
import io.bullpen.dataflow.memory.PageStore;
import io.bullpen.dataflow.protocol.QueryDiagnostics;
import io.bullpen.dataflow.protocol.TaskSettings;
import io.bullpen.environment.Scope;
import java.util.List;

/**
 * Measures the state of a task's graph. That visits every operator of every query, so the interval between two
 * measurements grows with their cost.
 */
public final class StateMonitor {
    private static final int INTERVAL_TO_COST_RATIO = 250;
    private static final int MAX_INTERVAL_MILLIS = 5000;

    /** The disk also takes the state files during a restore, and the results when a window ends. */
    private static final int DISK_BYTES_PER_STATE_BYTE = 3;

    /** Exhausted memory fails queries with this fraction of the state. Each of many equal queries would otherwise cost a restart. */
    private static final int FAILED_STATE_DIVISOR = 4;

    private final TaskSettings settings;
    private final Scope scope;
    private final PageStore pages;
    private long dueMillis = Long.MIN_VALUE;
    private long stateBytes;
    private QueryDiagnostics diagnostics = QueryDiagnostics.EMPTY;

    public StateMonitor(TaskSettings settings, Scope scope, PageStore pages) {
        this.settings = settings;
        this.scope = scope;
        this.pages = pages;
    }

    void measureIfDue(TaskGraph graph, Catalog catalog) {
        graph.reconcileMemory();
        long startMillis = scope.getElapsedMillis();
        if (startMillis < dueMillis) {
            return;
        }
        stateBytes = graph.getRetainedBytes();
        diagnostics = QueryDiagnostics.inspectGraph(graph, catalog, settings);
        long costMillis = scope.getElapsedMillis() - startMillis;
        dueMillis = startMillis + Math.min(INTERVAL_TO_COST_RATIO * costMillis, MAX_INTERVAL_MILLIS);
    }

    void checkHeap() {
        pages.getReservation().checkHeap();
    }

    /** Measures {@code graph} at once, and returns the IDs of the queries that fail if it keeps exhausting the memory. */
    List<Integer> listLargestQueries(TaskGraph graph, Catalog catalog) {
        return QueryDiagnostics.inspectGraph(graph, catalog, settings)
                .listLargestQueries(graph.getRetainedBytes() / FAILED_STATE_DIVISOR);
    }

    /** Returns a thread's share of the state that the worker can hold. */
    public long measureLimitBytes() {
        long diskBytes = pages.measureDiskShareBytes() / DISK_BYTES_PER_STATE_BYTE;
        return Math.min(settings.maxStateBytes(), settings.getMaxResidentBytes() + diskBytes);
    }

    public long getStateBytes() {
        return stateBytes;
    }

    public QueryDiagnostics getDiagnostics() {
        return diagnostics;
    }
}
