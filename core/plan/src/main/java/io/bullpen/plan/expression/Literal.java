package io.bullpen.plan.expression;

import io.bullpen.data.SqlType;
import io.bullpen.data.Stored;
import java.math.BigDecimal;
import java.math.RoundingMode;
import org.jspecify.annotations.Nullable;

/**
 * A constant.
 *
 * @param text {@code toString()} of the boxed value, or null for NULL
 */
@Stored("Literal")
public record Literal(
        @Stored("text") @Nullable String text,
        @Stored("type") SqlType type) implements Expression {
    public static Literal of(@Nullable Object value, SqlType type) {
        return new Literal(value == null ? null : value.toString(), type);
    }

    /** Returns the boxed value. */
    public @Nullable Object toValue() {
        if (text == null) {
            return null;
        }
        return switch (type.kind()) {
            case BOOLEAN -> Boolean.valueOf(text);
            case INT, BIGINT, TIMESTAMP, INTERVAL -> Long.valueOf(text);
            case DOUBLE -> Double.valueOf(text);
            case DECIMAL -> new BigDecimal(text).setScale(type.scale(), RoundingMode.UNNECESSARY);
            case VARCHAR -> text;
        };
    }
}
