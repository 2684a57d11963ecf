package io.bullpen.benchmark.graph;

import io.bullpen.benchmark.Workload;
import io.bullpen.plan.logical.LogicalPlan;
import io.bullpen.plan.physical.PhysicalPlan;
import io.bullpen.plan.physical.PlanChoices;
import io.bullpen.plan.physical.StandingQuery;
import io.bullpen.plan.table.ReferenceRows;
import io.bullpen.plan.table.ReferenceTable;
import io.bullpen.plan.table.ReferenceWriter;
import io.bullpen.plan.table.StreamTable;
import io.bullpen.plan.table.Table;
import io.bullpen.planner.Partitioning;
import io.bullpen.planner.Planner;
import io.bullpen.planner.PlanningContext;
import io.bullpen.planner.cost.StreamStatistics;
import io.bullpen.sql.SqlScript;
import io.bullpen.sql.Statement;
import io.bullpen.sql.StatementParser;
import io.bullpen.sql.ValueText;
import io.bullpen.sql.binder.QueryTranslator;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVParser;

/**
 * The queries and reference rows of a workload, as the catalog would record them.
 *
 * @param revisableIds the queries that force no strategy
 */
record PlannedWorkload(
        List<StreamTable> streams,
        List<StandingQuery> queries,
        Set<Integer> revisableIds,
        Map<String, ReferenceRows> referenceRows) {
    /** Returns the tables of {@code workload}, without queries. */
    static PlannedWorkload loadTables(Workload workload) throws IOException {

        Map<String, ReferenceRows> referenceRows = new TreeMap<>();
        for (Table table : translateTables(workload)) {
            if (table instanceof ReferenceTable reference) {
                referenceRows.put(
                        table.name(),
                        readRows(
                                reference,
                                Objects.requireNonNull(workload.referenceFiles().get(table.name()))));
            }
        }
        return new PlannedWorkload(workload.streams(), List.of(), Set.of(), referenceRows);
    }

    /** Plans the queries of {@code workload}. {@code startNanosById} returns the start of the query at an index. */
    PlannedWorkload planQueries(
            Workload workload,
            GraphBenchmark.Settings settings,
            Function<StreamTable, StreamStatistics> statisticsByStream,
            IntToLongFunction startNanosById) {
        List<Table> tables = translateTables(workload);
        List<StandingQuery> planned = new ArrayList<>();
        Set<Integer> unforcedIds = new HashSet<>();
        for (String text : workload.queryStatements()) {
            Statement.CreateQuery create = parseStatement(text, Statement.CreateQuery.class);
            LogicalPlan plan = QueryTranslator.translateQuery(create.query(), tables);
            StreamStatistics statistics = statisticsByStream.apply(plan.findStream());
            Partitioning partitioning = Planner.choosePartitioning(
                    plan,
                    create.options().strategy(),
                    new PlanningContext(plan.findStream(), planned, PlanChoices.NONE, statistics));
            int id = planned.size();
            planned.add(new StandingQuery(
                            id,
                            create.name(),
                            plan,
                            startNanosById.applyAsLong(id),
                            partitioning.strategy(),
                            settings.format(),
                            Planner.choosePartitionCount(plan, statistics))
                    .withPlacement(partitioning.placement())
                    .withCohort(id % settings.cohortCount()));
            if (create.options().strategy() == null) {
                unforcedIds.add(id);
            }
        }
        return new PlannedWorkload(streams, planned, unforcedIds, referenceRows);
    }

    PhysicalPlan buildPlan(long timeNanos, PlanChoices choices) {
        return Planner.buildPlan(
                streams,
                queries.stream()
                        .filter(query -> query.startNanos() <= timeNanos)
                        .toList(),
                choices);
    }

    boolean hasQueryStartingAt(long timeNanos) {
        return queries.stream().anyMatch(query -> query.startNanos() == timeNanos);
    }

    private static List<Table> translateTables(Workload workload) {
        return workload.tableStatements().stream()
                .map(text -> QueryTranslator.translateTable(parseStatement(text, Statement.CreateTable.class)))
                .toList();
    }

    private static <T extends Statement> T parseStatement(String text, Class<T> type) {
        return type.cast(
                StatementParser.parseStatement(SqlScript.splitStatements(text).getFirst()));
    }

    private static ReferenceRows readRows(ReferenceTable table, Path csvFile) throws IOException {
        ReferenceWriter rows = new ReferenceWriter(table);
        try (CSVParser parser = CSVParser.parse(csvFile, StandardCharsets.UTF_8, CSVFormat.DEFAULT)) {
            parser.stream()
                    .skip(1)
                    .forEach(record -> rows.upsertRow(IntStream.range(
                                    0, table.columns().size())
                            .mapToObj(i -> ValueText.parseValue(
                                    record.get(i), table.columns().get(i).type()))
                            .toList()));
        }
        return rows.finishVersion();
    }
}
