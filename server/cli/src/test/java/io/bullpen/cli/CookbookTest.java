package io.bullpen.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.LocalDateTime;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.DoubleSummaryStatistics;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs docs/cookbook.md on a random market. Prices are multiples of 1/8, so their doubles are exact, and NaN stands for NULL. */
class CookbookTest {
    private static final List<String> SYMBOLS = List.of("USWCD", "EIHHW", "HHGRG");
    private static final double[] SHARES = {2.5, 1, 4};
    private static final List<String> VENUES = List.of("XNAS", "XNYS", "ARCX");

    /** 09:00 in New York, in summer. */
    private static final LocalDateTime START = LocalDateTime.parse("2026-07-01T13:00:00");

    private static final int CALL_COUNT = 60;
    private static final int OPEN_MINUTE = 30;
    private static final int FILLED_MINUTES = 120;
    private static final int REVISION_SECONDS = 900;

    private static final List<Trade> trades = new ArrayList<>();
    private static final List<Quote> quotes = new ArrayList<>();
    private static final List<Report> reports = new ArrayList<>();
    private static final Set<Trade> cancelledInTime = new HashSet<>();

    @TempDir
    static Path directory;

    /** The trailing columns of each row, by the text of its leading columns. */
    private final Map<String, double[]> expectedRows = new HashMap<>();

    /** The lines of a changing result, and the last values of each of its groups. */
    private final List<String> expectedChanges = new ArrayList<>();

    private final Map<String, double[]> lastValuesByKey = new HashMap<>();

    private record Trade(int id, String symbol, double price, int quantity, int second) {}

    private record Report(Trade trade, boolean cancels, int second) {}

    private record Quote(String symbol, double bid, double ask, String venue, int second) {}

    @BeforeAll
    static void runQueries() throws IOException {
        writeInputs();
        String sql = Pattern.compile("(?s)```sql\n(.*?)```")
                .matcher(Files.readString(Path.of("../../docs/cookbook.md")))
                .results()
                .map(block -> block.group(1))
                .collect(Collectors.joining());
        List<String> arguments = new ArrayList<>(List.of(
                "test",
                "../../workloads/quotes/schema.sql",
                Files.writeString(directory.resolve("cookbook.sql"), sql).toString()));
        List.of("trades", "quotes", "cancels", "calls", "tape")
                .forEach(name -> arguments.add("--input=" + name + "=" + directory.resolve(name)));
        Pattern.compile("CREATE QUERY (\\w+)")
                .matcher(sql)
                .results()
                .forEach(query -> arguments.add("--save=" + query.group(1) + "=" + directory.resolve(query.group(1))));
        CommandResult result = CommandResult.runCommand(arguments.toArray(String[]::new));
        assertThat(result.errors()).isEmpty();
        result.assertSuccess();
    }

    @Test
    void computesEffectiveSpread() throws IOException {
        expectFiveMinuteWindows(
                trade -> !Double.isNaN(findMidpoint(trade)),
                window -> averageByQuantity(window, trade -> 20_000 * Math.abs(trade.price / findMidpoint(trade) - 1)));
        assertRows("effective_spread");
    }

    @Test
    void recoversTheVolatilityOfEachCall() throws IOException {
        IntStream.range(0, CALL_COUNT).forEach(id -> expectRow(Integer.toString(id), computeVolatility(id)));
        assertRows("implied_volatility");
    }

    @Test
    void classifiesTrades() throws IOException {
        for (String symbol : SYMBOLS) {
            double previousPrice = Double.NaN;
            double tick = Double.NaN;
            for (Trade trade : listTrades(symbol, 0, 60)) {
                tick = trade.price == previousPrice ? tick : Math.signum(trade.price - previousPrice);
                previousPrice = trade.price;
                double midpoint = findMidpoint(trade);
                expectRow(Integer.toString(trade.id), trade.price > midpoint ? 1 : trade.price < midpoint ? -1 : tick);
            }
        }
        assertRows("directions");
    }

