package io.bullpen.formats;

import io.bullpen.data.ByteSlice;
import io.bullpen.environment.log.RecordCursor;
import io.bullpen.plan.table.ColumnSource;

/** Stores the parts of Kafka records, other than their values, in METADATA columns. */
final class MetadataReader {
    private final String key;
    private final String headerName;
    private final FieldReader[] readers;
    private final EpochUnit milliseconds;

    MetadataReader(ColumnSource.Metadata source, FieldReader reader) {
        key = source.key();
        headerName = key.substring(key.indexOf('.') + 1);
        readers = new FieldReader[] {reader};
        milliseconds = EpochUnit.ofDeclared(reader.getColumn().type(), 1_000_000);
    }

    void readRecord(int partition, RecordCursor record, int row) throws InvalidRecordException {
        boolean stored;
        try {
            stored = tryStoreValue(readers[0], partition, record, row);
        } catch (InvalidRecordException e) {
            throw e.addSubject(readers[0].getSubject());
        }
        if (!stored) {
            FieldReader.storeNulls(readers, row);
        }
    }

    private boolean tryStoreValue(FieldReader reader, int partition, RecordCursor record, int row)
            throws InvalidRecordException {
        switch (key) {
            case ColumnSource.Metadata.PARTITION -> reader.storeInteger(partition, row);
            case ColumnSource.Metadata.OFFSET -> reader.storeInteger(record.getOffset(), row);
            case ColumnSource.Metadata.TIMESTAMP -> {
                if (record.getTimestampMillis() < 0) {
                    return false;
                }
                reader.storeWord(milliseconds.convertEpoch(record.getTimestampMillis()), row);
            }
            default -> {
                ByteSlice text =
                        key.equals(ColumnSource.Metadata.KEY) ? record.getKey() : record.findHeader(headerName);
                if (text == null) {
                    return false;
                }
                reader.storeText(text.array(), text.offset(), text.offset() + text.length(), row);
            }
        }
        return true;
    }
}
