package io.bullpen.cluster.coordinator;

import io.bullpen.catalog.LeaderEntry;
import org.jspecify.annotations.Nullable;

/** Decides when a standby considers the leader's lease expired. It belongs to the coordinator's thread. */
final class LeaseMonitor {
    static final int POLL_MILLIS = 250;

    private static final int TIMEOUT_MILLIS = 4000;

    /** A failed link does not prove that the leader has exited, so it must also miss a renewal. */
    private static final int UNREACHABLE_TIMEOUT_MILLIS = Leader.LEASE_RENEWAL_MILLIS + POLL_MILLIS;

    private long leaseOffset;

    /** Counts polls rather than elapsed time, so that neither a pause of this process nor a Kafka outage adds to it. */
    private int unchangedMillis;

    private @Nullable String unreachableAddress;

    void onLeaseOffset(long offset) {
        unchangedMillis += POLL_MILLIS;
        if (offset != leaseOffset) {
            leaseOffset = offset;
            resetTimeout();
        }
    }

    void onLinkFailure(String address) {
        unreachableAddress = address;
    }

    void resetTimeout() {
        unchangedMillis = 0;
        unreachableAddress = null;
    }

    /** Returns true if the last poll has found a renewal. */
    boolean isRenewed() {
        return unchangedMillis == 0;
    }

    boolean hasExpired(@Nullable LeaderEntry leader) {
        boolean unreachable = leader != null && leader.address().equals(unreachableAddress);
        return unchangedMillis >= (unreachable ? UNREACHABLE_TIMEOUT_MILLIS : TIMEOUT_MILLIS);
    }
}
