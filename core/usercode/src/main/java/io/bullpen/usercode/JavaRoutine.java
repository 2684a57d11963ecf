package io.bullpen.usercode;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.bullpen.data.SqlType;
import io.bullpen.data.Stored;
import java.util.HexFormat;
import java.util.List;

/**
 * A static method of a JAR, with the SQL types that it is called with.
 *
 * @param name the function's name in SQL, for messages
 * @param jarHash the SHA-256 of the JAR, in hexadecimal
 * @param method the binary name of the class, a dot, and the name of the method
 * @param stateLength for an ordered aggregate, the length of the {@code double[]} that precedes the parameters; otherwise 0
 */
public record JavaRoutine(
        @Stored("name") String name,
        @Stored("jarHash") String jarHash,
        @Stored("method") String method,
        @Stored("parameterTypes") List<SqlType> parameterTypes,
        @Stored("resultType") SqlType resultType,
        @Stored("stateLength") int stateLength) {
    private static final int ID_DIGIT_COUNT = 13;

    /** Returns the number by which plans name this routine. It has 52 bits, so a {@code double} holds it exactly. */
    public long computeId() {
        String text = "%s %s %s %s %s %d".formatted(name, jarHash, method, parameterTypes, resultType, stateLength);
        return HexFormat.fromHexDigitsToLong(JavaCode.computeHash(text.getBytes(UTF_8)), 0, ID_DIGIT_COUNT);
    }

    public boolean isAggregate() {
        return stateLength > 0;
    }
}
