package io.bullpen.formats;

import io.bullpen.data.Vector;
import io.bullpen.plan.table.StreamTable;
import java.util.List;

/** Assigns rows to the elements of an ARRAY column. Element i of the record in row r goes to row r + i. */
public final class ArrayReader {
    private final FieldReader lengthReader;
    private final FieldReader[] elementReaders;

    ArrayReader(FieldReader lengthReader, List<FieldReader> elementReaders) {
        this.lengthReader = lengthReader;
        this.elementReaders = elementReaders.toArray(FieldReader[]::new);
    }

    /** Makes the array of the record in {@code row} empty. */
    public void beginArray(int row) {
        lengthReader.clearNull(row);
        lengthReader.words[row] = 0;
    }

    /** Returns the row of the next element of the record in {@code row}. None of its columns is NULL yet. */
    public int addElement(int row) throws InvalidRecordException {
        int index = (int) lengthReader.words[row]++;
        if (index == StreamTable.MAX_ARRAY_LENGTH) {
            throw new InvalidRecordException("the array has more than " + StreamTable.MAX_ARRAY_LENGTH + " elements")
                    .addSubject(lengthReader.getSubject());
        }
        for (FieldReader reader : elementReaders) {
            reader.reserveRows(row + index + 1);
            reader.clearNull(row + index);
        }
        return row + index;
    }

    FieldReader getLengthReader() {
        return lengthReader;
    }

    int getLength(int row) {
        return lengthReader.target.getMark(row) == Vector.PRESENT ? (int) lengthReader.words[row] : 0;
    }

    /** Makes the element NULL in those of the record's {@code rowCount} rows that lie beyond the array's end. */
    void padRows(int row, int rowCount) {
        for (int index = getLength(row); index < rowCount; index++) {
            for (FieldReader reader : elementReaders) {
                reader.target.setMark(row + index, Vector.NULL);
            }
        }
    }
}
