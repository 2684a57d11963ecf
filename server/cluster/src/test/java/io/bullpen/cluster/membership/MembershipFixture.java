package io.bullpen.cluster.membership;

import io.bullpen.catalog.StreamEntry;
import io.bullpen.cluster.protocol.NodeMessage;
import io.bullpen.environment.CpuSample;
import io.bullpen.environment.Scope;
import io.bullpen.plan.table.StreamTable;
import io.bullpen.simulation.SimulatedProcess;
import io.bullpen.simulation.Simulator;
import io.bullpen.sql.SqlText;
import io.bullpen.sql.Statement;
import io.bullpen.sql.StatementParser;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** A {@link Membership} whose workers are heartbeats without processes. A worker's ID is also its address. */
abstract class MembershipFixture {
    static final int HEARTBEAT_MILLIS = 100;

    final Simulator simulator = new Simulator(1);
    final Scope term = new SimulatedProcess(simulator).createScope();
    final Membership membership = new Membership(term);

    /** The workers that send heartbeats, with the failures that they report. */
    final Map<String, List<NodeMessage.GenerationFailure>> failuresByWorker =
            new TreeMap<>(Map.of("a", List.of(), "b", List.of(), "c", List.of()));

    static NodeMessage.Heartbeat createHeartbeat(
            String id, long incarnation, boolean draining, List<NodeMessage.GenerationFailure> failures) {
        return createHeartbeat(id, incarnation, draining, /* warming= */ false, failures);
    }

    static NodeMessage.Heartbeat createHeartbeat(
            String id,
            long incarnation,
            boolean draining,
            boolean warming,
            List<NodeMessage.GenerationFailure> failures) {
        return createHeartbeat(id, incarnation, draining, warming, CpuSample.EMPTY, failures);
    }

    static NodeMessage.Heartbeat createHeartbeat(
            String id,
            long incarnation,
            boolean draining,
            boolean warming,
            CpuSample cpu,
            List<NodeMessage.GenerationFailure> failures) {
        return new NodeMessage.Heartbeat(
                new NodeMessage.WorkerIdentity(id, incarnation, id, 1),
                0,
                true,
                false,
                List.of(),
                0,
                draining,
                warming,
                cpu,
                List.of(),
                failures,
                List.of(),
                List.of());
    }

    static StreamEntry createStream() {
        var create = (Statement.CreateTable)
                StatementParser.parseStatement(
                        SqlText.of(
                                "CREATE TABLE t (ts TIMESTAMP(3), WATERMARK FOR ts AS ts - INTERVAL '1' SECOND) WITH ('topic' = 't', 'format' = 'json')"));
        return new StreamEntry((StreamTable) create.table(), "id", 1, List.of(), Map.of());
    }

    void runHeartbeats(int durationMillis) {
        for (int elapsedMillis = 0; elapsedMillis < durationMillis; elapsedMillis += HEARTBEAT_MILLIS) {
            failuresByWorker.forEach(
                    (id, failures) -> membership.onHeartbeat(createHeartbeat(id, 1, false, failures), 0, true));
            onHeartbeats();
            simulator.runFor(HEARTBEAT_MILLIS);
        }
    }

    /** Runs after each round of heartbeats. */
    void onHeartbeats() {}
}
