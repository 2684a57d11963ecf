package io.bullpen.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import io.bullpen.data.ByteSlice;
import io.bullpen.environment.log.OffsetRange;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class ArrivalBoundsTest {
    private static final ArrivalBounds EMPTY = new ArrivalBounds(0, 0, List.of());

    @Test
    void agreesWithAListAcrossMergesEvictionsAndRetention() {
        int maxCount = 600;
        Random random = new Random(1);
        List<ArrivalBound> expected = new ArrayList<>();
        ArrivalBounds bounds = EMPTY;
        long firstReplayableOffset = 0;
        for (int offset = 0; offset < 60_000; offset += 10) {
            long startOffset = offset + random.nextLong(3);
            for (int count = random.nextInt(-5, 3); count > 0 && !expected.isEmpty(); count--) {
                startOffset = expected.removeLast().offsets().start();
            }
            var added = new ArrivalBound(0, new OffsetRange(startOffset, offset + 10L), random.nextLong());
            ArrivalBounds earlier = bounds;
            bounds = bounds.addBounds(List.of(added), maxCount);
            expected.add(added);
            if (expected.size() > maxCount) {
                expected.removeFirst();
                firstReplayableOffset = expected.getFirst().offsets().start();
            }
            assertThat(bounds.streamBoundsAddedSince(earlier)).containsExactly(added);
            long probeOffset = random.nextLong(offset + 20L);
            if (random.nextInt(1000) == 0) {
                bounds = bounds.removeBoundsBelow(probeOffset);
                expected.removeIf(bound -> bound.offsets().end() <= probeOffset);
            }

            assertThat(bounds.streamBounds(0).toList()).isEqualTo(expected);
            assertThat(bounds.listLastTwo())
                    .isEqualTo(expected.subList(Math.max(0, expected.size() - 2), expected.size()));
            assertThat(bounds.firstReplayableOffset()).isEqualTo(firstReplayableOffset);
            assertThat(bounds.findBoundFrom(probeOffset))
                    .isEqualTo(expected.stream()
                            .filter(bound -> bound.offsets().end() > probeOffset)
                            .findFirst());
        }
        assertThat(firstReplayableOffset).isPositive();
    }

    @Test
    void storesAWeekOfBoundsInUnder16BytesEach() {
        ArrivalBounds bounds = EMPTY.addBounds(createBounds(7 * 24 * 60), ArrivalBounds.computeMaxCount(64));
        Json json = Json.forStoredData();

        ByteSlice stored = json.encodeValue(bounds);

        assertThat(bounds.firstReplayableOffset()).isZero();
        assertThat(stored.length()).isLessThan(16 * bounds.countBounds());
        assertThat(json.decodeValue(stored, ArrivalBounds.class)).isEqualTo(bounds);
    }

    @Test
    void remembersThatAnEarlierReleaseHasEvictedBounds() {
        assertThat(ArrivalBounds.convertLegacyBounds(createBounds(511)).firstReplayableOffset())
                .isZero();
        assertThat(ArrivalBounds.convertLegacyBounds(createBounds(512)).firstReplayableOffset())
                .isEqualTo(2_000_000);
    }

    private static List<ArrivalBound> createBounds(int minuteCount) {
        return LongStream.rangeClosed(1, minuteCount)
                .mapToObj(minute -> new ArrivalBound(
                        0,
                        new OffsetRange(minute * 2_000_000, (minute + 1) * 2_000_000),
                        Duration.ofMinutes(minute).toNanos()))
                .toList();
    }
}
