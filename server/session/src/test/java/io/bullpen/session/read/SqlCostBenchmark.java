package io.bullpen.session.read;

import io.bullpen.data.Column;
import io.bullpen.data.Position;
import io.bullpen.data.SqlType;
import io.bullpen.data.Vector;
import io.bullpen.dataflow.graph.TaskGraph;
import io.bullpen.dataflow.source.RowChunk;
import io.bullpen.plan.logical.LogicalPlan;
import io.bullpen.plan.physical.StandingQuery;
import io.bullpen.plan.table.Definition;
import io.bullpen.plan.table.ReferenceRows;
import io.bullpen.plan.table.ReferenceTable;
import io.bullpen.plan.table.ReferenceVersion;
import io.bullpen.plan.table.ReferenceWriter;
import io.bullpen.plan.table.StreamTable;
import io.bullpen.plan.table.Table;
import io.bullpen.runtime.Step;
import io.bullpen.sql.SqlScript;
import io.bullpen.sql.SqlText;
import io.bullpen.sql.Statement;
import io.bullpen.sql.StatementParser;
import io.bullpen.sql.binder.QueryTranslator;
import io.bullpen.usercode.JavaCode;
import io.bullpen.usercode.JavaRoutine;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.lang.management.ManagementFactory;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;

/**
 * Prints the thread CPU time per input row of each SQL construct, through the planner and the operators of one task.
 * Run it in the repository's root. An argument selects the constructs whose names contain it.
 */
public final class SqlCostBenchmark {
    private static final int SMALL_BATCH_COUNT = 25;
    private static final int LARGE_BATCH_COUNT = 500;
    private static final int BATCH_ROWS = 4096;
    private static final int RUN_COUNT = 4;
    private static final int SYMBOL_COUNT = 100;
    private static final long ROW_INTERVAL_NANOS = 100_000;
    private static final List<String> AGGREGATES = List.of(
            "AVG(price)",
            "SUM(CAST(price AS DOUBLE))",
            "MAX(price)",
            "MIN(trade_id)",
            "FIRST_VALUE(price)",
            "STDDEV(price)",
            "CORR(price, quantity)",
            "ARG_MAX(trade_id, price)",
            "MEDIAN(price)",
            "COUNT(DISTINCT price)",
            "APPROX_COUNT_DISTINCT(trade_id)",
            "APPROX_PERCENTILE(trade_id, 0.9)",
            "SUM(quantity) FILTER (WHERE side = 'S0')");

    /** As a feed of 5,000 changes a second from a topic does. */
    private static final int CHANGES_PER_BATCH = 2_000;

    private static final ReferenceTable ITEMS = new ReferenceTable(
            "items",
            List.of(
                    new Column("item_id", SqlType.BIGINT, false),
                    new Column("group_id", SqlType.BIGINT, false),
                    new Column("level", SqlType.ofDecimal(18, 4), false)),
            List.of(0));
    private static final ReferenceTable CHANGING_ITEMS =
            new ReferenceTable("changing_items", ITEMS.columns(), List.of(0));

    private final List<Table> tables;
    private final Map<String, Definition> functions = defineFunctions();
    private final Trades trades;

    /** {@code template} is a query with a placeholder for each of {@code sizes}: a short one, and usually a long one. */
    private record Construct(String name, String template, List<String> sizes) {}

    /** The methods of the Java functions. */
    public static final class Methods {
        private Methods() {}

        public static double computeHalf(double value) {
            return value / 2;
        }

        public static double updatePeak(double[] state, double value, double floor) {
            state[0] = Math.max(state[0], Math.max(value, floor));
            return state[0];
        }
    }

    /** The versions of a table by their first times. */
    private record Versions(NavigableMap<Long, ReferenceVersion> byTime) implements ReferenceRows {
        @Override
        public ReferenceVersion getVersion(long timeNanos) {
            return byTime.floorEntry(timeNanos).getValue();
        }

        @Override
        public long findLastChangeNanos(long timeNanos) {
            return byTime.floorKey(timeNanos);
        }

