package io.bullpen.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import io.bullpen.environment.log.OffsetRange;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class ClockLeadsTest {
    private static final int OFFSET_COUNT = 40;

    @Test
    void agreesWithALeadForEachOffset() {
        var random = new Random(1);
        long[] expected = new long[OFFSET_COUNT + 1];
        var leads = new ClockLeads(0, 0, List.of());
        for (int round = 0; round < 2000; round++) {
            int start = random.nextInt(OFFSET_COUNT);
            int end = random.nextInt(start + 1, OFFSET_COUNT + 2);
            long leadNanos = random.nextInt(4);
            var lead = new ClockLead(0, new OffsetRange(start, end > OFFSET_COUNT ? Long.MAX_VALUE : end), leadNanos);
            if (random.nextBoolean()) {
                leads = leads.withLead(lead);
                Arrays.fill(expected, start, end, leadNanos);
            } else {
                leads = leads.withIncreases(lead);
                for (int offset = start; offset < end; offset++) {
                    expected[offset] = Math.max(expected[offset], leadNanos);
                }
            }

            for (int offset = 0; offset < expected.length; offset++) {
                assertThat(leads.findLead(offset).leadNanos()).isEqualTo(expected[offset]);
                assertThat(leads.truncateAt(start).findLead(offset).leadNanos())
                        .isEqualTo(offset < start ? expected[offset] : 0);
            }
            assertThat(leads.getOpenLeadNanos()).isEqualTo(expected[OFFSET_COUNT]);
        }
    }
}
