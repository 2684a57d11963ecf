package io.bullpen.dataflow.archive;

import io.bullpen.environment.log.LogPartition;

/** The layout of a dataflow's archive: partition 0 has the {@link ArchiveSummary}, and the others have the blocks. */
public record ArchiveTopic(String name) {
    public static final int PARTITION_COUNT = 9;

    LogPartition getSummaryPartition() {
        return new LogPartition(name, 0);
    }

    /** Returns the partition that has the blocks of {@code sourcePartition}, in the order of their offsets. */
    LogPartition getBlockPartition(int sourcePartition) {
        return new LogPartition(name, 1 + sourcePartition % (PARTITION_COUNT - 1));
    }
}
