package io.bullpen.formats;

import io.bullpen.data.ByteReader;
import io.bullpen.data.Column;
import io.bullpen.data.SqlType;
import io.bullpen.data.TypeKind;
import io.bullpen.data.Vector;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Converts the next field of every record of an {@link AvroInput} to the type of one column. */
final class AvroColumnReader {
    private static final int MAX_DECIMAL_BYTES = 16;

    private final AvroInput input;
    private final ColumnDomain domain;
    private final @Nullable PendingStrings strings;

    AvroColumnReader(Column column, AvroInput input) {
        this.input = input;
        domain = new ColumnDomain(column, AvroSchemas.getUnitNanos(column.type()));
        strings = domain.kind == TypeKind.VARCHAR ? new PendingStrings() : null;
    }

    void readColumn(Vector target, int firstRow, int rowCount) {
        if (domain.nullable) {
            input.selectPresentRecords(target, firstRow);
        } else {
            input.selectAllRecords();
        }
        switch (domain.kind) {
            case BOOLEAN -> readBooleans(target.getWords(), firstRow);
            case INT -> readInts(target.getWords(), firstRow);
            case BIGINT, INTERVAL -> input.readLongs(target.getWords(), firstRow);
            case DOUBLE -> readDoubles(target.getWords(), firstRow);
            case DECIMAL -> readDecimals(target, firstRow);
            case TIMESTAMP -> readTimestamps(target.getWords(), firstRow);
            case VARCHAR -> {
                readStrings(Objects.requireNonNull(strings));
                strings.writeCodes(target, firstRow, rowCount);
            }
        }
    }

    private void readBooleans(long[] words, int firstRow) {
        input.skipFixedBytes(1);
        for (int i = 0; i < input.selectedCount; i++) {
            int record = input.selected[i];
            long value = loadSkippedBytes(record);
            if (value > 1) {
                input.rejectRecord(record, InvalidRecordException.ofRange(value, SqlType.BOOLEAN));
            }
            words[firstRow + record] = value;
        }
    }

    private void readInts(long[] words, int firstRow) {
        input.readLongs(words, firstRow);
        for (int i = 0; i < input.selectedCount; i++) {
            int record = input.selected[i];
            try {
                domain.checkRange(words[firstRow + record]);
            } catch (InvalidRecordException e) {
                input.rejectRecord(record, e);
            }
        }
    }

    private void readDoubles(long[] words, int firstRow) {
        input.skipFixedBytes(Double.BYTES);
        for (int i = 0; i < input.selectedCount; i++) {
            int record = input.selected[i];
            try {
                words[firstRow + record] =
                        ColumnDomain.convertDouble(Double.longBitsToDouble(loadSkippedBytes(record)));
            } catch (InvalidRecordException e) {
                input.rejectRecord(record, e);
            }
        }
    }

    private void readTimestamps(long[] words, int firstRow) {
        input.readLongs(words, firstRow);
        for (int i = 0; i < input.selectedCount; i++) {
            int record = input.selected[i];
            try {
                words[firstRow + record] = domain.convertEpoch(words[firstRow + record]);
            } catch (InvalidRecordException e) {
                input.rejectRecord(record, e);
            }
        }
    }

    private void readStrings(PendingStrings target) {
        input.skipSizedBytes();
        for (int i = 0; i < input.selectedCount; i++) {
            int record = input.selected[i];
            try {
                target.setString(record, input.source, input.starts[record], input.indexes[record]);
            } catch (InvalidRecordException e) {
                input.rejectRecord(record, e);
            }
        }
    }

    private void readDecimals(Vector target, int firstRow) {
        input.skipSizedBytes();
        for (int i = 0; i < input.selectedCount; i++) {
            int record = input.selected[i];
            try {
                storeDecimal(record, target, firstRow + record);
            } catch (InvalidRecordException e) {
                input.rejectRecord(record, e);
            }
        }
    }

    private void storeDecimal(int record, Vector target, int row) throws InvalidRecordException {
        int length = input.indexes[record] - input.starts[record];
        if (length > 0 && length <= Long.BYTES) {
            long value = Long.reverseBytes(loadSkippedBytes(record)) >> (Long.SIZE - Byte.SIZE * length);
            target.setWide(row, value >> 63, domain.checkRange(value));
        } else {
            storeLongDecimal(input.source, input.starts[record], input.indexes[record], target, row);
        }
    }

    private static void storeLongDecimal(byte[] source, int start, int end, Vector target, int row)
            throws InvalidRecordException {
        if (start == end) {
            throw new InvalidRecordException("a decimal has no bytes");
        }
        int first = start;
        while (end - first > MAX_DECIMAL_BYTES && source[first] == source[first + 1] >> 7) {
            first++;
        }
        if (end - first > MAX_DECIMAL_BYTES) {
            throw InvalidRecordException.ofRange("a value of " + (end - first) + " bytes", target.getType());
        }
        BigInteger unscaled = new BigInteger(source, first, end - first);
        ColumnDomain.storeDecimal(new BigDecimal(unscaled, target.getType().scale()), target, row);
    }

    /** Returns the bytes that were last skipped, at most eight, as a little-endian word. */
    private long loadSkippedBytes(int record) {
        int start = input.starts[record];
        int length = input.indexes[record] - start;
        return length == Long.BYTES
                ? ByteReader.getLong(input.source, start)
                : ByteReader.getPartialLong(input.source, start, length);
    }
}