    @Test
    void findsBestQuotes() throws IOException {
        Map<String, Map<String, Quote>> books = new HashMap<>();
        for (Quote quote : quotes) {
            Map<String, Quote> book = books.computeIfAbsent(quote.symbol, _ -> new HashMap<>());
            book.put(quote.venue, quote);
            expectChange(
                    quote.symbol + ",",
                    formatTime(quote.second) + ".1",
                    book.values().stream().mapToDouble(Quote::bid).max().orElseThrow(),
                    book.values().stream().mapToDouble(Quote::ask).min().orElseThrow());
        }
        assertChanges("best_quotes");
    }

    @Test
    void revisesBars() throws IOException {
        SortedMap<Integer, Trade> current = new TreeMap<>();
        for (int second = 0; second < 3600 + REVISION_SECONDS; second++) {
            Set<String> revisedKeys = new HashSet<>();
            for (Report report : reports) {
                if (report.second == second) {
                    current.compute(report.trade.id, (_, _) -> report.cancels ? null : report.trade);
                    revisedKeys.add(formatKey(report.trade.symbol, report.trade.second / 60));
                }
            }
            for (String key : revisedKeys) {
                List<Trade> bar = current.values().stream()
                        .filter(trade ->
                                formatKey(trade.symbol, trade.second / 60).equals(key))
                        .toList();
                DoubleSummaryStatistics prices =
                        bar.stream().mapToDouble(Trade::price).summaryStatistics();
                expectChange(
                        key + ",",
                        formatTime(second + 1),
                        bar.isEmpty()
                                ? new double[0]
                                : new double[] {
                                    bar.getFirst().price,
                                    prices.getMax(),
                                    prices.getMin(),
                                    bar.getLast().price,
                                    sumQuantities(bar)
                                });
            }
        }
        assertThat(expectedChanges).anyMatch(change -> change.endsWith(",t"));
        assertChanges("revised_bars");
    }

    @Test
    void computesFundValues() throws IOException {
        Map<String, double[]> sharesByFund =
                Map.of("growth,", new double[] {300, 100, 0}, "income,", new double[] {0, 50, 700});
        forEachSecond((time, prices) -> sharesByFund.forEach((fund, shares) -> {
            double value = sumProducts(prices, shares);
            expectChange(fund, time, value == 0 ? new double[0] : new double[] {value});
        }));
        assertChanges("fund_values");
    }

    @Test
    void computesLiveIndex() throws IOException {
        forEachSecond((time, prices) -> {
            if (Arrays.stream(prices).allMatch(price -> price > 0)) {
                expectChange("", time, sumProducts(prices, SHARES));
            }
        });
        assertChanges("live_index");
    }

    @Test
    void firesAlertsThatAPriceCrosses() throws IOException {
        List<String> symbols = List.of("USWCD", "USWCD", "HHGRG");
        double[] thresholds = {50.5, 50.25, 50.375};
        for (int alert = 0; alert < thresholds.length; alert++) {
            double previousPrice = Double.NaN;
            for (Trade trade : listTrades(symbols.get(alert), 0, 60)) {
                if (previousPrice < thresholds[alert] && thresholds[alert] <= trade.price) {
                    expectRow((alert + 1) + "," + trade.id, trade.price);
                }
                previousPrice = trade.price;
            }
        }
        assertRows("price_alerts");
    }

    @Test
    void resetsVwapAtTheOpen() throws IOException {
        for (String symbol : SYMBOLS) {
            for (int end = 1; end <= OPEN_MINUTE + Duration.ofDays(1).toMinutes(); end++) {
                List<Trade> session = listTrades(symbol, end <= OPEN_MINUTE ? 0 : OPEN_MINUTE, end);
                if (!session.isEmpty()) {
                    expectRow(formatKey(symbol, end), averageByQuantity(session, Trade::price));
                }
            }
        }
        assertRows("session_vwap");
    }

    @Test
    void fillsBars() throws IOException {
        for (String symbol : SYMBOLS) {
            for (int minute : listMinutes(List.of(symbol))) {
                List<Trade> bar = listTrades(symbol, minute, minute + 1);
                double close = findClose(symbol, minute);
                expectRow(
                        formatKey(symbol, minute),
                        bar.isEmpty() ? close : bar.getFirst().price,
                        bar.stream().mapToDouble(Trade::price).max().orElse(close),
                        bar.stream().mapToDouble(Trade::price).min().orElse(close),
                        close,
                        sumQuantities(bar));
            }
        }
        assertRows("bars");
    }

