package io.bullpen.reference.verification;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class KeySampleTest {
    private static final long LONG_SOURCE_RECORD_COUNT = 1_000_000_000;

    @Test
    void includesTheMostFrequentKeyInAdditionToTheBudget() {
        Map<String, Double> shares = new HashMap<>(Map.of("hot", 0.08));
        IntStream.range(0, 920).forEach(index -> shares.put("S" + index, 0.001));
        for (long seed = 0; seed < 20; seed++) {
            var options = new VerificationOptions.Sample(1, 0.0105, seed);

            assertThat(new KeySample(options, shares, 1_000_000, null)).accepts("hot");
            for (KeySample sample : List.of(
                    new KeySample(options, shares, 200_000_000, null),
                    new KeySample(options, shares, LONG_SOURCE_RECORD_COUNT, "hot"))) {
                assertThat(shares.keySet()).filteredOn(sample).hasSize(11).contains("hot");
            }
        }
    }

    @Test
    void includesOneInfrequentKeyIfAllExceedTheBudget() {
        Map<String, Double> shares = Map.of("A", 0.4, "B", 0.3, "C", 0.2, "D", 0.1);
        List<String> included = new ArrayList<>();
        for (long seed = 0; seed < 20; seed++) {
            var sample = new KeySample(
                    new VerificationOptions.Sample(1, 0.01, seed), shares, LONG_SOURCE_RECORD_COUNT, "hot");
            shares.keySet().stream().filter(sample).forEach(included::add);
        }

        assertThat(included).hasSize(20).containsOnly("C", "D");
    }
}
