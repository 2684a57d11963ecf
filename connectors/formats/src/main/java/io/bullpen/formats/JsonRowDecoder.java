package io.bullpen.formats;

import io.bullpen.data.ByteWriter;
import io.bullpen.data.Column;
import io.bullpen.data.StringDictionary;
import io.bullpen.data.Vector;
import io.bullpen.plan.table.StreamTable;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Decodes a JSON object by matching its members to columns. */
final class JsonRowDecoder extends RowDecoder {
    private static final int NO_COLUMN = -1;

    /** After each column, this many successive members have their own prediction. All but the last are unknown. */
    private static final int PREDICTIONS_PER_COLUMN = 16;

    private static final byte MISSING = 0;
    private static final byte STORED = 1;
    private static final byte INVALID = 2;

    private final JsonScanner scanner = new JsonScanner();
    private final JsonFieldReader[] readers;
    private final MemberPrediction[] predictions;
    private final StringDictionary foldedNames = new StringDictionary();
    private final ByteWriter foldedName = new ByteWriter();
    private final int[] columnsByName;

    /** Links the columns whose names differ only in case, which one member fills. */
    private final int[] nextColumnWithName;

    private final byte[] outcomes;
    private final String[] failures;

    JsonRowDecoder(StreamTable table) {
        int columnCount = table.columns().size();
        readers = new JsonFieldReader[columnCount];
        columnsByName = new int[columnCount];
        nextColumnWithName = new int[columnCount];
        outcomes = new byte[columnCount];
        failures = new String[columnCount];
        Arrays.fill(columnsByName, NO_COLUMN);
        for (int i = 0; i < columnCount; i++) {
            Column column = table.columns().get(i);
            readers[i] = new JsonFieldReader(column, table.timestampUnitNanos());
            byte[] name = column.name().getBytes(StandardCharsets.UTF_8);
            int code = foldedNames.intern(foldCase(name, 0, name.length), 0, name.length);
            nextColumnWithName[i] = columnsByName[code];
            columnsByName[code] = i;
        }
        predictions = new MemberPrediction[(columnCount + 1) * PREDICTIONS_PER_COLUMN];
        Arrays.setAll(predictions, _ -> new MemberPrediction());
    }

    @Override
    FieldReader[] getReaders() {
        return readers;
    }

    @Override
    @Nullable
    String readRecord(byte[] source, int offset, int length, int row) {
        Arrays.fill(outcomes, MISSING);
        try {
            scanner.openRecord(source, offset, length);
            readMembers(source, offset + length, row);
            scanner.closeRecord();
        } catch (InvalidRecordException e) {
            return e.getMessage();
        }
        return checkOutcomes(row);
    }

    private void readMembers(byte[] source, int end, int row) throws InvalidRecordException {
        int predictionIndex = 0;
        while (true) {
            MemberPrediction prediction = predictions[predictionIndex];
            int start = scanner.getIndex();
            if (prediction.matchesInput(source, start, end)) {
                scanner.skipBytes(prediction.getLength());
            } else if (scanner.readMemberName(predictionIndex == 0)) {
                prediction.recordMember(source, start, scanner.getIndex(), findNamedColumn());
            } else {
                return;
            }
            JsonScanner.Token token = scanner.readValue();
            int columnIndex = prediction.getColumnIndex();
            if (columnIndex != NO_COLUMN) {
                storeMember(token, columnIndex, row);
                predictionIndex = (columnIndex + 1) * PREDICTIONS_PER_COLUMN;
            } else if ((predictionIndex + 1) % PREDICTIONS_PER_COLUMN != 0) {
                predictionIndex++;
            }
        }
    }

    /** Defers a conversion failure, because a later member with the same name replaces the value. */
    private void storeMember(JsonScanner.Token token, int columnIndex, int row) {
        for (int i = columnIndex; i != NO_COLUMN; i = nextColumnWithName[i]) {
            try {
                readers[i].storeValue(token, scanner, row);
                outcomes[i] = STORED;
            } catch (InvalidRecordException e) {
                outcomes[i] = INVALID;
                failures[i] = e.describeFor(readers[i].getColumn());
            }
        }
    }

    private @Nullable String checkOutcomes(int row) {
        for (int i = 0; i < outcomes.length; i++) {
            if (outcomes[i] == INVALID) {
                return failures[i];
            }
            if (outcomes[i] == MISSING) {
                Column column = readers[i].getColumn();
                if (!column.nullable()) {
                    return "column \"" + column.name() + "\" is NOT NULL, but the record has no such field";
                }
                readers[i].target.setMark(row, Vector.NULL);
            }
        }
        return null;
    }

    private int findNamedColumn() {
        int length = scanner.getTextEnd() - scanner.getTextStart();
        int code = foldedNames.findCode(foldCase(scanner.getTextBytes(), scanner.getTextStart(), length), 0, length);
        return code < 0 ? NO_COLUMN : columnsByName[code];
    }

    private byte[] foldCase(byte[] name, int offset, int length) {
        byte[] folded = foldedName.reserve(length);
        for (int i = 0; i < length; i++) {
            byte character = name[offset + i];
            folded[i] = character >= 'A' && character <= 'Z' ? (byte) (character | 0x20) : character;
        }
        return folded;
    }
}