    @Test
    void computesIndex() throws IOException {
        listMinutes(SYMBOLS).forEach(minute -> expectRow(formatTime(60 * minute), computeLevel(minute)));
        assertRows("index_levels");
    }

    @Test
    void computesBeta() throws IOException {
        List<Integer> minutes = listMinutes(SYMBOLS);
        for (String symbol : SYMBOLS) {
            for (int last : minutes) {
                int first = Math.max(minutes.getFirst() + 1, last - 29);
                double meanReturn = Math.log(computeLevel(last) / computeLevel(first - 1)) / (last - first + 1);
                double covariance = 0;
                double variance = 0;
                for (int minute = first; minute <= last; minute++) {
                    double deviation = Math.log(computeLevel(minute) / computeLevel(minute - 1)) - meanReturn;
                    covariance += deviation * Math.log(findClose(symbol, minute) / findClose(symbol, minute - 1));
                    variance += deviation * deviation;
                }
                expectRow(formatKey(symbol, last), covariance / variance);
            }
        }
        assertRows("betas");
    }

    @Test
    void computesRsi() throws IOException {
        for (String symbol : SYMBOLS) {
            double gain = Double.NaN;
            double loss = Double.NaN;
            for (int minute : listMinutes(List.of(symbol))) {
                double change = findClose(symbol, minute) - findClose(symbol, minute - 1);
                gain = updateAverage(gain, Math.max(change, 0), 1.0 / 14);
                loss = updateAverage(loss, Math.max(-change, 0), 1.0 / 14);
                expectRow(formatKey(symbol, minute), 100 - 100 / (1 + gain / loss));
            }
        }
        assertRows("rsi");
    }

    @Test
    void computesMacd() throws IOException {
        for (String symbol : SYMBOLS) {
            double fast = Double.NaN;
            double slow = Double.NaN;
            double signal = Double.NaN;
            for (int minute : listMinutes(List.of(symbol))) {
                fast = updateAverage(fast, findClose(symbol, minute), 2.0 / 13);
                slow = updateAverage(slow, findClose(symbol, minute), 2.0 / 27);
                signal = updateAverage(signal, fast - slow, 2.0 / 10);
                expectRow(formatKey(symbol, minute), fast - slow, signal);
            }
        }
        assertRows("macd");
    }

    @Test
    void omitsTradesThatAreCancelledInTime() throws IOException {
        assertThat(cancelledInTime).isNotEmpty();
        expectFiveMinuteWindows(trade -> !cancelledInTime.contains(trade), CookbookTest::sumQuantities);
        assertRows("confirmed_volume");
    }

    /** Writes an hour in which the last symbol trades about every second minute. */
    private static void writeInputs() throws IOException {
        Random random = new Random(1);
        var tradeText = new StringBuilder("trade_id,symbol,price,quantity,venue,side,trade_time\n");
        var quoteText = new StringBuilder("symbol,bid,ask,bid_size,ask_size,venue,quote_time\n");
        var cancelText = new StringBuilder("trade_id,cancel_time\n");
        for (int second = 0; second < 3600; second++) {
            String time = formatTime(second);
            for (String symbol : SYMBOLS) {
                if (random.nextInt(15) == 0) {
                    double bid = random.nextInt(400, 404) / 8.0;
                    var quote = new Quote(
                            symbol, bid, bid + random.nextInt(1, 4) / 8.0, VENUES.get(random.nextInt(3)), second);
                    quotes.add(quote);
                    quoteText.append("%s,%s,%s,1,1,%s,%s\n".formatted(symbol, bid, quote.ask, quote.venue, time));
                }
                if (random.nextInt(5 + 60 * SYMBOLS.indexOf(symbol)) == 0) {
                    var trade = new Trade(
                            trades.size(), symbol, random.nextInt(400, 406) / 8.0, random.nextInt(1, 500), second);
                    trades.add(trade);
                    tradeText.append(
                            "%d,%s,%s,%d,XNAS,B,%s\n".formatted(trade.id, symbol, trade.price, trade.quantity, time));
                }
            }
            if (!trades.isEmpty() && random.nextInt(20) == 0) {
                cancelText.append("%d,%s\n".formatted(trades.getLast().id, time));
                if (second <= trades.getLast().second + 5) {
                    cancelledInTime.add(trades.getLast());
                }
            }
        }
        Files.writeString(directory.resolve("trades"), tradeText);
        Files.writeString(directory.resolve("quotes"), quoteText);
        Files.writeString(directory.resolve("cancels"), cancelText);
        writeCalls(random);
        writeTape(random);
    }

