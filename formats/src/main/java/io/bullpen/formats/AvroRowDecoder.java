package io.bullpen.formats;

import io.bullpen.data.Column;
import io.bullpen.data.RecordValues;
import io.bullpen.data.Vector;
import java.util.Arrays;
import java.util.List;

/**
 * Decodes Avro's binary encoding of the schema that {@link AvroSchemas} derives, a column at a time. Within one record,
 * each field would have to wait for the length of the previous one.
 */
final class AvroRowDecoder extends RowDecoder {
    private final List<Column> schema;
    private final AvroInput input = new AvroInput(this::onProblem);
    private final AvroColumnReader[] readers;
    private int columnIndex;

    AvroRowDecoder(List<Column> schema) {
        this.schema = schema;
        readers = schema.stream()
                .map(column -> new AvroColumnReader(column, input))
                .toArray(AvroColumnReader[]::new);
    }

    @Override
    public void decodeRows(RecordValues values, Vector[] columns, int firstRow) {
        Arrays.fill(problems, 0, values.getCount(), null);
        input.openRecords(values);
        for (columnIndex = 0; columnIndex < readers.length; columnIndex++) {
            readers[columnIndex].readColumn(columns[columnIndex], firstRow, values.getCount());
        }
        rejectTrailingBytes(values.getCount());
    }

    private void rejectTrailingBytes(int recordCount) {
        for (int record = 0; record < recordCount; record++) {
            if (input.getRemaining(record) > 0) {
                problems[record] = input.getRemaining(record) + " bytes follow the last column";
            }
        }
    }

    private void onProblem(InvalidRecordException problem, int record) {
        if (problems[record] == null) {
            problems[record] = problem.describeFor(schema.get(columnIndex));
        }
    }
}
