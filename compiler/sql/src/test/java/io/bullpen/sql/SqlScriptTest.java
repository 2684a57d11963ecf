package io.bullpen.sql;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class SqlScriptTest {
    @Test
    void splitsOnlyAtSemicolonsOutsideQuotesAndComments() {
        String script = "\uFEFF-- a; b\nSELECT 'x;''y', \"a;b\" /* ; */, `c;`;;\n SHOW TABLES -- end";

        assertThat(SqlScript.splitStatements(script))
                .containsExactly(
                        new SqlText("SELECT 'x;''y', \"a;b\" /* ; */, `c;`", script.indexOf("SELECT")),
                        new SqlText("SHOW TABLES", script.indexOf("SHOW")));
    }

    @Test
    void requiresSemicolonToCompleteStatement() {
        assertThat(List.of("", "-- a", "SHOW TABLES; -- a")).allMatch(SqlScript::isComplete);
        assertThat(List.of("SHOW TABLES", "SELECT ';", "SELECT 1 -- ;", "; /* ;"))
                .noneMatch(SqlScript::isComplete);
    }
}