    /** Every third trade is corrected or canceled. */
    private static void writeTape(Random random) throws IOException {
        for (Trade trade : trades) {
            reports.add(new Report(trade, false, trade.second));
            if (random.nextInt(3) == 0) {
                var corrected = new Trade(
                        trade.id, trade.symbol, random.nextInt(396, 410) / 8.0, random.nextInt(1, 500), trade.second);
                reports.add(new Report(
                        corrected, random.nextBoolean(), trade.second + random.nextInt(1, REVISION_SECONDS + 1)));
            }
        }
        reports.sort(Comparator.comparingInt(Report::second));
        var text = new StringBuilder("action,trade_id,symbol,price,quantity,trade_time,report_time\n");
        for (Report report : reports) {
            Trade trade = report.trade;
            text.append("%s,%d,%s,%s,%d,%s,%s\n"
                    .formatted(
                            report.cancels ? "cancel" : "report",
                            trade.id,
                            trade.symbol,
                            trade.price,
                            trade.quantity,
                            formatTime(trade.second),
                            formatTime(report.second)));
        }
        Files.writeString(directory.resolve("tape"), text);
    }

    /** Passes the end of each second, and the last price of each symbol before it or 0, to {@code action}. */
    private static void forEachSecond(BiConsumer<String, double[]> action) {
        double[] prices = new double[SYMBOLS.size()];
        trades.stream()
                .collect(Collectors.groupingBy(Trade::second, TreeMap::new, Collectors.toList()))
                .forEach((second, peers) -> {
                    peers.forEach(trade -> prices[SYMBOLS.indexOf(trade.symbol)] = trade.price);
                    action.accept(formatTime(second + 1), prices);
                });
    }

    private static double sumProducts(double[] prices, double[] shares) {
        return IntStream.range(0, prices.length)
                .mapToDouble(index -> prices[index] * shares[index])
                .sum();
    }

    private static void writeCalls(Random random) throws IOException {
        var text = new StringBuilder("id,price,spot,strike,rate,expiry,quote_time\n");
        for (int id = 0; id < CALL_COUNT; id++) {
            int dayCount = random.nextInt(60, 700);
            double strike = random.nextInt(85, 116);
            double discounted = strike * Math.exp(-0.05 * dayCount / 365);
            double deviation = computeVolatility(id) * Math.sqrt(dayCount / 365.0);
            double upper = Math.log(100 / discounted) / deviation + deviation / 2;
            double price = 100 * integrateNormal(upper) - discounted * integrateNormal(upper - deviation);
            text.append("%d,%s,100,%s,0.05,%s,%s\n"
                    .formatted(id, price, strike, START.toLocalDate().plusDays(dayCount), formatTime(id)));
        }
        Files.writeString(directory.resolve("calls"), text);
    }

    private static double computeVolatility(int callId) {
        return 0.15 + 0.01 * callId;
    }

    private static double integrateNormal(double limit) {
        int stepCount = 20_000;
        double sum = IntStream.range(0, stepCount)
                .mapToDouble(step -> Math.exp(-Math.pow(limit * (step + 0.5) / stepCount, 2) / 2))
                .sum();
        return 0.5 + sum * limit / stepCount / Math.sqrt(2 * Math.PI);
    }

    private static List<Trade> listTrades(String symbol, int startMinute, int endMinute) {
        return trades.stream()
                .filter(trade -> trade.second >= 60 * startMinute
                        && trade.second < 60 * endMinute
                        && trade.symbol.equals(symbol))
                .toList();
    }

    private static double findMidpoint(Trade trade) {
        return quotes.stream()
                .filter(quote -> quote.symbol.equals(trade.symbol)
                        && quote.second < trade.second
                        && quote.second >= trade.second - 30)
                .mapToDouble(quote -> (quote.bid + quote.ask) / 2)
                .reduce(Double.NaN, (_, later) -> later);
    }

