package io.bullpen.formats;

import io.bullpen.data.Column;
import io.bullpen.data.Vector;
import io.bullpen.formats.JsonScanner.Token;
import java.time.Duration;
import java.util.Locale;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Converts JSON values to the type of one column. */
final class JsonFieldReader extends FieldReader {
    private static final long END_OF_1970_NANOS = Duration.ofDays(365).toNanos();

    private final boolean unitDeclared;
    private final TimestampParser timestamps = new TimestampParser();

    JsonFieldReader(Column column, @Nullable Long timestampUnitNanos) {
        super(new ColumnDomain(
                column,
                Objects.requireNonNullElse(timestampUnitNanos, ColumnDomain.getResolutionNanos(column.type()))));
        unitDeclared = timestampUnitNanos != null;
    }

    Column getColumn() {
        return domain.column;
    }

    /** Stores the value that {@code scanner} has just read. */
    void storeValue(Token token, JsonScanner scanner, int row) throws InvalidRecordException {
        if (domain.nullable) {
            target.setMark(row, token == Token.NULL ? Vector.NULL : Vector.PRESENT);
            if (token == Token.NULL) {
                return;
            }
        }
        switch (domain.kind) {
            case BOOLEAN -> {
                checkToken(token == Token.TRUE || token == Token.FALSE, token);
                words[row] = token == Token.TRUE ? 1 : 0;
            }
            case VARCHAR -> {
                checkToken(token == Token.STRING, token);
                // An escape may denote an unpaired surrogate, which is valid JSON, but which this rejects.
                storeString(scanner.getTextBytes(), scanner.getTextStart(), scanner.getTextEnd(), row);
            }
            case INT, BIGINT, INTERVAL ->
                words[row] = domain.checkRange(getNumber(token, scanner).toLong(scanner.getTextBytes()));
            case DOUBLE ->
                words[row] =
                        ColumnDomain.convertDouble(getNumber(token, scanner).toDouble(scanner.getTextBytes()));
            case DECIMAL -> getNumber(token, scanner).storeDecimal(scanner.getTextBytes(), domain, target, row);
            case TIMESTAMP -> words[row] = readTimestamp(token, scanner);
        }
    }

    private long readTimestamp(Token token, JsonScanner scanner) throws InvalidRecordException {
        byte[] text = scanner.getTextBytes();
        if (token == Token.STRING
                && (TimestampParser.startsWithDate(text, scanner.getTextStart(), scanner.getTextEnd())
                        || !scanner.tryNumber(token))) {
            return timestamps.parseTimestamp(text, scanner.getTextStart(), scanner.getTextEnd(), domain);
        }
        long epoch = getNumber(token, scanner).toLong(text);
        long nanos = domain.convertEpoch(epoch);
        if (!unitDeclared && nanos >= 0 && nanos < END_OF_1970_NANOS) {
            throw new InvalidRecordException("epoch " + epoch + " falls in 1970; set 'timestamp-unit' to its unit");
        }
        return nanos;
    }

    private JsonNumber getNumber(Token token, JsonScanner scanner) throws InvalidRecordException {
        checkToken(scanner.tryNumber(token), token);
        return scanner.number;
    }

    private void checkToken(boolean valid, Token token) throws InvalidRecordException {
        if (!valid) {
            throw createTypeError(token);
        }
    }

    private InvalidRecordException createTypeError(Token token) {
        return new InvalidRecordException("expected %s%s, found JSON %s"
                .formatted(
                        domain.column.type(),
                        domain.nullable ? "" : " NOT NULL",
                        token.name().toLowerCase(Locale.ROOT)));
    }
}
