package io.bullpen.session;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.bullpen.data.SqlState;
import io.bullpen.fixtures.SampleJar;
import io.bullpen.lifecycle.transaction.SessionUser;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class JavaFunctionStatementsTest extends SessionFixture {
    private Path jar;

    @BeforeEach
    void writeJar(@TempDir Path directory) throws IOException {
        jar = Files.write(directory.resolve("sample.jar"), SampleJar.createJar(1));
    }

    @Test
    void convertsEveryType() throws Exception {
        execute(formatFunction(
                "show_all(a BOOLEAN, b INT, c BIGINT, d DECIMAL(5, 2), e VARCHAR, f TIMESTAMP(3), g DATE) RETURNS VARCHAR",
                "formatValues"));
        execute(formatFunction("to_price(x VARCHAR) RETURNS DECIMAL(5, 2)", "parseDecimal"));
        execute(formatFunction("to_time(x VARCHAR) RETURNS TIMESTAMP(3)", "parseTime"));

        assertThat(queryRows(
                        "SELECT show_all(TRUE, 1, 2, 3.5, 'é', TIMESTAMP '2027-01-08 10:00:00.5', DATE '1969-12-31')"))
                .containsExactly("true 1 2 3.50 é 2027-01-08T10:00:00.500Z 1969-12-31");
        assertThat(
                        queryRows(
                                "SELECT to_price('1.005'), to_price('1e-999999999'), to_price(NULL), to_time('2027-01-08T10:00:00.1239Z')"))
                .containsExactly("1.01|0.00|NULL|2027-01-08 10:00:00.123");
        assertThatThrownBy(() -> queryRows("SELECT to_price('999.995')")).hasMessageContaining("overflow");
        assertThatThrownBy(() -> queryRows("SELECT to_price('ten')")).hasMessageContaining("invalid function argument");
    }

    @Test
    void namesWhatIsWrongWithADefinitionOrACall() throws Exception {
        execute(CREATE_TRADES);
        execute(formatFunction("fall(x DOUBLE, w DOUBLE) RETURNS DOUBLE", "updateDrawdown") + " WITH STATE 3");
        String root = formatFunction("root(x DOUBLE) RETURNS DOUBLE", "computeRoot");

        assertThatThrownBy(() -> execute(root.replace("x DOUBLE", "x INT")))
                .hasMessageContaining("public static double computeRoot(int)");
        assertThatThrownBy(() -> execute(root.replace(SampleJar.CLASS_NAME + ".computeRoot", "java.lang.Math.sqrt")))
                .hasMessageContaining("has no class");
        assertFails(root.replace("sample.jar", "other.jar"), SqlState.INVALID_PARAMETER_VALUE, "cannot read JAR");
        assertThatThrownBy(() -> execute(root + " WITH STATE 0")).hasMessageContaining("1 to 1000 doubles");
        assertFails(
                "CREATE QUERY q AS SELECT fall(CHAR_LENGTH(symbol), 1) AS f FROM trades",
                SqlState.FEATURE_NOT_SUPPORTED,
                "add OVER");
        assertFails(
                "CREATE QUERY q AS SELECT fall(CHAR_LENGTH(symbol), 1) OVER (ORDER BY ts ROWS 5 PRECEDING) AS f FROM trades",
                SqlState.FEATURE_NOT_SUPPORTED,
                "remove the frame");
        assertThatThrownBy(() -> new SessionUser("bullpen2", true, Set.of())
                        .createJarCheck(control.getCatalog(), log)
                        .accept(jar.toString()))
                .hasMessageContaining("bullpen2");
    }

    @Test
    void keepsAJarWhileAFunctionOrAVersionOfAQueryNeedsIt() throws Exception {
        execute(CREATE_TRADES);
        String root = formatFunction("root(x DOUBLE) RETURNS DOUBLE", "computeRoot");
        execute(root);
        Files.write(jar, SampleJar.createJar(2));
        execute(root);
        assertThat(control.getCatalog().jars()).hasSize(1);
        execute(formatFunction("fall(x DOUBLE, w DOUBLE) RETURNS DOUBLE", "updateDrawdown") + " WITH STATE 3");
        execute("CREATE QUERY q WITH ('start' = 'earliest') AS SELECT root(CHAR_LENGTH(symbol)) AS r FROM trades");
        Files.write(jar, SampleJar.createJar(3));
        assertFails(root, SqlState.DEPENDENT_OBJECTS_STILL_EXIST, "depends on \"root\"");

        var reader = control.getCatalog().queries().values().iterator().next();
        control.recordChanges(_ -> List.of(reader.retire())).join();
        execute("DROP FUNCTION root");
        execute("DROP FUNCTION fall");

        assertThat(control.getCatalog().jars()).hasSize(1);
    }

    private String formatFunction(String signature, String method) {
        return "CREATE OR REPLACE FUNCTION %s LANGUAGE JAVA AS '%s.%s' USING JAR '%s'"
                .formatted(signature, SampleJar.CLASS_NAME, method, jar);
    }
}