        void changeRows(long timeNanos, SplittableRandom random) {
            ReferenceVersion last = byTime.lastEntry().getValue();
            ReferenceWriter writer = last.openWriter();
            random.longs(CHANGES_PER_BATCH, 0, last.getRowCount()).forEach(id -> writer.upsertRow(createItem(id)));
            byTime.put(timeNanos, writer.finishVersion());
        }
    }

    private SqlCostBenchmark() throws IOException {
        tables = Stream.concat(
                        SqlScript.splitStatements(Files.readString(Path.of("workloads/schema.sql"))).stream()
                                .map(text -> ((Statement.CreateTable) StatementParser.parseStatement(text)).table()),
                        Stream.of(ITEMS, CHANGING_ITEMS))
                .toList();
        trades = new Trades((StreamTable) tables.getFirst());
    }

    public static void main(String[] arguments) throws IOException {
        SqlCostBenchmark benchmark = new SqlCostBenchmark();
        System.out.println(
                "| construct | short, small | short, large | long, small | long, large |\n| --- | ---: | ---: | ---: | ---: |");
        listConstructs().stream()
                .filter(construct -> arguments.length == 0 || construct.name().contains(arguments[0]))
                .forEach(benchmark::printCosts);
    }

    private static List<Construct> listConstructs() {
        List<Construct> constructs = new ArrayList<>();
        Stream.of(
                        "price",
                        "price * quantity / 3",
                        "CASE WHEN quantity BETWEEN 5 AND 500 THEN price END",
                        "COALESCE(NULLIF(quantity, 7), 0)",
                        "CAST(price AS VARCHAR)",
                        "symbol LIKE '%%1_'",
                        "LOWER(CONCAT(symbol, venue))",
                        "ROUND(LN(price), 2)",
                        "ERF(price / 100)",
                        "(quantity >> 2) & 7",
                        "EXTRACT(MONTH FROM trade_time)",
                        "trade_time::DATE - DATE '1969-01-01'",
                        "trade_time::TIME BETWEEN '00:00:05' AND '00:02'",
                        "newton(newton(newton(newton(1, price), price), price), price)",
                        "java_half(price)")
                .forEach(item -> constructs.add(
                        new Construct(item.formatted(), "SELECT " + item + " FROM trades", List.of(""))));
        constructs.add(
                new Construct("LEFT JOIN", "SELECT sector FROM trades LEFT JOIN symbols USING (symbol)", List.of("")));
        constructs.add(new Construct(
                "IN", "SELECT quantity IN (%s) FROM trades", List.of(listEvenNumbers(10), listEvenNumbers(5000))));
        for (String table : List.of(ITEMS.name(), CHANGING_ITEMS.name())) {
            addTableSearches(table, constructs);
        }
        constructs.add(createOver("EMA", "EMA(price, 0.1)", "", ""));
        constructs.add(createOver("EMA with a variable alpha", "EMA(price, quantity / 1024E0)", "", ""));
        constructs.add(createOver("Java aggregate", "java_peak(price, 0)", "", ""));
        constructs.add(createOver(
                "ROWS that end earlier", "AVG(price)", "ROWS BETWEEN %1$s0 PRECEDING AND %1$s PRECEDING", "1", "1000"));
        String length = "INTERVAL '%1$s' SECOND ";
        constructs.add(createOver(
                "RANGE that ends earlier",
                "AVG(price)",
                "RANGE BETWEEN 2 * " + length + "PRECEDING AND " + length + "PRECEDING",
                "0.1",
                "5"));
        constructs.add(createOver(
                "RANGE that ends later",
                "AVG(price)",
                "RANGE BETWEEN CURRENT ROW AND " + length + "FOLLOWING",
                "0.1",
                "5"));
        constructs.add(createOver("UNBOUNDED: AVG(price)", "AVG(price)", "ROWS UNBOUNDED PRECEDING", ""));
        constructs.add(createOver("LAG", "LAG(price, %s)", "", "10", "10000"));
        AGGREGATES.forEach(
                call -> constructs.add(createOver("ROWS: " + call, call, "ROWS %s PRECEDING", "10", "10000")));
        AGGREGATES.forEach(call -> constructs.add(
                createOver("RANGE: " + call, call, "RANGE INTERVAL '%s' SECOND PRECEDING", "0.1", "100")));
        for (String function : List.of("TUMBLE", "HOP", "CUMULATE")) {
            AGGREGATES.forEach(call -> constructs.add(
                    new Construct(function + ": " + call, formatWindow(function, call), List.of("2", "100"))));
        }
        constructs.add(new Construct(
                "top-N of HOP",
                "SELECT * FROM (" + formatWindow("HOP", "SUM(quantity)")
                        + ") QUALIFY ROW_NUMBER() OVER (PARTITION BY window_start, window_end ORDER BY x DESC) <= 10",
                List.of("2", "100")));
        constructs.add(new Construct(
                "OVER on TUMBLE",
                "SELECT MAX(x) OVER (PARTITION BY symbol ORDER BY window_time ROWS %s PRECEDING) FROM ("
                        + formatWindow("TUMBLE", "SUM(quantity)").formatted("0.1") + ")",
                List.of("10", "1000")));
        String sums = formatWindow("TUMBLE", "SUM(quantity)");
        Map<String, String> templatesByName = new TreeMap<>(Map.of(
                "SUM within a window",
                "SELECT SUM(x) OVER (PARTITION BY window_end) FROM (" + sums + ")",
                "NTILE within a window",
                "SELECT NTILE(4) OVER (PARTITION BY window_end ORDER BY x) FROM (" + sums + ")",
                "PERCENT_RANK within a window",
                "SELECT PERCENT_RANK() OVER (PARTITION BY window_end ORDER BY x) FROM (" + sums + ")",
                "FULL JOIN of windows",
                "WITH s AS (" + sums + ") SELECT l.x, r.x FROM s l FULL JOIN s r USING (window_end, x)",
                "ROLLUP",
                sums.replaceFirst("GROUP BY symbol", "GROUP BY ROLLUP (symbol, venue)")));
        templatesByName.forEach((name, template) -> constructs.add(new Construct(name, template, List.of("2", "100"))));
        AGGREGATES.forEach(call -> constructs.add(createChanges("EMIT CHANGES: " + call, call, "trades", "")));
        constructs.add(new Construct(
                "EMIT CHANGES without keys",
                "SELECT SUM(quantity) FROM trades WHERE side = 'S0' EMIT CHANGES EVERY INTERVAL '1' SECOND",
                List.of("")));
        // Each row revises the one that is this many rows older, and a symbol has a hundredth of the selected rows.
        String latest = "LATEST((SELECT *, trade_id %% %s AS id FROM trades), DESCRIPTOR(id))";
        AGGREGATES.forEach(call -> constructs.add(createChanges("LATEST: " + call, call, latest, "10000", "1000000")));
        constructs.add(createChanges(
                "LATEST with a horizon",
                "SUM(quantity)",
                "LATEST(TABLE trades, DESCRIPTOR(trade_id), DESCRIPTOR(trade_time), INTERVAL '%s' SECOND)",
                "1",
                "100"));
        return constructs;
    }

