package io.bullpen.generator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.bullpen.data.ByteWriter;
import io.bullpen.generator.options.Destination;
import io.bullpen.generator.options.Layout;
import io.bullpen.generator.options.Schedule;
import io.bullpen.generator.options.StreamKind;
import io.bullpen.generator.options.StreamModel;
import io.bullpen.generator.options.SymbolMix;
import io.bullpen.plan.table.DataFormat;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SeveralStreamsFeedTest {
    private static final int CYCLE_COUNT = 500;

    @Test
    void quotesAroundThePricesOfTrades() {
        double[] prices = readColumn(writeJson(StreamKind.TRADES, 0, 11), "price");
        String quotes = writeJson(StreamKind.QUOTES, 1, 11);
        double[] bids = readColumn(quotes, "bid");
        double[] asks = readColumn(quotes, "ask");

        assertThat(prices).hasSize(CYCLE_COUNT);
        assertThat(bids).hasSize(10 * CYCLE_COUNT);
        for (int index = 0; index < bids.length; index++) {
            assertThat(bids[index]).isLessThan(asks[index]);
            assertThat(bids[index] / prices[index / 10]).isCloseTo(1, within(0.005));
        }
    }

    @Test
    void bidsOnRecentAuctionsOfWhichSomeAreHot() {
        double[] auctionsOfBids = readColumn(writeJson(StreamKind.BIDS, 4, 50), "auction");

        assertThat(readColumn(writeJson(StreamKind.PERSONS, 0, 50), "id")).isEqualTo(listIds(CYCLE_COUNT));
        assertThat(readColumn(writeJson(StreamKind.AUCTIONS, 1, 50), "id")).isEqualTo(listIds(3 * CYCLE_COUNT));
        assertThat(auctionsOfBids).hasSize(46 * CYCLE_COUNT);
        for (int index = 0; index < auctionsOfBids.length; index++) {
            int newestAuction = 1002 + index / 46 * 3;
            assertThat(auctionsOfBids[index] - newestAuction).isBetween(-99.0, 10.0);
        }
        double hotCount = (double)
                Arrays.stream(auctionsOfBids).filter(id -> id % 100 == 0).count();
        assertThat(hotCount / auctionsOfBids.length).isCloseTo(0.5, within(0.02));
    }

    private static String writeJson(StreamKind kind, int firstEventIndex, int cycleLength) {
        MemoryFeed feed = new MemoryFeed(
                1,
                Schedule.ofPreloaded(1000L * cycleLength, Duration.ofMillis(CYCLE_COUNT)),
                SymbolMix.of(List.of("A")),
                new StreamModel(kind, List.of(), firstEventIndex, cycleLength),
                Destination.of("events", 1, Layout.SCATTERED, DataFormat.JSON),
                0);
        ByteWriter records = new ByteWriter();
        for (int millis = 0; millis < CYCLE_COUNT; millis++) {
            feed.writeMillisecond(new ByteWriter[] {records});
        }
        return records.toSlice().decodeUtf8();
    }

    private static double[] readColumn(String records, String name) {
        return Pattern.compile('"' + name + "\":([0-9.]+)")
                .matcher(records)
                .results()
                .mapToDouble(field -> Double.parseDouble(field.group(1)))
                .toArray();
    }

    private static double[] listIds(int count) {
        return IntStream.range(1000, 1000 + count).asDoubleStream().toArray();
    }
}
