package io.bullpen.pgwire;

import io.bullpen.session.value.WireType;
import io.bullpen.sql.InferredParameter;
import io.bullpen.sql.SqlScript;

/**
 * A parameter of a prepared statement.
 *
 * @param type the type that is described, and that a binary value has
 * @param textType the type as which a value in the text format is parsed
 * @param sample a literal with which the statement is described before its values are known
 */
record BoundParameter(WireType type, WireType textType, String sample) {
    /** The client's {@code declaredType} prevails, unless it is UNKNOWN. */
    static BoundParameter of(WireType declaredType, InferredParameter inferred, boolean usesTimestamptz) {
        String text = SqlScript.quoteString(inferred.sample());
        return switch (declaredType) {
            case UNKNOWN -> ofUndeclared(inferred, text, usesTimestamptz);
            case TEXT, VARCHAR, BPCHAR -> new BoundParameter(declaredType, declaredType, text);
            default -> ofType(declaredType);
        };
    }

    private static BoundParameter ofUndeclared(InferredParameter inferred, String sample, boolean usesTimestamptz) {
        return switch (inferred.type().kind()) {
            case TIMESTAMP -> {
                WireType timestampType =
                        inferred.zoned() || usesTimestamptz ? WireType.TIMESTAMPTZ : WireType.TIMESTAMP;
                // Days begin at midnight UTC, so only a cast to timestamptz applies the offset of a date.
                WireType textType = inferred.zoned() ? WireType.TIMESTAMPTZ : WireType.TIMESTAMP;
                yield !inferred.type().isTimestamp()
                        ? ofType(WireType.ofColumn(inferred.type()))
                        : new BoundParameter(timestampType, textType, ParameterLiterals.createSample(timestampType));
            }
            case INTERVAL -> new BoundParameter(WireType.TEXT, WireType.TEXT, sample);
            case DECIMAL, DOUBLE -> {
                WireType type = WireType.ofColumn(inferred.type());
                yield new BoundParameter(type, type, ParameterLiterals.convertText(type, inferred.sample()));
            }
            // Text stays a string literal, so that 1.5 can be compared with an integer column.
            default -> new BoundParameter(WireType.ofColumn(inferred.type()), WireType.TEXT, sample);
        };
    }

    private static BoundParameter ofType(WireType type) {
        return new BoundParameter(type, type, ParameterLiterals.createSample(type));
    }
}