    /** The size is the number of rows of {@code table}, and the number of matches does not depend on it. */
    private static void addTableSearches(String table, List<Construct> constructs) {
        // The product scatters the keys.
        String id = "trade_id * 7919 %% %1$s";
        Map<String, String> templatesByName = new TreeMap<>(Map.of(
                "primary key",
                "SELECT level FROM trades JOIN $table ON item_id = " + id,
                "10 matches",
                "SELECT level FROM trades JOIN $table ON group_id = " + id + " / 10",
                "range with 1 match",
                "SELECT item_id FROM trades JOIN $table ON level >= " + id + " AND level < " + id + " + 1",
                "EXISTS",
                "SELECT price FROM trades WHERE EXISTS (SELECT 1 FROM $table WHERE group_id = " + id + ")",
                "IN (SELECT)",
                "SELECT price FROM trades WHERE " + id + " IN (SELECT group_id FROM $table)",
                "10 matches after LATEST",
                "SELECT symbol, SUM(level) FROM LATEST((SELECT *, " + id + " / 10 AS id FROM trades), DESCRIPTOR(id))"
                        + " JOIN $table ON group_id = id GROUP BY symbol EMIT CHANGES EVERY INTERVAL '1' SECOND"));
        // After a change of the table, LATEST joins all of its rows again, which would take minutes with the larger
        // one.
        templatesByName.forEach((name, template) -> constructs.add(new Construct(
                table + ": " + name,
                template.replace("$table", table),
                List.of("10000", name.contains("LATEST") ? "100000" : "1000000"))));
    }

