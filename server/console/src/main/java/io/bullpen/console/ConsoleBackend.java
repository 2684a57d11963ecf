package io.bullpen.console;

import io.bullpen.catalog.Namespace;
import io.bullpen.cluster.control.ClusterControl;
import io.bullpen.cluster.control.ClusterStatus;
import io.bullpen.environment.log.LogService;
import io.bullpen.session.SqlService;
import io.bullpen.session.status.DataflowProgress;
import java.time.InstantSource;
import java.util.List;

/** The parts of a coordinator from which the HTTP server answers. */
public record ConsoleBackend(
        ClusterControl control, SqlService sql, LogService log, Namespace namespace, InstantSource clock) {
    /** Returns an empty list on a standby, which receives no reports. */
    List<DataflowProgress> listDataflows() {
        if (!control.isLeader()) {
            return List.of();
        }
        ClusterStatus status = control.getStatus();
        return control.getCatalog().dataflows().values().stream()
                .map(dataflow -> DataflowProgress.of(dataflow, status))
                .toList();
    }
}
