package io.bullpen.session;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.bullpen.data.QueryException;
import io.bullpen.data.SqlState;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Statements of the forms with which Grafana, Metabase and DBeaver list objects and draw a panel. */
class BiToolsTest extends SessionFixture {
    private static final String ON_SEARCH_PATH = """
            quote_ident(table_schema) IN (
              SELECT CASE WHEN trim(parts[n]) = '"$user"' THEN user ELSE trim(parts[n]) END
              FROM generate_series(array_lower(string_to_array(current_setting('search_path'), ','), 1),
                                   array_upper(string_to_array(current_setting('search_path'), ','), 1)) AS n,
                   string_to_array(current_setting('search_path'), ',') parts)""";

    @BeforeEach
    void createObjects() throws InterruptedException {
        execute(CREATE_TRADES + "; CREATE TABLE \"Fees\" (\"order\" INT PRIMARY KEY)");
        execute("CREATE QUERY prices AS SELECT symbol, ts, 1 AS price FROM trades");
        for (int second : List.of(1, 2, 61)) {
            appendValue(
                    "bullpen.results.prices",
                    0,
                    "{\"symbol\":\"A\",\"ts\":\"%s\",\"price\":%d}"
                            .formatted(Instant.EPOCH.plusNanos(toNanos(second * 1000L)), second));
        }
    }

    @Test
    void answersGrafana() throws InterruptedException {
        execute("SET search_path = \"$user\", public");
        assertThat(queryRows("SELECT current_setting('server_version_num')::int/100 AS version"))
                .containsExactly("1500");
        assertThat(queryRows("""
                SELECT CASE WHEN %1$s THEN quote_ident(table_name) ELSE quote_ident(table_schema) || '.' || quote_ident(table_name) END AS "table"
                FROM information_schema.tables WHERE quote_ident(table_schema) NOT IN ('information_schema', 'pg_catalog')
                ORDER BY CASE WHEN %1$s THEN 0 ELSE 1 END, 1""".formatted(ON_SEARCH_PATH))).containsExactly("\"Fees\"", "prices", "trades");
        String listColumns = """
                SELECT quote_ident(column_name) AS "column", data_type AS "type" FROM information_schema.columns
                WHERE CASE WHEN array_length(parse_ident('%1$s'), 1) = 2
                  THEN quote_ident(table_schema) = (parse_ident('%1$s'))[1] AND quote_ident(table_name) = (parse_ident('%1$s'))[2]
                  ELSE quote_ident(table_name) = '%1$s' AND %2$s END""";
        assertThat(queryRows(listColumns.formatted("\"Fees\"", ON_SEARCH_PATH))).containsExactly("\"order\"|integer");
        assertThat(queryRows(listColumns.formatted("public.trades", ON_SEARCH_PATH), "column"))
                .containsExactlyInAnyOrder("symbol", "ts");
        assertThat(queryRows("""
                SELECT floor(extract(epoch from ts)/60)*60 AS "time", symbol AS metric, sum(price) FROM prices
                WHERE ts BETWEEN '2027-01-08T00:00:00.5Z' AND '2027-01-08T01:00:00Z' GROUP BY 1, 2 ORDER BY 1, 2""")).containsExactly("1799366400|A|3", "1799366460|A|61");
    }

