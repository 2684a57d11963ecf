package io.bullpen.kafka.topic;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TopicDurabilityTest {
    @Test
    void requiresASyncOfOneReplicaUnlessTheOperatorChoseAnInterval() {
        assertThat(new TopicDurability(1, Map.of()).listMissingSafeguards(1)).containsExactly("flush.messages=1");
        assertThat(new TopicDurability(1, Map.of("flush.messages", "1000")).listMissingSafeguards(1))
                .isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"1,1,1", "2,1,2", "3,1,2", "3,3,3", "4,2,3", "5,2,3"})
    void requiresAMajorityOfReplicas(int replicaCount, String configured, String expected) {
        assertThat(new TopicDurability(replicaCount, Map.of("min.insync.replicas", configured)).listSafeSettings())
                .containsEntry("min.insync.replicas", expected);
    }

    @Test
    void acceptsSettingsThatAServiceHides() {
        assertThat(new TopicDurability(3, Map.of()).listMissingSafeguards(9)).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"3,3,1,2", "3,4,2,2", "5,5,1,3", "3,3,3,", "3,2,1,", "2,2,1,", "5,4,1,"})
    void lowersOnlyAMinimumThatToleratesNoFailure(
            int replicaCount, String configured, int defaultCount, Integer expected) {
        var durability = new TopicDurability(replicaCount, Map.of("min.insync.replicas", configured));

        assertThat(durability.findLowerMinInSync(replicaCount, defaultCount).orElse(null))
                .isEqualTo(expected);
    }
}
