package io.bullpen.faults.process;

import java.util.EnumSet;
import java.util.Locale;

/** The faults that {@link FaultInjector} can inject. */
enum FaultKind {
    KILL_WORKER,
    PAUSE_WORKER,
    TERMINATE_WORKER,
    ERASE_WORKER,
    REPLACE_WORKER,
    SLOW_WORKER,
    FLAPPING_WORKER,
    THROTTLE_WORKER,
    THROTTLE_WORKER_INTERMITTENTLY,
    THROTTLE_STANDBY_THEN_KILL_WORKER,
    KILL_STANDBY,
    PAUSE_STANDBY_THEN_KILL_WORKER,
    KILL_WORKER_THEN_STANDBY,
    KILL_LEADER,
    PAUSE_LEADER,
    TERMINATE_LEADER,
    KILL_COORDINATORS,
    KILL_BROKER,
    PAUSE_BROKER,
    TERMINATE_BROKER,
    ERASE_BROKER,
    THROTTLE_BROKER,
    THROTTLE_BROKER_INTERMITTENTLY,
    KILL_WORKER_THEN_WORKER,
    KILL_WORKER_THEN_LEADER,
    KILL_WORKER_THEN_BROKER,
    KILL_CLUSTER,
    DELETE_RESULT_TOPIC,
    PAUSE_WORKER_THEN_DROP_QUERY,
    ADD_PARTITIONS,
    IDLE_PARTITION,
    PAUSE_SECOND_STREAM,
    DELETE_WAITING_RECORDS_THEN_KILL_WORKERS,
    FETCH_QUOTA,
    LOW_FETCH_QUOTA,
    PRODUCE_QUOTA,
    REQUEST_QUOTA,
    FILL_BROKER_DISK,
    ISOLATE_WORKER,
    ISOLATE_LEADER,
    ISOLATE_BROKER,
    CUT_WORKER_FROM_WORKER,
    CUT_WORKER_FROM_BROKERS,
    CUT_LEADER_FROM_WORKERS,
    CUT_BROKER_FROM_BROKERS,
    CUT_BROKER_THEN_KILL_WORKER,
    CUT_LEADER_FROM_BROKER_THEN_KILL_WORKER,
    SATURATE_NETWORK,
    SLOW_WORKER_LINK,
    SLOW_WORKER_LINK_INTERMITTENTLY,
    SLOW_BROKER_LINK_INTERMITTENTLY,
    ONE_WAY_WORKER_TO_WORKER,
    ONE_WAY_WORKER_TO_COORDINATORS;

    boolean requiresIsolation() {
        return EnumSet.range(FILL_BROKER_DISK, ONE_WAY_WORKER_TO_COORDINATORS).contains(this);
    }

    /** Returns true if output must reach the time of the check before the fault is repaired. */
    boolean allowsOutput() {
        return this != KILL_CLUSTER && !isOverload();
    }

    /** Returns true if the cluster must keep committing without a restart, although it falls far behind. */
    boolean isOverload() {
        return this == SATURATE_NETWORK || this == LOW_FETCH_QUOTA;
    }

    /** Returns true if output must be current again before the fault is repaired. */
    boolean allowsCatchUp() {
        return allowsOutput() && !EnumSet.range(FETCH_QUOTA, REQUEST_QUOTA).contains(this);
    }

    /** Returns true if statements must succeed again before the fault is repaired. */
    boolean allowsStatements() {
        return this != KILL_CLUSTER && this != KILL_COORDINATORS;
    }

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }
}
