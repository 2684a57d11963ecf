package io.bullpen.session;

import static org.assertj.core.api.Assertions.assertThat;

import io.bullpen.data.QueryException;
import io.bullpen.data.SqlState;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SettingStatementsTest extends SessionFixture {
    @ParameterizedTest
    @ValueSource(
            strings = {
                "SET TIME ZONE 'America/New_York'",
                "SET TIME ZONE -5",
                "SET timezone = 'Europe/London'",
                "SET DateStyle = German",
                "SET NAMES 'LATIN1'",
                "SET standard_conforming_strings = off",
                "SET search_path = staging",
                "SET extra_float_digits = -3",
                "SET statement_timeout = 'soon'",
                "SET statement_timeout = -1",
                "BEGIN ISOLATION LEVEL SERIALIZABLE",
                "SET SESSION CHARACTERISTICS AS TRANSACTION READ ONLY, ISOLATION LEVEL REPEATABLE READ"
            })
    void refusesUnsupportedValue(String sql) throws InterruptedException {
        var expectedSettings = queryRows("SHOW ALL");
        assertFails(sql, SqlState.FEATURE_NOT_SUPPORTED, "is not supported; use");
        assertThat(queryRows("SHOW ALL")).isEqualTo(expectedSettings);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"SET ROLE ann", "SET SESSION AUTHORIZATION ann", "SET parallelism.default = 4", "RESET work_mem"
            })
    void refusesUnknownSetting(String sql) {
        assertFails(sql, SqlState.UNDEFINED_OBJECT, "SHOW ALL");
    }

    @Test
    void refusesToRollBackAChangeWithAnUnknownOutcome() throws InterruptedException {
        execute("CREATE TABLE lots (lot INT PRIMARY KEY); BEGIN; SAVEPOINT a");
        assertFails("INSERT INTO missing VALUES (1)", SqlState.UNDEFINED_TABLE, "missing");
        execute("ROLLBACK TO a");
        control.afterUpdate = () -> {
            throw new QueryException(SqlState.STATEMENT_COMPLETION_UNKNOWN, "lost its leadership");
        };
        assertFails("INSERT INTO lots VALUES (1)", SqlState.STATEMENT_COMPLETION_UNKNOWN, "leadership");

        assertFails("ROLLBACK TO a", SqlState.FEATURE_NOT_SUPPORTED, "cannot undo");
        assertFails("ROLLBACK", SqlState.FEATURE_NOT_SUPPORTED, "cannot undo");
        assertThat(queryRows("SELECT * FROM lots")).containsExactly("1");
    }

    @Test
    void acceptsEveryValueThatItShows() throws InterruptedException {
        var expectedSettings = queryRows("SHOW ALL");
        for (String row : expectedSettings) {
            execute("SET " + row.replace("|", " = '") + "'");
        }
        execute("SET TIME ZONE 'Etc/UTC'; SET TIME ZONE LOCAL; SET DateStyle TO ISO");
        assertThat(queryRows("SHOW ALL")).isEqualTo(expectedSettings);
    }

    @Test
    void endsLocalValueWithItsBlock() throws InterruptedException {
        assertFails("SET LOCAL statement_timeout = 5", SqlState.NO_ACTIVE_SQL_TRANSACTION, "BEGIN");
        execute("SET statement_timeout = '1min'; BEGIN; SET LOCAL statement_timeout = '5s'");
        assertThat(queryRows("SHOW statement_timeout")).containsExactly("5s");
        execute("COMMIT");
        assertThat(queryRows("SHOW statement_timeout")).containsExactly("1min");
        execute("RESET ALL");
        assertThat(queryRows("SHOW statement_timeout")).containsExactly("0");
    }

    @Test
    void refusesChangesInReadOnlyBlock() throws InterruptedException {
        execute(CREATE_SYMBOLS + "; INSERT INTO symbols VALUES ('A', 'x', 1); BEGIN READ ONLY");
        assertFails("TRUNCATE symbols", SqlState.READ_ONLY_SQL_TRANSACTION, "read-only");
        assertThat(queryRows("SELECT symbol FROM symbols")).containsExactly("A");
        execute("ROLLBACK; TRUNCATE symbols");
        assertThat(queryRows("SELECT symbol FROM symbols")).isEmpty();
    }

    @Test
    void omitsNoticesBelowClientMinMessages() throws InterruptedException {
        execute("DROP TABLE IF EXISTS a; SET client_min_messages = warning; DROP TABLE IF EXISTS b");
        assertThat(notices).hasSize(1);
    }

    @Test
    void rollsBackToSavepointOnlyWithoutLaterChanges() throws InterruptedException {
        assertFails("SAVEPOINT a", SqlState.NO_ACTIVE_SQL_TRANSACTION, "run BEGIN first");
        execute("BEGIN; SAVEPOINT a; CREATE TABLE lots (lot INT PRIMARY KEY); SAVEPOINT b; SAVEPOINT c; ROLLBACK TO b");
        assertFails("RELEASE c", SqlState.INVALID_SAVEPOINT_SPECIFICATION, "does not exist");
        execute("RELEASE SAVEPOINT b; UNLISTEN *");
        assertFails("ROLLBACK TO SAVEPOINT a", SqlState.FEATURE_NOT_SUPPORTED, "changes since SAVEPOINT a");
        assertFails("COMMIT; BEGIN; RELEASE a", SqlState.INVALID_SAVEPOINT_SPECIFICATION, "does not exist");
    }
}
