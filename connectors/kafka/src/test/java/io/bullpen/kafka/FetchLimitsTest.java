package io.bullpen.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import io.bullpen.environment.log.LogPartition;
import io.bullpen.environment.log.PartitionFetch;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class FetchLimitsTest {
    /** A broker reads from tiered storage for only the first partition of a request. */
    @Test
    void servesPartitionsInTurnWithBoundedLimitsIfOnlyTheFirstIsAnswered() {
        List<PartitionFetch> fetches = IntStream.range(0, 40)
                .mapToObj(index -> new PartitionFetch(new LogPartition("trades", index), null, 0, 64 << 10))
                .toList();
        FetchLimits limits = new FetchLimits();
        for (int round = 0; round < 120; round++) {
            List<PartitionFetch> request = limits.sortFetches(fetches);
            assertThat(request.getFirst()).isEqualTo(fetches.get(round % 40));
            limits.onRecords(request.getFirst(), 1);
            request.stream().skip(1).forEach(limits::onOmission);
        }
        assertThat(fetches).map(limits::getPartitionBytes).containsOnly(4 << 20);
        assertThat(FetchLimits.computeResponseBytes(fetches)).isEqualTo(16 << 20);
    }
}