    @Test
    void answersMetabase() throws InterruptedException {
        assertThat(queryRows("""
                WITH rights AS (
                  SELECT NULL AS role, o.name AS table, pg_catalog.has_any_column_privilege(current_user, '"' || replace(o.name, '"', '""') || '"', 'select') AS select,
                    pg_catalog.has_table_privilege(current_user, o.name, 'delete') AS delete
                  FROM (SELECT schemaname, tablename AS name FROM pg_catalog.pg_tables UNION SELECT schemaname, viewname FROM pg_catalog.pg_views
                        UNION SELECT schemaname, matviewname FROM pg_catalog.pg_matviews) o
                  WHERE o.schemaname !~ '^pg_' AND pg_catalog.has_schema_privilege(current_user, o.schemaname, 'usage'))
                SELECT r.* FROM rights r""")).containsExactlyInAnyOrder("NULL|Fees|t|f", "NULL|prices|t|f", "NULL|trades|t|f");
        assertThat(queryRows("""
                SELECT "c"."relname" AS "name", CASE "c"."relkind" WHEN 'r' THEN 'TABLE' WHEN 'v' THEN 'VIEW' ELSE NULL END AS "type", NULLIF("s"."n_live_tup", 0) AS "count"
                FROM "pg_catalog"."pg_class" AS "c" INNER JOIN "pg_catalog"."pg_namespace" AS "n" ON "c"."relnamespace" = "n"."oid"
                LEFT JOIN "pg_catalog"."pg_description" AS "d" ON ("c"."oid" = "d"."objoid") AND ("d"."classoid" = 'pg_class'::regclass)
                LEFT JOIN "pg_stat_user_tables" AS "s" ON ("n"."nspname" = "s"."schemaname") AND ("c"."relname" = "s"."relname")
                WHERE ("n"."nspname" !~ '^pg_') AND ("n"."nspname" IN ('public')) ORDER BY "type" ASC, "name" ASC""")).containsExactly("Fees|TABLE|NULL", "trades|TABLE|NULL", "prices|VIEW|NULL");
        assertThat(queryRows("""
                SELECT "c"."column_name" AS "name", CASE WHEN "c"."udt_schema" IN ('pg_catalog') THEN FORMAT('%s', "c"."udt_name") ELSE FORMAT('"%s"', "c"."udt_name") END AS "type",
                  "k"."column_name" IS NOT NULL AS "pk?",
                  COL_DESCRIPTION(CAST(CAST(FORMAT('%I.%I', CAST("c"."table_schema" AS TEXT), "c"."table_name") AS REGCLASS) AS OID), "c"."ordinal_position") AS "comment",
                  ("is_nullable" = 'NO') AND NOT (("column_default" IS NOT NULL) OR ("is_identity" <> 'NO')) AS "required", "is_generated" = 'ALWAYS' AS "generated"
                FROM "information_schema"."columns" AS "c"
                LEFT JOIN (SELECT "t"."table_name", "u"."column_name" FROM "information_schema"."table_constraints" AS "t"
                  INNER JOIN "information_schema"."key_column_usage" AS "u" ON "t"."constraint_name" = "u"."constraint_name") AS "k"
                  ON ("c"."table_name" = "k"."table_name") AND ("c"."column_name" = "k"."column_name")
                WHERE "c"."table_name" IN ('Fees')
                UNION ALL SELECT "a"."attname", FORMAT('%s', "m"."relname"), FALSE, COL_DESCRIPTION("m"."oid", "a"."attnum"), FALSE, FALSE
                FROM "pg_catalog"."pg_class" AS "m" INNER JOIN "pg_catalog"."pg_attribute" AS "a" ON "a"."attrelid" = "m"."oid" WHERE "m"."relkind" = 'm'
                ORDER BY "name" ASC""")).containsExactly("order|int4|t|NULL|t|f");
        assertThat(queryRows("""
                SELECT "a"."attname" FROM "pg_constraint" AS "c" INNER JOIN "pg_attribute" AS "a" ON "c"."conrelid" = "a"."attrelid"
                WHERE ("c"."contype" = 'f'::char) AND ("a"."attnum" = ANY(c.conkey)) AND ("a"."attnum" = ANY(c.confkey))""")).isEmpty();
        execute("SET SESSION TIMEZONE TO 'UTC'");
        assertThat(queryRows("SELECT TRUE AS \"_\" FROM \"public\".\"trades\" WHERE 1 <> 1 LIMIT 0"))
                .isEmpty();
        assertThat(queryRows("""
                -- a remark
                SELECT DATE_TRUNC('minute', "public"."prices"."ts") AS "ts", COUNT(*) AS "count" FROM "public"."prices"
                WHERE "public"."prices"."ts" >= CAST((NOW() + INTERVAL '-30 day') AS date) AND SUBSTRING("public"."prices"."symbol", 1, 1234) = 'A'
                GROUP BY DATE_TRUNC('minute', "public"."prices"."ts") ORDER BY DATE_TRUNC('minute', "public"."prices"."ts") ASC""")).containsExactly("2027-01-08 00:00:00|2", "2027-01-08 00:01:00|1");
        assertThat(queryRows("SELECT public.prices.* FROM prices ORDER BY public.prices.price DESC LIMIT 1", "price"))
                .containsExactly("61");
    }

