package io.bullpen.formats.json;

import io.bullpen.data.Column;
import io.bullpen.formats.FieldReader;
import io.bullpen.formats.FieldWriter;
import io.bullpen.formats.RecordFormat;
import io.bullpen.formats.RecordParser;
import io.bullpen.formats.Selection;
import io.bullpen.formats.TextFieldWriter;
import io.bullpen.plan.table.DataFormat;
import io.bullpen.plan.table.PathStep;
import io.bullpen.plan.table.SchemaHistory;
import io.bullpen.plan.table.StreamTable;
import java.util.List;

/** One JSON value per record. */
public final class JsonFormat implements RecordFormat {
    @Override
    public DataFormat getName() {
        return DataFormat.JSON;
    }

    @Override
    public RecordParser createParser(StreamTable table, SchemaHistory history, Selection selection) {
        return createParser(selection);
    }

    @Override
    public RecordParser createResultParser(List<FieldReader> readers) {
        return createParser(new Selection.Members(readers.stream()
                .map(reader -> new Selection.Member(
                        new PathStep.Member(reader.getColumn().name(), true), new Selection.Value(reader)))
                .toList()));
    }

    @Override
    public FieldWriter createWriter(Column column, int index) {
        return TextFieldWriter.ofJsonMember(column, index);
    }

    @Override
    public Character getTerminator() {
        return '}';
    }

    @Override
    public int getExpectedLengthBytes() {
        return 2;
    }

    private static RecordParser createParser(Selection selection) {
        return new JsonRecordParser(selection);
    }
}
