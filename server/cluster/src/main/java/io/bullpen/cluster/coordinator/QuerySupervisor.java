package io.bullpen.cluster.coordinator;

import io.bullpen.cluster.adaptation.LatencyMonitor;
import io.bullpen.cluster.control.ClusterControl;
import io.bullpen.cluster.membership.QueryIsolator;
import io.bullpen.environment.Scope;

/** The leader's duties toward single queries, which the {@code lifecycle} module implements. No call blocks. */
public interface QuerySupervisor extends QueryIsolator {
    /** Starts the periodic duties, which end when {@code term} closes. Called on the coordinator's thread. */
    void startDuties(ClusterControl control, LatencyMonitor latency, Scope term);
}
