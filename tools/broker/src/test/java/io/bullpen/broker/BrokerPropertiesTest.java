package io.bullpen.broker;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class BrokerPropertiesTest {
    @Test
    void syncsEachWriteOfReplicatedBroker() {
        List<String> quorum = List.of("1@127.0.0.1:2", "2@127.0.0.1:4", "3@127.0.0.1:6");
        var settings = new BrokerSettings(1, Path.of("unused"), "127.0.0.1", 1, 2, quorum, /* sync= */ true, Map.of());

        assertThat(BrokerProperties.buildProperties(settings)).containsEntry("log.flush.interval.messages", "1");
    }
}