    @Test
    void answersDbeaver() throws InterruptedException {
        assertThat(queryRows("SELECT current_schema(), session_user")).containsExactly("public|analyst");
        assertThat(queryRows("SELECT reset_val FROM pg_settings WHERE name = 'search_path'"))
                .containsExactly("public");
        assertThat(queryRows("SELECT db.oid, db.* FROM pg_catalog.pg_database db WHERE datname = 'bullpen'"))
                .hasSize(1);
        assertThat(queryRows("SELECT * FROM pg_catalog.pg_enum WHERE 1<>1 LIMIT 1"))
                .isEmpty();
        assertThat(queryRows("""
                SELECT n.oid, n.*, d.description FROM pg_catalog.pg_namespace n
                LEFT OUTER JOIN pg_catalog.pg_description d ON d.objoid = n.oid AND d.classoid = 'pg_namespace'::regclass ORDER BY nspname""", "nspname")).containsExactly("information_schema", "pg_catalog", "public");
        assertThat(queryRows("""
                SELECT c.oid, c.*, pg_catalog.pg_get_expr(c.relpartbound, c.oid) AS bound, pg_catalog.pg_get_partkeydef(c.oid) AS partition_key,
                  pg_catalog.pg_total_relation_size(c.oid) AS size
                FROM pg_catalog.pg_class c WHERE c.relnamespace = 2200 AND c.relkind NOT IN ('i', 'I', 'c')""", "relname", "partition_key"))
                .containsExactlyInAnyOrder("Fees|NULL", "prices|NULL", "trades|NULL");
        assertThat(queryRows("""
                SELECT c.relname, a.*, pg_catalog.pg_get_expr(e.adbin, e.adrelid, true) AS default_value, p.objid FROM pg_catalog.pg_attribute a
                INNER JOIN pg_catalog.pg_class c ON (a.attrelid = c.oid) LEFT OUTER JOIN pg_catalog.pg_attrdef e ON (a.attrelid = e.adrelid AND a.attnum = e.adnum)
                LEFT OUTER JOIN pg_depend p ON p.refobjid = a.attrelid AND p.deptype = 'i' AND p.classid = p.refclassid
                WHERE NOT a.attisdropped AND c.relname = 'prices' ORDER BY a.attnum""", "attname")).containsExactly("symbol", "ts", "price");
        assertThat(queryRows("""
                SELECT t.oid, t.*, c.relkind, format_type(nullif(t.typbasetype, 0), t.typtypmod) AS base FROM pg_catalog.pg_type t
                LEFT OUTER JOIN pg_class c ON c.oid = t.typrelid WHERE t.oid = 25""", "typname", "base")).containsExactly("text|NULL");
        assertThat(queryRows("SELECT p.* FROM public.prices AS p")).hasSize(3);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "WITH RECURSIVE t AS (SELECT 1) SELECT * FROM t, pg_class",
                "WITH t AS (SELECT * FROM pg_class)",
                "SELECT * FROM pg_class, csvread('file') AS t",
                "SELECT format('%d', relname) FROM pg_class"
            })
    void refusesOtherForms(String sql) {
        assertThatThrownBy(() -> queryRows(sql))
                .isInstanceOfSatisfying(
                        QueryException.class,
                        error -> assertThat(error.getState()).isNotEqualTo(SqlState.INTERNAL_ERROR));
    }
}
