package io.bullpen.faults.promise;

import org.junit.jupiter.api.Test;

/** Partition 1 is silent, and partition 0 has more rows than its reader buffers. */
class WaitingSideOutputTest extends WaitingSideOutputFixture {
    @Test
    void doesNotWaitForAPartitionThatAdvancesFarBehind() {
        appendBacklog();
        appendBacklog();
        appendExcludedRecords();

        for (int round = 0; round < 100; round++) {
            appendEvent(1, 6000 + 95L * round);
            simulator.runFor(100);
        }

        assertSideOutputCounts(1);
        assertOutputEqualsReference();
    }
}
