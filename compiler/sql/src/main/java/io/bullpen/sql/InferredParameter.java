package io.bullpen.sql;

import io.bullpen.data.SqlType;

/**
 * What a statement requires of a parameter.
 *
 * @param zoned true if the parameter is cast to a timestamp with a time zone
 * @param sample the text of a valid value, with which the statement can be described
 */
public record InferredParameter(SqlType type, boolean zoned, String sample) {
    /** A parameter whose context requires no other type. */
    public static final InferredParameter TEXT = of(SqlType.VARCHAR);

    /** A parameter that can be any number. */
    public static final InferredParameter NUMBER = of(SqlType.ofDecimal(SqlType.MAX_DECIMAL_PRECISION, 1));

    public static InferredParameter of(SqlType type) {
        String sample = switch (type.kind()) {
            case TIMESTAMP ->
                type.isDate() ? "2000-01-01" : type.isTime() ? "00:00:00.000001" : "2000-01-01 00:00:00.000001";
            case INTERVAL -> "1s";
            case DECIMAL -> "0.1";
            case BOOLEAN, INT, BIGINT, DOUBLE, VARCHAR -> "1";
        };
        return new InferredParameter(type, false, sample);
    }

    /** Describes a string that must have a certain form, such as the name of a time unit. */
    public static InferredParameter ofText(String sample) {
        return new InferredParameter(SqlType.VARCHAR, false, sample);
    }
}
