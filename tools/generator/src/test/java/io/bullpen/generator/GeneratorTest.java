package io.bullpen.generator;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import io.bullpen.data.SqlType;
import io.bullpen.data.Vector;
import io.bullpen.environment.log.LogAppender;
import io.bullpen.generator.RecordingAppender.Entry;
import io.bullpen.generator.RecordingAppender.Trade;
import io.bullpen.generator.options.Destination;
import io.bullpen.generator.options.Disorder;
import io.bullpen.generator.options.FeedOptions;
import io.bullpen.generator.options.Layout;
import io.bullpen.generator.options.Schedule;
import io.bullpen.generator.options.Sharding;
import io.bullpen.generator.options.SymbolMix;
import io.bullpen.generator.options.TradeModel;
import io.bullpen.plan.table.DataFormat;
import io.bullpen.plan.table.SourcePartitioning;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.Collections;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class GeneratorTest {
    private static final Instant START = Instant.parse("2026-03-02T14:30:00Z");
    private static final long MILLISECOND = 1_000_000;
    private static final long START_NANOS = START.toEpochMilli() * MILLISECOND;
    private static final int PARTITION_COUNT = 12;

    private long seed = 7;
    private Schedule schedule = createPreload(10_000, ofSeconds(2));
    private SymbolMix symbols;
    private Disorder disorder = Disorder.DEFAULT;
    private Destination destination = createDestination(Layout.SCATTERED);

    @BeforeEach
    void readSymbols() throws IOException {
        symbols = SymbolMix.of(SymbolMix.readNames(Path.of("../../workloads/symbols.csv")));
    }

    @Test
    void followsTheDefaultDistributions() {
        schedule = createPreload(100_000, ofSeconds(1));
        List<Trade> trades = preloadFeed().listTrades();

        assertThat(trades.stream().mapToLong(Trade::id).toArray())
                .isEqualTo(LongStream.range(0, 100_000).toArray());
        assertThat(trades.stream().mapToLong(Trade::timeNanos).toArray())
                .isSorted()
                .startsWith(START_NANOS);
        assertShare(trades, trade -> trade.symbol().equals(symbols.names().getFirst()), 0.08);
        assertShare(trades, trade -> trade.quantity() >= 1 && trade.quantity() < 100, 0.55);
        assertShare(trades, trade -> trade.quantity() >= 1000 && trade.quantity() % 100 == 0, 0.03);
        assertShare(trades, trade -> trade.venue().equals("FINR"), 0.35);
        assertShare(trades, trade -> trade.side() == null, 0.10);
        assertShare(trades, trade -> trade.venue().equals("XNAS") && "B".equals(trade.side()), 0.18 * 0.45);
        assertShare(trades, trade -> trade.partition() == 5, 1.0 / PARTITION_COUNT);
        assertThat(trades).allMatch(trade -> trade.price() >= 2.5 && trade.price() <= 1000);
        double[] prices = trades.stream()
                .filter(trade -> trade.symbol().equals(symbols.names().getFirst()))
                .mapToDouble(Trade::price)
                .toArray();
        double variance = IntStream.range(1, prices.length)
                .mapToDouble(i -> Math.pow(prices[i] / prices[i - 1] - 1, 2))
                .average()
                .orElseThrow();
        assertThat(Math.sqrt(variance)).isCloseTo(0.0002, within(0.00001));
    }

    @ParameterizedTest
    @EnumSource
    void writesTheSameLogWithAnyInstancesAndThreads(Layout layout) {
        destination = createDestination(layout);
        var expected = preloadFeed().getEntriesByPartition();
        RecordingAppender log = new RecordingAppender(() -> 0);
        IntStream.range(0, 3)
                .forEach(instance ->
                        runGenerator(new Sharding(instance, 3, 1 + 2 * instance), log, InstantSource.system()));

        assertThat(log.getEntriesByPartition()).hasSize(PARTITION_COUNT).isEqualTo(expected);
        seed++;
        assertThat(preloadFeed().getEntriesByPartition()).isNotEqualTo(expected);
    }

    @Test
    void partitionsBySymbolOrVenue() {
        destination = createDestination(Layout.KEYED);
        var partitioning = new SourcePartitioning(1, SourcePartitioning.Partitioner.MURMUR2, PARTITION_COUNT);
        assertThat(preloadFeed().listTrades())
                .allMatch(trade -> trade.partition()
                        == partitioning.computePartition(Vector.of(SqlType.VARCHAR, List.of(trade.symbol())), 0));

        destination = createDestination(Layout.BY_VENUE);
        assertThat(preloadFeed().listTrades())
                .allMatch(trade -> trade.venue()
                        .equals(TradeModel.DEFAULT
                                .venues()
                                .get(trade.partition() % 8)
                                .text()));
    }

    @ParameterizedTest
    @ValueSource(doubles = {0, 0.05})
    void makesOnlyTheLateShareLate(double lateShare) {
        schedule = createPreload(2000, ofSeconds(20));
        disorder = new Disorder(ofMillis(10), ofMillis(150), lateShare, ofMillis(300), ofSeconds(5), ofMillis(200));
        int lateCount = 0;
        int disorderedCount = 0;
        for (List<Entry> entries : preloadFeed().getEntriesByPartition().values()) {
            long watermark = Long.MIN_VALUE;
            for (Entry entry : entries) {
                lateCount += ((Trade) entry).timeNanos() < watermark ? 1 : 0;
                disorderedCount += entry.watermarkNanos() < watermark ? 1 : 0;
                watermark = Math.max(watermark, entry.watermarkNanos());
            }
        }
        assertThat(lateCount / 40_000.0).isCloseTo(lateShare, within(lateShare / 10));
        assertThat(disorderedCount).isGreaterThan(10_000);
    }

    @ParameterizedTest
    @ValueSource(doubles = {0.5, 1})
    void movesTheHotShareToAnotherSymbol(double hotShare) {
        schedule = createPreload(50_000, ofSeconds(2));
        symbols = new SymbolMix(SymbolMix.resizeNames(symbols.names(), 100_000), 1, hotShare, ofSeconds(1));
        List<Trade> trades = preloadFeed().listTrades();
        Set<String> hotSymbols = new HashSet<>();
        for (List<Trade> second : List.of(trades.subList(0, 50_000), trades.subList(50_000, 100_000))) {
            Map<String, Long> counts =
                    second.stream().collect(Collectors.groupingBy(Trade::symbol, Collectors.counting()));
            String hotSymbol = Collections.max(counts.entrySet(), Map.Entry.comparingByValue())
                    .getKey();
            assertShare(second, trade -> trade.symbol().equals(hotSymbol), hotShare);
            hotSymbols.add(hotSymbol);
        }
        assertThat(hotSymbols).hasSize(2).contains(symbols.names().getFirst());
    }

    @Test
    void replacesTheRateDuringABurst() {
        schedule = new Schedule(
                150,
                ofSeconds(3),
                false,
                START,
                List.of(new Schedule.Burst(ofSeconds(1), ofSeconds(1), 5000)),
                List.of());
        Map<Long, Long> countsBySecond = preloadFeed().listTrades().stream()
                .collect(Collectors.groupingBy(
                        trade -> (trade.timeNanos() - START_NANOS) / (1000 * MILLISECOND), Collectors.counting()));
        assertThat(countsBySecond).isEqualTo(Map.of(0L, 150L, 1L, 5000L, 2L, 150L));
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 50})
    void reportsWhenAPacedFeedRaisesTheWatermarkAcrossAPause(int heartbeatMillis) {
        schedule = new Schedule(
                2000,
                ofSeconds(3),
                true,
                START,
                List.of(),
                List.of(new Schedule.Pause(ofSeconds(1), ofSeconds(1), Set.of(3))));
        destination = new Destination(
                "trades", PARTITION_COUNT, Layout.SCATTERED, DataFormat.AVRO, ofMillis(1), ofMillis(heartbeatMillis));
        // Only the generator's thread advances this clock, by one tick per reading.
        Thread testThread = Thread.currentThread();
        AtomicLong elapsedMillis = new AtomicLong();
        RecordingAppender log = new RecordingAppender(() -> START_NANOS + elapsedMillis.get() * MILLISECOND);
        Generator generator = runGenerator(
                Sharding.ofThreads(1),
                log,
                () -> START.plusMillis(
                        elapsedMillis.addAndGet(Thread.currentThread().equals(testThread) ? 0 : 1)));

        assertThat(log.listTrades()).hasSize(6000).allMatch(trade -> trade.timeNanos() < trade.appendTimeNanos());
        for (long millis = 0; millis < 2500; millis += 7) {
            long watermark = START_NANOS + millis * MILLISECOND;
            long appendTime = log.getEntriesByPartition().values().stream()
                    .mapToLong(entries -> entries.stream()
                            .filter(entry -> entry.watermarkNanos() >= watermark)
                            .findFirst()
                            .orElseThrow()
                            .appendTimeNanos())
                    .max()
                    .orElseThrow();
            assertThat(generator.findSendTimeNanos(watermark)).hasValue(appendTime - MILLISECOND);
        }
        assertThat(generator.findSendTimeNanos(START_NANOS + 900 * MILLISECOND))
                .hasValue(START_NANOS + 2000 * MILLISECOND);
        assertThat(generator.findSendTimeNanos(START_NANOS + 3000 * MILLISECOND))
                .isEmpty();
        assertThat(generator.getProgress().getTradeCount()).isEqualTo(6000);
        log.getEntriesByPartition()
                .forEach((partition, entries) -> assertThat(
                                generator.getProgress().getRecordCount(partition))
                        .isEqualTo(entries.size()));
    }

    @Test
    void endsAPreloadedFeedBeforeItsFirstAppend() {
        schedule = Schedule.ofPreloaded(100, ofSeconds(10));
        RecordingAppender log = new RecordingAppender(() -> 0);
        runGenerator(Sharding.ofThreads(1), log, InstantSource.fixed(START));
        assertThat(log.listTrades()).hasSize(1000).allMatch(trade -> trade.timeNanos() < START_NANOS);

        schedule = createPreload(100, ofSeconds(10));
        assertThatThrownBy(() -> runGenerator(Sharding.ofThreads(1), log, InstantSource.fixed(START)))
                .hasMessageContaining("ends in the future");
    }

    @Test
    void stopsEveryThreadWhenOneFails() {
        schedule = Schedule.ofPaced(1000, Duration.ofDays(1));
        var failure = new IllegalStateException("no broker");
        Iterator<CompletableFuture<LogAppender>> appenders = List.<CompletableFuture<LogAppender>>of(
                        CompletableFuture.completedFuture(new RecordingAppender(() -> 0)),
                        CompletableFuture.failedFuture(failure))
                .iterator();
        try (Generator generator = Generator.start(createOptions(Sharding.ofThreads(2)), appenders::next)) {
            assertThatThrownBy(generator.getCompletion()::join).hasCause(failure);
        }
    }

    @Test
    void refusesInvalidOptions() {
        assertThatThrownBy(() -> Schedule.ofPaced(0, ofSeconds(1)))
                .hasMessage("The rate is 0; use a value from 1 to 100000000");
        assertThatThrownBy(() -> Layout.parse("random")).hasMessageContaining("[scattered, keyed, by-venue, uneven]");
        assertThatThrownBy(() -> SymbolMix.of(List.of("A", "A"))).hasMessageContaining("\"A\" occurs twice");
        schedule = Schedule.ofPaced(1, ofSeconds(1));
        assertThatThrownBy(() -> createOptions(new Sharding(0, 2, 1))).hasMessageContaining("no start time");
    }

    private RecordingAppender preloadFeed() {
        RecordingAppender log = new RecordingAppender(() -> 0);
        runGenerator(Sharding.ofThreads(1), log, InstantSource.system());
        return log;
    }

    private Generator runGenerator(Sharding parallelism, LogAppender log, InstantSource clock) {
        Generator generator =
                new Generator(List.of(createOptions(parallelism)), () -> CompletableFuture.completedFuture(log), clock);
        generator.getCompletion().join();
        return generator;
    }

    private FeedOptions createOptions(Sharding parallelism) {
        return new FeedOptions(seed, schedule, symbols, TradeModel.DEFAULT, disorder, destination, parallelism);
    }

    private static Schedule createPreload(long rate, Duration duration) {
        return new Schedule(rate, duration, false, START, List.of(), List.of());
    }

    private static Destination createDestination(Layout layout) {
        return Destination.of("trades", PARTITION_COUNT, layout, DataFormat.AVRO);
    }

    /** Allows four standard deviations. */
    private static void assertShare(List<Trade> trades, Predicate<Trade> predicate, double expectedShare) {
        double tolerance = 4 * Math.sqrt(expectedShare * (1 - expectedShare) / trades.size());
        assertThat((double) trades.stream().filter(predicate).count() / trades.size())
                .isCloseTo(expectedShare, within(tolerance));
    }
}
