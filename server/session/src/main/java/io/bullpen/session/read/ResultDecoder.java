package io.bullpen.session.read;

import io.bullpen.data.ByteSlice;
import io.bullpen.data.Column;
import io.bullpen.data.QueryException;
import io.bullpen.data.RecordValues;
import io.bullpen.data.SqlState;
import io.bullpen.data.Vector;
import io.bullpen.formats.RowDecoder;
import io.bullpen.plan.table.DataFormat;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Decodes the values of result records into boxed rows. */
final class ResultDecoder {
    /** The input after which the string dictionaries are discarded, so that they do not grow with the topic. */
    private static final int MAX_DICTIONARY_BYTES = 256 << 10;

    private final RowDecoder decoder;
    private final Vector[] vectors;
    private long decodedBytes;

    ResultDecoder(List<Column> columns, DataFormat format) {
        decoder = RowDecoder.createForResults(format, columns);
        vectors = columns.stream().map(column -> new Vector(column.type())).toArray(Vector[]::new);
    }

    /** Returns a mutable list of the values. */
    List<@Nullable Object> decodeRow(ByteSlice value) {
        if (decodedBytes > MAX_DICTIONARY_BYTES) {
            Arrays.setAll(vectors, index -> new Vector(vectors[index].getType()));
            decodedBytes = 0;
        }
        decodedBytes += value.length();
        for (Vector vector : vectors) {
            vector.reset(1);
        }
        checkProblem(decoder.decodeRow(value.array(), value.offset(), value.length(), vectors, 0));
        List<@Nullable Object> row = new ArrayList<>();
        for (Vector vector : vectors) {
            row.add(vector.getObject(0));
        }
        return row;
    }

    /** Stores {@code values} in the rows of {@code targets} from {@code firstRow} on. */
    void decodeInto(RecordValues values, Vector[] targets, int firstRow) {
        decoder.decodeRows(values, targets, firstRow);
        for (int index = 0; index < values.getCount(); index++) {
            checkProblem(decoder.getProblem(index));
        }
    }

    private static void checkProblem(@Nullable String problem) {
        if (problem != null) {
            throw new QueryException(
                    SqlState.DATA_CORRUPTED,
                    "a record of the result topic does not have the query's current columns: " + problem);
        }
    }
}
