package io.bullpen.planner;

import io.bullpen.plan.logical.LogicalPlan;
import io.bullpen.plan.physical.PhysicalPlan;
import io.bullpen.plan.physical.PlanChoices;
import io.bullpen.plan.physical.StandingQuery;
import io.bullpen.plan.table.DataFormat;
import io.bullpen.plan.table.StreamTable;
import io.bullpen.plan.table.Table;
import io.bullpen.planner.cost.StreamStatistics;
import io.bullpen.sql.SqlScript;
import io.bullpen.sql.SqlText;
import io.bullpen.sql.Statement;
import io.bullpen.sql.StatementParser;
import io.bullpen.sql.binder.QueryTranslator;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** The workloads' tables, and queries that are created one after another as in a session. */
public final class TestCatalog {
    private final List<Table> tables = new ArrayList<>();
    private final List<StandingQuery> queries = new ArrayList<>();

    /** Creates the tables, with {@code extraOptions} at the end of the stream's WITH clause. */
    public TestCatalog(String extraOptions) throws IOException {
        for (Statement statement : parseScript(readWorkload("schema").replace("'avro'", "'avro'" + extraOptions))) {
            tables.add(((Statement.CreateTable) statement).table());
        }
    }

    static String readWorkload(String name) throws IOException {
        return Files.readString(Path.of("../..", "workloads", name + ".sql"));
    }

    LogicalPlan translateQuery(String sql) {
        return QueryTranslator.translateQuery(SqlText.of(sql), tables);
    }

    /** Runs a script of CREATE TABLE and CREATE QUERY statements and returns all queries so far. */
    public List<StandingQuery> createQueries(String script, long startNanos) {
        for (Statement statement : parseScript(script)) {
            if (statement instanceof Statement.CreateTable table) {
                tables.add(table.table());
                continue;
            }
            Statement.CreateQuery create = (Statement.CreateQuery) statement;
            LogicalPlan plan = translateQuery(create.query().text());
            Partitioning partitioning = Planner.choosePartitioning(
                    plan,
                    create.options().strategy(),
                    new PlanningContext(plan.findStream(), queries, PlanChoices.NONE, StreamStatistics.ASSUMED));
            queries.add(new StandingQuery(
                            queries.size(),
                            create.name(),
                            plan,
                            startNanos,
                            partitioning.strategy(),
                            DataFormat.AVRO,
                            Planner.choosePartitionCount(plan))
                    .withPlacement(partitioning.placement()));
        }
        return List.copyOf(queries);
    }

    PhysicalPlan buildPlan(List<StandingQuery> selected) {
        return Planner.buildPlan((StreamTable) tables.getFirst(), selected);
    }

    private static List<Statement> parseScript(String script) {
        return SqlScript.splitStatements(script).stream()
                .map(StatementParser::parseStatement)
                .toList();
    }
}