    private static double findClose(String symbol, int minute) {
        List<Trade> recent = listTrades(symbol, minute - FILLED_MINUTES, minute + 1);
        return recent.isEmpty() ? Double.NaN : recent.getLast().price;
    }

    /** Returns the minutes in which all of {@code symbols} have a bar. */
    private static List<Integer> listMinutes(List<String> symbols) {
        return IntStream.range(0, 60 + FILLED_MINUTES)
                .filter(minute -> symbols.stream().noneMatch(symbol -> Double.isNaN(findClose(symbol, minute))))
                .boxed()
                .toList();
    }

    private static double computeLevel(int minute) {
        return IntStream.range(0, SHARES.length)
                .mapToDouble(index -> SHARES[index] * findClose(SYMBOLS.get(index), minute))
                .sum();
    }

    private static double sumQuantities(List<Trade> window) {
        return window.stream().mapToInt(Trade::quantity).sum();
    }

    private static double averageByQuantity(List<Trade> window, ToDoubleFunction<Trade> value) {
        return window.stream()
                        .mapToDouble(trade -> value.applyAsDouble(trade) * trade.quantity)
                        .sum()
                / sumQuantities(window);
    }

    private static double updateAverage(double average, double value, double alpha) {
        return Double.isNaN(average) ? value : average + alpha * (value - average);
    }

    private static String formatTime(int second) {
        return START.plusSeconds(second).format(DateTimeFormatter.ofPattern("uuuu-MM-dd HH:mm:ss"));
    }

    private static String formatKey(String symbol, int minute) {
        return symbol + "," + formatTime(60 * minute);
    }

    private void expectRow(String key, double... values) {
        expectedRows.put(key, values);
    }

    /** {@code keyPrefix} has a comma after each key. A group without {@code values} is absent. */
    private void expectChange(String keyPrefix, String time, double... values) {
        double[] previous = Objects.requireNonNullElse(lastValuesByKey.put(keyPrefix, values), new double[0]);
        if (!Arrays.equals(previous, values)) {
            String fields = values.length == 0
                    ? ",".repeat(previous.length)
                    : Arrays.stream(values)
                            .mapToObj(value -> BigDecimal.valueOf(value)
                                            .stripTrailingZeros()
                                            .toPlainString() + ",")
                            .collect(Collectors.joining());
            expectedChanges.add(keyPrefix + fields + time + (values.length == 0 ? ",t" : ",f"));
        }
    }

    private void assertChanges(String query) throws IOException {
        // The second replacement removes the trailing zeros of fractions.
        assertThat(Files.readAllLines(directory.resolve(query)).stream()
                        .skip(1)
                        .map(line -> line.replace("\"", "").replaceAll("(\\.\\d*[1-9])0+(?=,)|\\.0+(?=,)", "$1"))
                        .sorted())
                .isNotEmpty()
                .containsExactlyElementsOf(expectedChanges.stream().sorted().toList());
    }

    private void expectFiveMinuteWindows(Predicate<Trade> filter, ToDoubleFunction<List<Trade>> aggregate) {
        trades.stream()
                .filter(filter)
                .collect(Collectors.groupingBy(trade -> formatKey(trade.symbol, trade.second / 300 * 5)))
                .forEach((key, window) -> expectRow(key, aggregate.applyAsDouble(window)));
    }

    private void assertRows(String query) throws IOException {
        int keyLength = expectedRows.keySet().iterator().next().split(",", -1).length;
        List<String> lines = Files.readAllLines(directory.resolve(query));
        for (String line : lines.subList(1, lines.size())) {
            String[] fields = line.replace("\"", "").split(",", -1);
            double[] expected = expectedRows.remove(String.join(",", Arrays.copyOf(fields, keyLength)));
            assertThat(expected).as("expected values of " + line).isNotNull();
            double[] actual = Arrays.stream(fields, fields.length - expected.length, fields.length)
                    .mapToDouble(field -> field.isEmpty() ? Double.NaN : Double.parseDouble(field))
                    .toArray();
            assertThat(actual).as(line).containsExactly(expected, within(1e-6));
        }
        assertThat(expectedRows.keySet()).as("missing rows").isEmpty();
    }
}
