package io.bullpen.session;

import static org.assertj.core.api.Assertions.assertThat;

import io.bullpen.data.SqlState;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class SystemTablesTest extends SessionFixture {
    @BeforeEach
    void createTables() throws InterruptedException {
        execute(CREATE_TRADES);
        execute("CREATE TABLE fees (fee DECIMAL(9, 2), venue VARCHAR, tier INT, PRIMARY KEY (tier, venue))");
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', quoteCharacter = '`', textBlock = """
            SELECT table_name, table_type FROM information_schema.tables ORDER BY 1; fees|BASE TABLE trades|BASE TABLE
            SELECT data_type, numeric_precision, numeric_scale FROM information_schema.columns WHERE column_name = 'fee'; numeric|9|2
            SELECT column_name FROM information_schema.key_column_usage ORDER BY ordinal_position; tier venue
            SELECT pg_get_constraintdef(oid), conrelid::regclass, conkey FROM pg_constraint; PRIMARY KEY (tier, venue)|fees|{"3","2"}
            SELECT unnest(indkey), generate_subscripts(indkey, 1) FROM pg_index ORDER BY 2; 3|1 2|2
            SELECT attname FROM pg_attribute WHERE attrelid = 'public.trades'::regclass AND attname !~* '^S'; ts
            SELECT count(*) FROM pg_catalog.pg_policy; 0
            SELECT relname, amname FROM pg_class LEFT JOIN pg_am a ON a.oid = relam ORDER BY 1; fees|NULL trades|NULL
            SELECT tablename FROM pg_tables UNION ALL SELECT matviewname FROM pg_matviews ORDER BY 1 DESC LIMIT 1; trades
            SELECT current_user, current_database(), current_setting('timezone'); analyst|bullpen|UTC
            """)
    void answersQuery(String sql, String expectedRows) throws InterruptedException {
        assertThat(String.join(" ", queryRows(sql))).isEqualTo(expectedRows);
    }

    @Test
    void listsColumnsOfLargeCatalog() throws InterruptedException {
        for (int index = 0; index < 1_000; index++) {
            execute("CREATE TABLE t%d (a INT PRIMARY KEY, b INT, c INT, d INT, e INT, f INT)".formatted(index));
        }
        assertThat(queryRows("SELECT * FROM information_schema.columns ORDER BY table_name"))
                .hasSize(6_005);
    }

    @Test
    void keepsOidWhenOtherTableIsDropped() throws InterruptedException {
        String oid =
                queryRows("SELECT oid FROM pg_class WHERE relname = 'trades'").getFirst();
        execute("DROP TABLE fees");
        assertThat(queryRows("SELECT oid FROM pg_class")).containsExactly(oid);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT file_write('x', 'PATH') FROM pg_class",
                "SELECT \"FILE_WRITE\"('x', 'PATH') FROM pg_class",
                "SELECT public.csvwrite('PATH', 'SELECT 1') FROM pg_class",
                "SELECT file_read current_setting('application_name') FROM pg_class",
                "SELECT public.rand current_setting('application_name') FROM pg_class",
                "SELECT * FROM pg_class, csvread('PATH')",
                "SELECT relname::java_object FROM pg_class"
            })
    void refusesFilesAndJavaObjects(String sql, @TempDir Path directory) {
        assertFails(
                sql.replace("PATH", directory.resolve("file").toString()),
                SqlState.FEATURE_NOT_SUPPORTED,
                "is not supported here");
        assertThat(directory).isEmptyDirectory();
    }

    @Test
    void limitsMemory() {
        assertFails(
                "SELECT * FROM pg_type a, pg_type b, pg_type c, pg_type d, pg_type e, pg_type f, pg_type g",
                SqlState.PROGRAM_LIMIT_EXCEEDED,
                "join condition");
    }

    @Test
    void limitsAValueThatGrowsInEachSubquery() throws InterruptedException {
        String sql = "SELECT typname AS x FROM pg_type";
        for (int depth = 0; depth < 8; depth++) {
            sql = "SELECT max(x%s) AS x FROM (%s) t".formatted(" || x".repeat(9), sql);
        }

        assertFails(sql, SqlState.PROGRAM_LIMIT_EXCEEDED, "needs more than");
        assertThat(queryRows("SELECT count(*) FROM pg_class")).containsExactly("2");
    }

    @Test
    void namesMissingObjects() {
        assertFails("SELECT missing FROM pg_class", SqlState.UNDEFINED_COLUMN, "missing");
        assertFails("SELECT * FROM information_schema.settings", SqlState.UNDEFINED_TABLE, "settings");
    }
}
