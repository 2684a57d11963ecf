package io.bullpen.formats;

import io.bullpen.data.ByteReader;
import io.bullpen.data.Column;
import io.bullpen.data.Decimals;
import io.bullpen.data.RecordValues;
import io.bullpen.data.SqlType;
import io.bullpen.data.TypeKind;
import io.bullpen.data.Vector;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Converts the values of any format to the type of one column, and stores them in the rows of the current
 * {@link RowDecoder#decodeRows}. A {@code store} method requires a column that its {@link ScalarKind} can fill.
 */
public final class FieldReader {
    private static final int MAX_DECIMAL_BYTES = 32;
    /** Below this magnitude, the product of a double and a power of ten is within 0.05 of its decimal value. */
    private static final double MAX_ACCURATE_PRODUCT = 1e14;

    final ColumnDomain domain;
    Vector target;
    long[] words = {};

    private final EpochUnit epochUnit;
    private final NumberParser textNumber = new NumberParser();
    private final TimestampParser timestamps;
    private final boolean legacy;
    private final @Nullable PendingStrings strings;
    private int firstRow;
    private int reservedEnd;

    /** {@code timestampUnitNanos} is the table's {@code 'timestamp-unit'}. */
    FieldReader(Column column, @Nullable Long timestampUnitNanos, boolean legacy) {
        this(
                column,
                (legacy
                                ? EpochUnit.ofAssumed(
                                        column.type(), column.type().getResolutionNanos())
                                : EpochUnit.ofPrecision(column.type()))
                        .applyOption(timestampUnitNanos),
                legacy);
    }

    FieldReader(Column column, EpochUnit epochUnit, boolean legacy) {
        this.epochUnit = epochUnit;
        this.legacy = legacy;
        timestamps = new TimestampParser(legacy);
        SqlType type = column.type();
        domain = new ColumnDomain(column);
        target = new Vector(type);
        strings = domain.kind == TypeKind.VARCHAR ? new PendingStrings() : null;
    }

    /** Stores NULL with each of {@code readers}. A problem names the column. */
    public static void storeNulls(FieldReader[] readers, int row) throws InvalidRecordException {
        for (FieldReader reader : readers) {
            if (!reader.domain.nullable) {
                throw new InvalidRecordException(
                        reader.getSubject() + " is NOT NULL, but its field is null or missing");
            }
            reader.target.setMark(row, Vector.NULL);
        }
    }

    /** Returns true if the column is read as release 0.1.0 read it. docs/upgrading.md lists the differences. */
    public boolean isLegacy() {
        return legacy;
    }

    /** Returns the conversion of this column's times from a unit that a schema states. */
    public EpochUnit createDeclaredUnit(long unitNanos) {
        return epochUnit.withDeclaredUnit(unitNanos);
    }

    public Column getColumn() {
        return domain.column;
    }

    /** Returns the column as the subject of a problem. */
    public String getSubject() {
        return "column \"" + domain.column.name() + '"';
    }

    /** Undoes a NULL, for a format in which a later field can replace an earlier one. */
    public void clearNull(int row) {
        if (target.getMark(row) != Vector.PRESENT) {
            target.setMark(row, Vector.PRESENT);
        }
    }

    /** Stores a valid word of the column's type. */
    public void storeWord(long word, int row) {
        words[row] = word;
    }

    public long getWord(int row) {
        return words[row];
    }

    public void storeInteger(long value, int row) throws InvalidRecordException {
        switch (domain.kind) {
            case DOUBLE -> words[row] = ColumnDomain.convertDouble((double) value);
            case DECIMAL -> storeDecimal(value, 0, row);
            case TIMESTAMP -> words[row] = epochUnit.convertEpoch(value);
            default -> words[row] = domain.checkRange(value);
        }
    }

    /** A DECIMAL or a TIMESTAMP takes the shortest decimal number that identifies {@code value}. */
    public void storeDouble(double value, int row) throws InvalidRecordException {
        words[row] = ColumnDomain.convertDouble(value);
        if (domain.kind != TypeKind.DOUBLE) {
            storeFiniteDouble(value, row);
        }
    }

    public void storeFloat(float value, int row) throws InvalidRecordException {
        if (domain.kind == TypeKind.DECIMAL && Float.isFinite(value)) {
            storeBigDecimal(new BigDecimal(Float.toString(value)), row);
        } else {
            storeDouble(value, row);
        }
    }

    /** Stores a decimal that has the scale of this DECIMAL column. */
    public void storeUnscaled(long unscaled, int row) throws InvalidRecordException {
        target.setWide(row, unscaled >> 63, domain.checkRange(unscaled));
    }

    /** Stores the decimal whose unscaled value is the big-endian two's-complement integer in {@code [start, end)}. */
    public void storeDecimalBytes(byte[] source, int start, int end, int scale, int row) throws InvalidRecordException {
        int first = start;
        while (end - first > Long.BYTES && source[first] == source[first + 1] >> 7) {
            first++;
        }
        int length = end - first;
        if (length == 0 || length > MAX_DECIMAL_BYTES) {
            throw InvalidRecordException.ofRange("a decimal of " + length + " bytes", target.getType());
        }
        if (length > Long.BYTES) {
            int lowStart = end - Long.BYTES;
            long low = Long.reverseBytes(ByteReader.getLong(source, lowStart));
            if (length >= 2 * Long.BYTES || !tryStoreWide(readBigEndian(source, first, lowStart), low, scale, row)) {
                storeBigDecimal(new BigDecimal(new BigInteger(source, first, length), scale), row);
            }
        } else {
            storeDecimal(readBigEndian(source, first, end), scale, row);
        }
    }

    /** Validates the UTF-8 text of this VARCHAR column. It becomes the value of {@code row} in {@link #finishRows}. */
    public void storeString(byte[] source, int start, int end, int row) throws InvalidRecordException {
        Objects.requireNonNull(strings).setString(row - firstRow, source, start, end);
    }

    /** Stores the text in {@code [start, end)}, or the number or the timestamp that it denotes. */
    public void storeText(byte[] source, int start, int end, int row) throws InvalidRecordException {
        if (strings != null) {
            strings.setString(row - firstRow, source, start, end);
        } else if (tryStoreShortNumber(source, start, end, row) != end) {
            storeNumberOrTimestamp(source, start, end, row);
        }
    }

    /** Stores the date or the timestamp in {@code [start, end)} in this TIMESTAMP column. */
    public void storeTimestamp(byte[] source, int start, int end, int row) throws InvalidRecordException {
        words[row] = timestamps.parseTimestamp(source, start, end, epochUnit);
    }

    /** Stores the number at {@code start}. Returns the index after it, or -1 if no valid number starts there. */
    public int tryStoreNumber(byte[] source, int start, int end, int row) throws InvalidRecordException {
        int next = tryStoreShortNumber(source, start, end, row);
        if (next < 0) {
            next = textNumber.parsePrefix(source, start, end);
            if (next >= 0) {
                storeNumber(textNumber, source, row);
            }
        }
        return next;
    }

    /** Is {@link #tryStoreNumber} for a number in two words, without a sign or an exponent, that needs no rounding and no range check. */
    private int tryStoreShortNumber(byte[] source, int start, int end, int row) {
        if (domain.safeIntegerDigits <= 0 || start > source.length - 3 * Long.BYTES) {
            return -1;
        }
        long word = ByteReader.getLong(source, start);
        int integerDigits = Digits.countLeadingDigits(word);
        if (integerDigits == 0 || ((byte) word == '0' && integerDigits > 1)) {
            return -1;
        }
        long value = Digits.parseLeadingDigits(word, integerDigits);
        int next = start + integerDigits;
        int missingDigits = domain.scale;
        boolean hasPoint = source[next] == '.';
        if (hasPoint || (integerDigits == Long.BYTES && Digits.isDigit(source[next]))) {
            next += hasPoint ? 1 : 0;
            word = ByteReader.getLong(source, next);
            int digitCount = Digits.countLeadingDigits(word);
            if (digitCount == 0 || digitCount == Long.BYTES || source[next + digitCount] == '.') {
                return -1;
            }
            value = Digits.appendDigits(value, word, digitCount);
            next += digitCount;
            integerDigits += hasPoint ? 0 : digitCount;
            missingDigits -= hasPoint ? digitCount : 0;
        }
        if (next > end
                || integerDigits > domain.safeIntegerDigits
                || missingDigits < 0
                || (source[next] | 0x20) == 'e') {
            return -1;
        }
        target.setWide(row, 0, value * Decimals.getPowerOfTen(missingDigits));
        return next;
    }

    private void storeNumberOrTimestamp(byte[] source, int start, int end, int row) throws InvalidRecordException {
        if (!TimestampParser.startsWithDate(source, start, end) && textNumber.parsePrefix(source, start, end) == end) {
            storeNumber(textNumber, source, row);
        } else if (domain.kind == TypeKind.TIMESTAMP) {
            storeTimestamp(source, start, end, row);
        } else {
            throw new InvalidRecordException(Utf8.quoteExcerpt(source, start, end) + " is not a number");
        }
    }

    /** Stores the number that {@code number} has just parsed in {@code source}. */
    public void storeNumber(NumberParser number, byte[] source, int row) throws InvalidRecordException {
        switch (domain.kind) {
            case DOUBLE -> words[row] = ColumnDomain.convertDouble(number.toDouble(source));
            case DECIMAL -> {
                if (number.isCompact()) {
                    storeDecimal(number.getUnscaled(), number.getScale(), row);
                } else if (!number.fitsTwoWords()
                        || !tryStoreWide(number.getUnscaledHigh(), number.getUnscaled(), number.getScale(), row)) {
                    storeBigDecimal(number.toBigDecimal(source), row);
                }
            }
            case TIMESTAMP -> words[row] = convertEpoch(number, source);
            default -> words[row] = domain.checkRange(number.toLong(source));
        }
    }

    PendingStrings getStrings() {
        return Objects.requireNonNull(strings);
    }

    TimestampParser getTimestampParser() {
        return timestamps;
    }

    /** Undoes what a scan has stored in {@code row}, as far as a parser would not replace it. */
    void clearRow(int row) {
        clearNull(row);
        target.setWide(row, 0, 0);
        if (strings != null) {
            strings.clearString(row - firstRow);
        }
    }

    /** Starts {@code rowCount} rows, none of which is NULL until it is marked. */
    void beginRows(Vector column, int newFirstRow, int rowCount) {
        target = column;
        firstRow = newFirstRow;
        reservedEnd = newFirstRow;
        addRows(newFirstRow + rowCount);
    }

    /** Extends the started rows to at least {@code endRow}. */
    void reserveRows(int endRow) {
        if (endRow > reservedEnd) {
            addRows(endRow + RecordValues.CAPACITY);
        }
    }

    void finishRows() {
        if (strings != null) {
            strings.writeCodes(target, firstRow, reservedEnd - firstRow);
        }
    }

    private void addRows(int endRow) {
        target.ensureCapacity(endRow);
        words = target.getWords();
        if (target.hasMarks()) {
            Arrays.fill(target.useMarks(), reservedEnd, endRow, Vector.PRESENT);
        }
        if (target.isWide()) {
            Arrays.fill(target.getHighBits(), reservedEnd, endRow, 0);
        }
        if (strings != null) {
            strings.ensureCapacity(endRow - firstRow);
        }
        reservedEnd = endRow;
    }

    private long convertEpoch(NumberParser number, byte[] source) throws InvalidRecordException {
        if (legacy) {
            return epochUnit.convertEpoch(number.toLong(source), 0);
        }
        return number.isCompact()
                ? epochUnit.convertEpoch(number.getUnscaled(), number.getScale())
                : epochUnit.convertEpoch(number.toBigDecimal(source));
    }

    private void storeFiniteDouble(double value, int row) throws InvalidRecordException {
        int scale = target.getType().scale();
        if (domain.kind == TypeKind.TIMESTAMP) {
            BigDecimal epoch = BigDecimal.valueOf(value);
            words[row] = value == 0
                    ? 0
                    : epochUnit.convertEpoch(epoch.setScale(Math.max(1, epoch.scale()), RoundingMode.UNNECESSARY));
            return;
        }
        if (scale <= Decimals.MAX_WORD_DIGITS) {
            double scaled = value * (double) Decimals.getPowerOfTen(scale);
            if (Math.abs(scaled) < MAX_ACCURATE_PRODUCT && Math.abs(scaled - Math.rint(scaled)) < 0.45) {
                storeUnscaled((long) Math.rint(scaled), row);
                return;
            }
        }
        storeBigDecimal(BigDecimal.valueOf(value), row);
    }

    private void storeDecimal(long unscaled, int scale, int row) throws InvalidRecordException {
        long shift = (long) target.getType().scale() - scale;
        if (domain.kind == TypeKind.DOUBLE && NumberParser.isExactDouble(unscaled, scale)) {
            words[row] = ColumnDomain.convertDouble(NumberParser.toDouble(unscaled, scale));
            return;
        }
        if (domain.kind == TypeKind.DECIMAL && Math.abs(shift) <= Decimals.MAX_WORD_DIGITS) {
            long power = Decimals.getPowerOfTen((int) Math.abs(shift));
            long rescaled = shift < 0 ? Decimals.divideHalfUp(unscaled, power) : unscaled * power;
            if (shift < 0 || Math.multiplyHigh(unscaled, power) == rescaled >> 63) {
                storeUnscaled(rescaled, row);
                return;
            }
        }
        if (!tryStoreWide(unscaled >> 63, unscaled, scale, row)) {
            storeBigDecimal(BigDecimal.valueOf(unscaled, scale), row);
        }
    }

    /** Stores a decimal of at most 38 digits without allocation. Returns false unless a DECIMAL column can hold it. */
    private boolean tryStoreWide(long high, long low, int scale, int row) {
        if (domain.kind != TypeKind.DECIMAL || scale < 0 || scale > SqlType.MAX_DECIMAL_PRECISION) {
            return false;
        }
        Decimals.rescale(high, low, scale, target, row);
        boolean inRange = target.getMark(row) == Vector.PRESENT;
        clearNull(row);
        return inRange;
    }

    private static long readBigEndian(byte[] source, int start, int end) {
        long value = source[start];
        for (int index = start + 1; index < end; index++) {
            value = (value << Byte.SIZE) | (source[index] & 0xFF);
        }
        return value;
    }

    private void storeBigDecimal(BigDecimal value, int row) throws InvalidRecordException {
        if (domain.kind == TypeKind.DOUBLE) {
            words[row] = ColumnDomain.convertDouble(value.doubleValue());
        } else {
            ColumnDomain.storeDecimal(value, target, row);
        }
    }
}
