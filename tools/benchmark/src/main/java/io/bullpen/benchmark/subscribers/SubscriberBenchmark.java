package io.bullpen.benchmark.subscribers;

import io.bullpen.environment.log.LogService;
import io.bullpen.kafka.KafkaLogService;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;

/** Subscribes many clients to ten symbols each, and compares their rows and arrival times with those of the result topic. */
public final class SubscriberBenchmark {
    private static final int SYMBOLS_PER_SUBSCRIBER = 10;
    private static final int LOOP_COUNT = 4;
    private static final Duration WARM_UP = Duration.ofSeconds(15);
    private static final Duration DRAIN = Duration.ofSeconds(3);

    private SubscriberBenchmark() {}

    /** The arguments are the SQL ports on this machine, separated by commas, Kafka's address, the counts of subscribers and symbols, and the seconds. */
    public static void main(String[] arguments) throws InterruptedException {
        List<InetSocketAddress> addresses = Stream.of(arguments[0].split(",", -1))
                .map(port -> new InetSocketAddress(InetAddress.getLoopbackAddress(), Integer.parseInt(port)))
                .toList();
        List<Subscriber> subscribers =
                createSubscribers(Integer.parseInt(arguments[2]), Integer.parseInt(arguments[3]));
        Map<String, Integer> failureCounts = new ConcurrentHashMap<>();
        List<SubscriberLoop> loops = subscribers.stream()
                .gather(Gatherers.windowFixed(Math.ceilDiv(subscribers.size(), LOOP_COUNT)))
                .map(share -> new SubscriberLoop(addresses, share, failureCounts))
                .toList();
        try (LogService log = new KafkaLogService(arguments[1], Map.of())) {
            long connectNanos = System.nanoTime();
            List<Thread> threads = new ArrayList<>(
                    loops.stream().map(Thread.ofPlatform()::start).toList());
            while (!subscribers.stream().allMatch(Subscriber::isSubscribed)) {
                Thread.sleep(100);
            }
            System.out.printf(
                    "%d subscribed in %.1f s%n", subscribers.size(), (System.nanoTime() - connectNanos) / 1e9);
            CommittedBars committed = new CommittedBars(log);
            threads.add(Thread.ofPlatform().start(committed));
            Thread.sleep(WARM_UP);
            long startNanos = System.nanoTime();
            System.out.println("measuring");
            Thread.sleep(Duration.ofSeconds(Long.parseLong(arguments[4])));
            committed.stop();
            Thread.sleep(DRAIN);
            loops.forEach(SubscriberLoop::stop);
            for (Thread thread : threads) {
                thread.join();
            }
            failureCounts.forEach((message, count) -> System.out.printf("%d failed attempts: %s%n", count, message));
            System.exit(reportRows(subscribers, committed.groupBySymbol(), startNanos) ? 0 : 1);
        }
    }

    private static List<Subscriber> createSubscribers(int subscriberCount, int symbolCount) {
        Random random = new Random();
        return Stream.generate(() -> new Subscriber(random.ints(1, symbolCount + 1)
                        .distinct()
                        .limit(SYMBOLS_PER_SUBSCRIBER)
                        .mapToObj(Integer::toString)
                        .toList()))
                .limit(subscriberCount)
                .toList();
    }

    /** Returns true if each subscriber has received the committed rows of each of its symbols, in order and once. */
    private static boolean reportRows(
            List<Subscriber> subscribers, Map<String, List<CommittedBars.Bar>> barsBySymbol, long startNanos) {
        Histogram delayMicros = new Histogram(3);
        long differenceCount = 0;
        for (Subscriber subscriber : subscribers) {
            Map<String, List<Subscriber.Row>> rowsBySymbol =
                    subscriber.listRows().stream().collect(Collectors.groupingBy(row -> row.fields()[0]));
            differenceCount += subscriber.getSymbols().containsAll(rowsBySymbol.keySet()) ? 0 : 1;
            for (String symbol : subscriber.getSymbols()) {
                List<CommittedBars.Bar> expected = barsBySymbol.getOrDefault(symbol, List.of());
                List<Subscriber.Row> rows = rowsBySymbol.getOrDefault(symbol, List.of());
                List<List<String>> received = rows.stream()
                        .map(row -> List.of(row.fields()).subList(0, row.fields().length - 1))
                        .toList();
                int first = Collections.indexOfSubList(
                        received,
                        expected.stream().map(CommittedBars.Bar::fields).toList());
                differenceCount += first < 0 || Set.copyOf(received).size() < received.size() ? 1 : 0;
                for (int index = 0; first >= 0 && index < expected.size(); index++) {
                    if (expected.get(index).nanos() >= startNanos) {
                        delayMicros.recordValue(Math.max(
                                        0,
                                        rows.get(first + index).nanos()
                                                - expected.get(index).nanos())
                                / 1000);
                    }
                }
            }
        }
        System.out.printf(
                "%d rows, %d sequences differ from the committed output; delay: median %.1f ms, p99 %.1f ms, maximum %.1f ms%n",
                delayMicros.getTotalCount(),
                differenceCount,
                delayMicros.getValueAtPercentile(50) / 1e3,
                delayMicros.getValueAtPercentile(99) / 1e3,
                delayMicros.getMaxValue() / 1e3);
        return differenceCount == 0 && delayMicros.getTotalCount() > 0;
    }
}
