package io.bullpen.kafka.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.bullpen.environment.log.BrokerDelay;
import org.apache.kafka.common.protocol.ApiKeys;
import org.junit.jupiter.api.Test;

class BrokerDelaysTest {
    @Test
    void namesTheSlowestBrokerForAFewSecondsAndIgnoresIntendedWaits() {
        var delays = new BrokerDelays();

        delays.recordWait("a:1", ApiKeys.FETCH, 20, 10_000);
        delays.recordWait("a:1", ApiKeys.CREATE_TOPICS, 900, 10_000);
        delays.recordWait("b:1", ApiKeys.PRODUCE, 300, 10_000);

        assertThat(delays.findSlowest(13_000)).contains(new BrokerDelay("b:1", 300));
        assertThat(delays.findSlowest(15_000)).isEmpty();
    }
}
