package io.bullpen.reference.encoding;

import java.io.IOException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A parsed value of a record in any format. A null or missing value is Java's null. */
sealed interface FieldValue {
    /** An object, a record, a message, or a map, whose keys match only exactly. */
    record Struct(List<Member> members, boolean map) implements FieldValue {}

    record Member(
            String name, Set<String> aliases, @Nullable FieldValue value) {
        Member(String name, @Nullable FieldValue value) {
            this(name, Set.of(), value);
        }
    }

    record Sequence(List<@Nullable FieldValue> elements) implements FieldValue {}

    record Flag(boolean value) implements FieldValue {}

    record Integral(BigDecimal value) implements FieldValue {}

    record Decimal(BigDecimal value) implements FieldValue {}

    /** A {@code Float} or a {@code Double}. */
    record FloatingPoint(Number value) implements FieldValue {}

    /** A JSON number. */
    record Numeral(String text) implements FieldValue {}

    record Text(String text) implements FieldValue {}

    /** A Protobuf enum or empty string, which is {@code text} in a VARCHAR, and {@code other} in any other column. */
    record TextOrOther(String text, @Nullable FieldValue other) implements FieldValue {}

    /** A time in a unit that the schema states. */
    record Time(BigDecimal epochNanos) implements FieldValue {}

    /** An Avro time of day, which is {@code count} in any column but a TIME. */
    record TimeOfDay(long count, long unitNanos) implements FieldValue {}

    /** A value that rejects its record if a column reads it. */
    record Invalid() implements FieldValue {}

    static FieldValue ofUtf8(byte[] bytes) {
        try {
            return new Text(ColumnValues.decodeUtf8(bytes));
        } catch (IOException _) {
            return new Invalid();
        }
    }

    /** A decimal that is created from a long takes a third of the memory. */
    static FieldValue ofUnscaled(byte[] bigEndian, int scale) {
        if (bigEndian.length == 0) {
            return new Invalid();
        }
        BigInteger unscaled = new BigInteger(bigEndian);
        if (unscaled.bitLength() < Long.SIZE) {
            return new Decimal(BigDecimal.valueOf(unscaled.longValue(), scale));
        }
        return unscaled.bitLength() < 256 ? new Decimal(new BigDecimal(unscaled, scale)) : new Invalid();
    }
}
