package io.bullpen.sql;

import io.bullpen.data.Column;
import io.bullpen.data.QueryException;
import io.bullpen.data.SqlState;
import io.bullpen.data.SqlType;
import io.bullpen.sql.lexer.Token;
import io.bullpen.sql.lexer.TokenCursor;
import io.bullpen.usercode.JavaCode;
import io.bullpen.usercode.JavaRoutine;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;

/** The clause {@code AS 'method' USING JAR 'path' [WITH STATE n]} of a Java function. {@code stateLength} is 0 for a scalar one. */
public record JavaBody(String method, String jarPath, int stateLength) {
    private static final int MAX_JAR_BYTES = 12 << 20;
    private static final int MAX_STATE_LENGTH = 1000;
    private static final int MAX_PARAMETER_COUNT = 100;

    static JavaBody readClause(TokenCursor cursor, List<Column> parameters, SqlType resultType) {
        cursor.expectTokens("as");
        Token method = cursor.readToken(Token.Kind.STRING, "a method such as 'com.example.Pricing.computeDelta'");
        if (parameters.size() > MAX_PARAMETER_COUNT) {
            throw ColumnParser.createError(
                    method, "a Java function has at most %d parameters".formatted(MAX_PARAMETER_COUNT));
        }
        cursor.expectTokens("using", "jar");
        String jarPath =
                cursor.readToken(Token.Kind.STRING, "the path of a JAR").value();
        if (!cursor.tryConsume("with", "state")) {
            return new JavaBody(method.value(), jarPath, 0);
        }
        Token length = cursor.readToken(Token.Kind.NUMBER, "the number of doubles in the state");
        Integer stateLength = StreamDefinition.tryParseCount(length.value());
        if (stateLength == null
                || stateLength > MAX_STATE_LENGTH
                || parameters.isEmpty()
                || parameters.size() > 2
                || !resultType.equals(SqlType.DOUBLE)
                || parameters.stream().anyMatch(parameter -> !parameter.type().equals(SqlType.DOUBLE))) {
            throw ColumnParser.createError(
                    length,
                    "an aggregate has a state of 1 to %d doubles, takes one or two DOUBLE values, and returns a DOUBLE"
                            .formatted(MAX_STATE_LENGTH));
        }
        return new JavaBody(method.value(), jarPath, stateLength);
    }

    /** Reads the JAR, unless {@code pathCheck} throws, and checks that it has the method. */
    public JavaRoutine loadRoutine(
            String name, List<Column> parameters, SqlType resultType, Consumer<String> pathCheck) {
        pathCheck.accept(jarPath);
        List<SqlType> types = parameters.stream().map(Column::type).toList();
        var routine = new JavaRoutine(name, JavaCode.addJar(readJar()), method, types, resultType, stateLength);
        var _ = JavaCode.resolveMethod(JavaCode.addRoutine(routine));
        return routine;
    }

    public String formatClause() {
        return "LANGUAGE JAVA AS %s USING JAR %s%s"
                .formatted(
                        SqlScript.quoteString(method),
                        SqlScript.quoteString(jarPath),
                        stateLength == 0 ? "" : " WITH STATE " + stateLength);
    }

    private byte[] readJar() {
        String problem =
                "give the absolute path of a file of at most %d MiB on the coordinator".formatted(MAX_JAR_BYTES >> 20);
        try {
            Path file = Path.of(jarPath);
            if (file.isAbsolute() && Files.isRegularFile(file) && Files.size(file) <= MAX_JAR_BYTES) {
                return Files.readAllBytes(file);
            }
        } catch (IOException | InvalidPathException failure) {
            problem = failure.toString();
        }
        throw new QueryException(
                SqlState.INVALID_PARAMETER_VALUE, "cannot read JAR \"%s\"; %s".formatted(jarPath, problem));
    }
}
