package io.bullpen.dataflow.graph;

import io.bullpen.plan.table.ReferenceTable;
import io.bullpen.plan.table.StreamTable;
import io.bullpen.plan.table.Table;
import io.bullpen.sql.SqlScript;
import io.bullpen.sql.SqlText;
import io.bullpen.sql.Statement;
import io.bullpen.sql.StatementParser;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Random rows for the schema in {@code workloads/}. A few prices and quantities are large enough to overflow. */
final class TradeWorkloads {
    static final Path DIRECTORY = Path.of("../..", "workloads");
    static final int SYMBOL_COLUMN = 1;
    static final int VENUE_COLUMN = 4;
    static final int SIDE_COLUMN = 5;

    private static final long SECOND_NANOS = 1_000_000_000;
    private static final long START_NANOS = 1_800_000_050 * SECOND_NANOS;
    private static final List<String> VENUES = List.of("ARCX", "BATS", "EDGX", "FINR", "IEXG", "MEMX", "XNAS", "XNYS");
    private static final List<Long> QUANTITIES = List.of(0L, 1L, 7L, 100L, 100L, 300L, 1500L, 250_000L);

    private final Random random;
    private final long durationNanos;
    private final long tickNanos;
    private final List<String[]> symbols;

    TradeWorkloads(Random random) throws IOException {
        this.random = random;
        durationNanos = choose(List.of(3, 12, 75)) * SECOND_NANOS;
        // Coarse ticks give many rows with equal times, and rows on window boundaries.
        tickNanos = choose(List.of(1000L, SECOND_NANOS / 100, SECOND_NANOS / 4));
        symbols = Files.readAllLines(DIRECTORY.resolve("symbols.csv")).stream()
                .skip(1)
                .limit(choose(List.of(3, 40, 600)))
                .map(line -> line.split(",", -1))
                .toList();
    }

    GraphWorkload createWorkload(Path queryFile, int rowCount) throws IOException {
        List<Table> tables = parseStatements(DIRECTORY.resolve("schema.sql"), Statement.CreateTable.class)
                .map(Statement.CreateTable::table)
                .toList();
        Map<String, SqlText> queries = new LinkedHashMap<>();
        parseStatements(queryFile, Statement.CreateQuery.class)
                .forEach(query -> queries.put(query.name(), query.query()));
        List<List<Object>> rows =
                LongStream.range(0, rowCount).mapToObj(this::drawTrade).toList();
        return new GraphWorkload(
                List.of((StreamTable) tables.getFirst()),
                (ReferenceTable) tables.getLast(),
                queries,
                rows,
                this::drawSymbols);
    }

    private List<Object> drawTrade(long tradeId) {
        String symbol = symbols.get(random.nextInt(1 + random.nextInt(symbols.size())))[0];
        BigDecimal price = BigDecimal.valueOf(
                random.nextInt(500) == 0 ? random.nextLong() / 10 : random.nextLong(980_000, 1_020_000), 4);
        long quantity = random.nextInt(500) == 0 ? Long.MAX_VALUE - random.nextInt(1000) : choose(QUANTITIES);
        long timeNanos = START_NANOS + random.nextLong(durationNanos / tickNanos) * tickNanos;
        return Arrays.asList(
                tradeId, symbol, price, quantity, choose(VENUES), choose(Arrays.asList("B", "S", null)), timeNanos);
    }

    /** Omits some symbols, and moves some to another industry. */
    private List<List<Object>> drawSymbols() {
        List<List<Object>> rows = new ArrayList<>();
        for (String[] symbol : symbols) {
            String[] classification = random.nextInt(4) == 0 ? choose(symbols) : symbol;
            if (random.nextInt(10) != 0) {
                rows.add(List.of(symbol[0], classification[1], classification[2]));
            }
        }
        return rows;
    }

    private <T> T choose(List<T> options) {
        return options.get(random.nextInt(options.size()));
    }

    private static <T> Stream<T> parseStatements(Path file, Class<T> type) throws IOException {
        return SqlScript.splitStatements(Files.readString(file)).stream()
                .map(StatementParser::parseStatement)
                .map(type::cast);
    }
}
