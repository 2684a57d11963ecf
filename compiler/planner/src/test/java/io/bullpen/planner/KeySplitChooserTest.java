package io.bullpen.planner;

import static org.assertj.core.api.Assertions.assertThat;

import io.bullpen.plan.physical.KeySplit;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class KeySplitChooserTest {
    private final Random random = new Random(1);

    @ParameterizedTest
    @CsvSource({"1, 1.0, false", "4, 0.08, false", "2, 1.0, true", "4, 0.5, true", "16, 0.08, true", "200, 0.08, true"})
    void splitsOnlyForALargeImbalance(int taskCount, double hotShare, boolean expectedSplit) {
        assertThat(chooseSplit(taskCount, "A", hotShare, null).isPresent()).isEqualTo(expectedSplit);
    }

    @ParameterizedTest
    @CsvSource({"16, 0.08", "64, 0.5", "200, 0.08", "200, 0.5"})
    void ignoresSamplingNoise(int taskCount, double hotShare) {
        KeySplit current = chooseSplit(taskCount, "A", hotShare, null).orElseThrow();

        for (int round = 0; round < 30; round++) {
            assertThat(chooseSplit(taskCount, "A", hotShare, current)).containsSame(current);
        }
    }

    @Test
    void followsTheHotKeyItsShareAndTheTaskCount() {
        KeySplit current = chooseSplit(16, "A", 0.08, null).orElseThrow();

        assertThat(chooseSplit(16, "B", 0.08, current)
                        .orElseThrow()
                        .keys()
                        .getFirst()
                        .text())
                .isEqualTo("B");
        assertThat(chooseSplit(200, "A", 0.5, chooseSplit(200, "A", 0.08, null).orElseThrow())
                        .orElseThrow()
                        .keys()
                        .getFirst()
                        .share())
                .isGreaterThan(0.4);
        assertThat(chooseSplit(200, "A", 0.08, current).orElseThrow().keys()).hasSizeGreaterThan(50);
        assertThat(chooseSplit(4, "A", 0.08, current)).isEmpty();
    }

    /** Samples one hot key above 10,000 others whose shares fall with their rank, from about 4%. */
    private Optional<KeySplit> chooseSplit(int taskCount, String hotKey, double hotShare, @Nullable KeySplit current) {
        int rowCount = Math.max(4096, 190 * taskCount);
        KeySplitChooser chooser = new KeySplitChooser(taskCount, rowCount);
        Map<String, Double> shares = new HashMap<>();
        for (int row = 0; row < rowCount; row++) {
            String key =
                    random.nextDouble() < hotShare ? hotKey : "key" + (int) (2 * Math.pow(5000, random.nextDouble()));
            shares.merge(key, 1.0 / rowCount, Double::sum);
        }
        List<KeySplit.SplitKey> keys = shares.entrySet().stream()
                .filter(entry -> entry.getValue() >= chooser.getMinShare())
                .map(entry -> new KeySplit.SplitKey(entry.getKey(), entry.getValue()))
                .sorted(Comparator.comparingDouble(KeySplit.SplitKey::share).reversed())
                .toList();
        return chooser.chooseSplit(new KeySplit("symbol", keys), current);
    }
}