    private static Construct createChanges(String name, String call, String source, String... sizes) {
        return new Construct(
                name,
                "SELECT symbol, %s FROM %s GROUP BY symbol EMIT CHANGES EVERY INTERVAL '1' SECOND"
                        .formatted(call, source),
                List.of(sizes));
    }

    private static Construct createOver(String name, String call, String frame, String... sizes) {
        return new Construct(
                name,
                "SELECT %s OVER (PARTITION BY symbol ORDER BY trade_time %s) FROM trades".formatted(call, frame),
                List.of(sizes));
    }

    private static String formatWindow(String function, String call) {
        return """
                SELECT symbol, window_start, window_end, window_time, %s AS x
                FROM %s(TABLE trades, DESCRIPTOR(trade_time), %s INTERVAL '%%s' SECOND)
                GROUP BY symbol, window_start, window_end, window_time""".formatted(call, function, function.equals("TUMBLE") ? "" : "INTERVAL '1' SECOND,");
    }

    private static String listEvenNumbers(int count) {
        return IntStream.range(0, count)
                .mapToObj(index -> Integer.toString(2 * index))
                .collect(Collectors.joining(", "));
    }

    private static ReferenceRows createSymbols() {
        List<Column> columns = Stream.of("symbol", "sector", "industry")
                .map(name -> new Column(name, SqlType.VARCHAR, false))
                .toList();
        return ReferenceVersion.of(
                new ReferenceTable("symbols", columns, List.of(0)),
                IntStream.range(0, SYMBOL_COUNT)
                        .mapToObj(index -> List.of("S" + index, "Energy", "Oil"))
                        .toList());
    }

    private static List<Object> createItem(long id) {
        return List.of(id, id / 10, BigDecimal.valueOf(id * 10_000, 4));
    }

    private static Map<String, Definition> defineFunctions() throws IOException {
        String name = Methods.class.getName().replace('.', '/') + ".class";
        var bytes = new ByteArrayOutputStream();
        try (var jar = new ZipOutputStream(bytes);
                InputStream input = Objects.requireNonNull(Methods.class.getResourceAsStream("/" + name))) {
            jar.putNextEntry(new ZipEntry(name));
            input.transferTo(jar);
        }
        String jarHash = JavaCode.addJar(bytes.toByteArray());
        List<Column> parameters = List.of(new Column("x", SqlType.DOUBLE, true), new Column("y", SqlType.DOUBLE, true));
        return Stream.of(
                        new Definition.SqlFunction("newton", "", "(x + y / x) / 2", parameters, SqlType.DOUBLE, null),
                        defineJavaFunction("java_half", jarHash, "computeHalf", parameters.subList(0, 1), 0),
                        defineJavaFunction("java_peak", jarHash, "updatePeak", parameters, 1))
                .collect(Collectors.toMap(Definition::name, definition -> definition));
    }

    private static Definition defineJavaFunction(
            String name, String jarHash, String method, List<Column> parameters, int stateLength) {
        List<SqlType> types = parameters.stream().map(Column::type).toList();
        var routine = new JavaRoutine(
                name, jarHash, Methods.class.getName() + "." + method, types, SqlType.DOUBLE, stateLength);
        var _ = JavaCode.addRoutine(routine);
        return new Definition.SqlFunction(name, "", "", parameters, SqlType.DOUBLE, routine);
    }

