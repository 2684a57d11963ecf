package io.bullpen.kafka.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.apache.kafka.clients.admin.AdminClientConfig;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.requests.FetchRequest;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BrokerHealthTest {
    @ParameterizedTest
    @CsvSource({"1000, 1000, true", "2000, 2000, true", "140, 1000, false", "140, 140, false"})
    void recognizesARequestQuotaFromRefusedFetchesAlone(
            int firstDelayMillis, int secondDelayMillis, boolean isRequestQuota) {
        BrokerHealth health = new BrokerHealth(new AdminClientConfig(Map.of("bootstrap.servers", "unused.invalid:1")));
        BrokerCall fetch = new BrokerCall(Node.noNode(), new FetchRequest.SimpleBuilder(new FetchRequestData()));

        health.recordThrottle(fetch, firstDelayMillis);
        health.recordThrottle(fetch, secondDelayMillis);

        assertThat(health.isRequestQuotaExceeded()).isEqualTo(isRequestQuota);
        assertThat(health.isFetchQuotaExceeded()).isNotEqualTo(isRequestQuota);
        assertThat(health.getFetchBackoffMillis() > 0).isEqualTo(isRequestQuota);
    }
}
