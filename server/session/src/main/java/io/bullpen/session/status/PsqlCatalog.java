package io.bullpen.session.status;

import io.bullpen.catalog.Catalog;
import io.bullpen.data.Column;
import io.bullpen.data.QueryException;
import io.bullpen.data.SqlState;
import io.bullpen.plan.table.StreamTable;
import io.bullpen.session.lookup.CatalogLookup;
import io.bullpen.session.value.ResultTable;
import io.bullpen.session.value.ResultTableBuilder;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Answers the {@code pg_catalog} queries behind psql's {@code \d} commands, which it recognizes by their select lists.
 * Tables appear as tables, and queries as views. psql passes an OID back verbatim, so here it is a kind and a name.
 */
public final class PsqlCatalog {
    private static final Pattern CATALOG_QUERY =
            Pattern.compile("\\bFROM pg_catalog\\.pg_|^SELECT pg_catalog\\.pg_get_viewdef");
    private static final Pattern OID = Pattern.compile("'([rv]:[\\w-]+)'");
    private static final Pattern KIND_FILTER = Pattern.compile("c\\.relkind IN \\(([^)]*)\\)");
    private static final Pattern NAME_FILTER =
            Pattern.compile("c\\.relname OPERATOR\\(pg_catalog\\.~\\) E?'\\^\\((.*)\\)\\$'");
    /** The time to match a pattern grows exponentially with this count. */
    private static final int MAX_WILDCARDS = 3;

    private record Relation(
            String kind,
            String name,
            String type,
            List<Column> columns,
            @Nullable String owner,
            @Nullable String sql) {
        String getOid() {
            return kind + ":" + name;
        }
    }

    private PsqlCatalog() {}

    /** Returns nothing if {@code sql} does not read {@code pg_catalog}. */
    public static Optional<ResultTable> answerQuery(Catalog catalog, String sql) {
        if (!CATALOG_QUERY.matcher(sql).find()) {
            return Optional.empty();
        }
        if (sql.startsWith("SELECT n.nspname as \"Schema\",\n  c.relname")) {
            return Optional.of(new ResultTableBuilder<>(selectRelations(catalog, sql))
                    .addText("Schema", _ -> "public")
                    .addText("Name", Relation::name)
                    .addText("Type", Relation::type)
                    .addText("Owner", Relation::owner)
                    .build());
        }
        if (sql.startsWith("SELECT c.oid,\n  n.nspname")) {
            return Optional.of(new ResultTableBuilder<>(selectRelations(catalog, sql))
                    .addText("oid", Relation::getOid)
                    .addText("nspname", _ -> "public")
                    .addText("relname", Relation::name)
                    .build());
        }
        String oid = findGroup(OID, sql)
                .orElseThrow(() -> new QueryException(
                        SqlState.FEATURE_NOT_SUPPORTED,
                        "pg_catalog serves only psql's \\d, \\dt and \\dv; use SHOW TABLES, SHOW QUERIES or DESCRIBE"));
        return Optional.of(describeRelation(
                listRelations(catalog)
                        .filter(relation -> relation.getOid().equals(oid))
                        .toList(),
                sql));
    }

    /** psql reads these columns by index. {@code matches} is empty if the relation has just been dropped. */
    private static ResultTable describeRelation(List<Relation> matches, String sql) {
        ResultTableBuilder<Relation> result = new ResultTableBuilder<>(matches);
        if (sql.startsWith("SELECT c.relchecks")) {
            result.addInteger("relchecks", _ -> 0).addText("relkind", Relation::kind);
            Stream.of(
                            "relhasindex",
                            "relhasrules",
                            "relhastriggers",
                            "relrowsecurity",
                            "relforcerowsecurity",
                            "relhasoids",
                            "relispartition")
                    .forEach(name -> result.addBoolean(name, _ -> false));
            return result.addText("reloptions", _ -> "")
                    .addInteger("reltablespace", _ -> 0)
                    .addText("reloftype", _ -> "")
                    .addText("relpersistence", _ -> "p")
                    .addText("relreplident", _ -> "d")
                    .addText("amname", _ -> null)
                    .build();
        }
        if (sql.startsWith("SELECT a.attname")) {
            return describeColumns(matches.stream()
                    .flatMap(relation -> relation.columns().stream())
                    .toList());
        }
        if (sql.startsWith("SELECT pg_catalog.pg_get_viewdef")) {
            return result.addText("pg_get_viewdef", Relation::sql).build();
        }
        // The other queries list policies, statistics objects, publications and inheritance, none of which exist.
        return ResultTable.ofLines("name", List.of());
    }

    private static ResultTable describeColumns(List<Column> columns) {
        ResultTableBuilder<Column> result = new ResultTableBuilder<>(columns)
                .addText("attname", Column::name)
                .addText("format_type", column -> column.type().toString())
                .addText("default", _ -> null)
                .addBoolean("attnotnull", column -> !column.nullable());
        Stream.of("attcollation", "attidentity", "attgenerated").forEach(name -> result.addText(name, _ -> null));
        result.addText("attstorage", _ -> "p");
        Stream.of("attcompression", "attstattarget", "description").forEach(name -> result.addText(name, _ -> null));
        return result.build();
    }

    private static List<Relation> selectRelations(Catalog catalog, String sql) {
        String kinds = findGroup(KIND_FILTER, sql).orElse("rv");
        Pattern names = compileNamePattern(findGroup(NAME_FILTER, sql).orElse(".*"));
        return listRelations(catalog)
                .filter(relation -> kinds.contains(relation.kind())
                        && names.matcher(relation.name()).matches())
                .sorted(Comparator.comparing(Relation::name))
                .toList();
    }

    /** Accepts the regular expressions into which psql converts a name with the wildcards {@code *} and {@code ?}. */
    private static Pattern compileNamePattern(String expression) {
        String[] parts = expression.split("\\.\\*", -1);
        if (parts.length > MAX_WILDCARDS + 1 || !Arrays.stream(parts).allMatch(part -> part.matches("[\\w.-]*"))) {
            throw new QueryException(
                    SqlState.INVALID_PARAMETER_VALUE,
                    "name pattern \"%s\" is not supported; use a name with ? and at most %d *"
                            .formatted(expression, MAX_WILDCARDS));
        }
        return Pattern.compile(expression);
    }

    private static Stream<Relation> listRelations(Catalog catalog) {
        return Stream.concat(
                CatalogLookup.listTables(catalog).stream()
                        .map(table -> new Relation(
                                "r",
                                table.name(),
                                table instanceof StreamTable ? "stream" : "table",
                                table.columns(),
                                null,
                                null)),
                CatalogLookup.listCurrentQueries(catalog).stream()
                        .map(entry -> new Relation(
                                "v",
                                entry.query().name(),
                                "query",
                                entry.query().plan().columns(),
                                entry.owner(),
                                entry.sql())));
    }

    private static Optional<String> findGroup(Pattern pattern, String sql) {
        return pattern.matcher(sql).results().findFirst().map(match -> match.group(1));
    }
}