    private void printCosts(Construct construct) {
        StringJoiner row = new StringJoiner(" | ", "| ", " |").add("`" + construct.name() + "`");
        for (String size : construct.sizes()) {
            LogicalPlan plan = QueryTranslator.translateQuery(
                    SqlText.of(construct.template().formatted(size)), tables, functions);
            int itemCount = construct.template().contains(ITEMS.name()) ? Integer.parseInt(size) : 0;
            // The large input runs first, and warms up the code for the small one.
            long largeNanos = measureRowNanos(plan, itemCount, LARGE_BATCH_COUNT);
            row.add(Long.toString(measureRowNanos(plan, itemCount, SMALL_BATCH_COUNT)))
                    .add(Long.toString(largeNanos));
        }
        System.out.println(row);
    }

    private long measureRowNanos(LogicalPlan plan, int itemCount, int batchCount) {
        long bestNanos = Long.MAX_VALUE;
        for (int run = 0; run < RUN_COUNT; run++) {
            var items = new Versions(new TreeMap<>(Map.of(
                    Long.MIN_VALUE,
                    ReferenceVersion.of(
                            ITEMS,
                            LongStream.range(0, itemCount)
                                    .mapToObj(SqlCostBenchmark::createItem)
                                    .toList()))));
            LocalDataflow dataflow = new LocalDataflow(
                    plan,
                    Long.MIN_VALUE,
                    Map.of("symbols", createSymbols(), ITEMS.name(), items, CHANGING_ITEMS.name(), items));
            boolean changesItems = plan.listReferenceTables().contains(CHANGING_ITEMS);
            var random = new SplittableRandom(1);
            long startNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
            for (int batch = 0; batch < batchCount; batch++) {
                Step step = trades.prepareBatch(batch);
                if (changesItems) {
                    items.changeRows(step.start().timeNanos(), random);
                }
                if (dataflow.runStep(step, List.of(trades)).stream()
                        .anyMatch(chunk -> chunk.output() == StandingQuery.ERROR_OUTPUT)) {
                    throw new IllegalStateException("an evaluation error removed rows of " + plan);
                }
            }
            bestNanos = Math.min(bestNanos, ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startNanos);
        }
        return bestNanos / batchCount / BATCH_ROWS;
    }

    /** One batch per step of uniformly random trades. The cost of drawing them is part of every result. */
    private static final class Trades implements TaskGraph.SourceRows {
        private final SplittableRandom random = new SplittableRandom(1);
        private final Vector[] columns;
        private int pendingRowCount;

        Trades(StreamTable table) {
            columns = new RowChunk(table).getColumns();
            for (Vector column : columns) {
                column.reset(BATCH_ROWS);
                IntStream.range(0, SYMBOL_COUNT)
                        .forEach(code -> column.getDictionary().intern("S" + code));
            }
        }

        Step prepareBatch(int batchIndex) {
            long firstId = (long) batchIndex * BATCH_ROWS;
            for (int row = 0; row < BATCH_ROWS; row++) {
                long id = firstId + row;
                columns[0].getWords()[row] = id;
                columns[1].getWords()[row] = random.nextInt(SYMBOL_COUNT);
                columns[2].getWords()[row] = 1_000_000L + random.nextInt(1 << 14);
                columns[3].getWords()[row] = random.nextInt(1 << 10);
                columns[4].getWords()[row] = random.nextInt(8);
                columns[5].getWords()[row] = random.nextInt(2);
                columns[6].getWords()[row] = id * ROW_INTERVAL_NANOS;
                columns[7].getWords()[row] = id;
            }
            pendingRowCount = BATCH_ROWS;
            return new Step(
                    Position.atTime(firstId * ROW_INTERVAL_NANOS),
                    Position.atTime((firstId + pendingRowCount) * ROW_INTERVAL_NANOS),
                    false);
        }

        @Override
        public int loadBatch() {
            int rowCount = pendingRowCount;
            pendingRowCount = 0;
            return rowCount;
        }

        @Override
        public Vector getColumn(int index) {
            return columns[index];
        }
    }
}
