package io.bullpen.catalog;

import io.bullpen.data.Stored;
import org.jspecify.annotations.Nullable;

/**
 * The transfer of a catch-up dataflow's queries to the primary dataflow at one cut. Neither dataflow passes the cut
 * while the merge is pending. A complete merge stays in the catalog until the primary has a later checkpoint.
 *
 * @param sourceId the ID of the catch-up dataflow, which is also the cohort of its queries
 * @param checkpoint the source's checkpoint at {@code timeNanos}, or null while the merge is pending
 */
public record Merge(
        @Stored("sourceId") int sourceId,
        @Stored("timeNanos") long timeNanos,
        @Stored("checkpoint") @Nullable Checkpoint checkpoint) {
    public boolean isPending() {
        return checkpoint == null;
    }
}
