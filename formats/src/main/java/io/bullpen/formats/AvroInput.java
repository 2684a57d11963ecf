package io.bullpen.formats;

import io.bullpen.data.ByteReader;
import io.bullpen.data.ByteWriter;
import io.bullpen.data.RecordValues;
import io.bullpen.data.Vector;
import java.util.function.ObjIntConsumer;
import java.util.stream.IntStream;

/**
 * A read index in each of several Avro records. Each method reads one primitive from all <em>selected</em> records, so
 * that consecutive iterations do not depend on each other. A record with a problem has no bytes left.
 */
final class AvroInput {
    private static final int[] ALL_RECORDS =
            IntStream.range(0, RecordValues.CAPACITY).toArray();

    /** The zigzag encoding of the union branch of a value. That of null is 0. */
    private static final int VALUE_BRANCH = 2;

    byte[] source = {};
    int[] selected = ALL_RECORDS;
    int selectedCount;

    /** Where the bytes that were last skipped start. They end at the read index. */
    final int[] starts = new int[RecordValues.CAPACITY];

    final int[] indexes = new int[RecordValues.CAPACITY];
    private final int[] ends = new int[RecordValues.CAPACITY];
    private final int[] presentRecords = new int[RecordValues.CAPACITY];
    private final ObjIntConsumer<InvalidRecordException> problemListener;
    private int recordCount;

    /** {@code problemListener} receives a record's index. Only its first call for a record has a meaning. */
    AvroInput(ObjIntConsumer<InvalidRecordException> problemListener) {
        this.problemListener = problemListener;
    }

    void openRecords(RecordValues values) {
        source = values.getArray();
        recordCount = values.getCount();
        for (int record = 0; record < recordCount; record++) {
            indexes[record] = values.getOffset(record);
            ends[record] = values.getOffset(record) + values.getLength(record);
        }
    }

    int getRemaining(int record) {
        return ends[record] - indexes[record];
    }

    void selectAllRecords() {
        selected = ALL_RECORDS;
        selectedCount = recordCount;
    }

    /** Reads the union branch of a nullable field into the marks of {@code target}, and selects the records with a value. */
    void selectPresentRecords(Vector target, int firstRow) {
        int count = 0;
        for (int record = 0; record < recordCount; record++) {
            int index = indexes[record];
            int branch;
            if (index < ends[record] && (source[index] & ~VALUE_BRANCH) == 0) {
                branch = source[index] >> 1;
                indexes[record] = index + 1;
            } else {
                branch = readUnusualBranch(record);
            }
            target.setMark(firstRow + record, (byte) (Vector.NULL - branch));
            presentRecords[count] = record;
            count += branch;
        }
        selected = presentRecords;
        selectedCount = count;
    }

    void readLongs(long[] words, int firstRow) {
        for (int i = 0; i < selectedCount; i++) {
            int record = selected[i];
            words[firstRow + record] = readLong(record);
        }
    }

    /** Skips {@code byteCount} bytes, or none in a record that is too short. */
    void skipFixedBytes(int byteCount) {
        for (int i = 0; i < selectedCount; i++) {
            skipBytes(selected[i], indexes[selected[i]], byteCount);
        }
    }

    /** Reads a length and skips as many bytes, or none in a record that is too short. */
    void skipSizedBytes() {
        for (int i = 0; i < selectedCount; i++) {
            int record = selected[i];
            int index = indexes[record];
            if (index < ends[record] && source[index] >= 0) {
                skipBytes(record, index + 1, ByteReader.decodeZigzag(source[index]));
            } else {
                long length = readLong(record);
                skipBytes(record, indexes[record], length);
            }
        }
    }

    void rejectRecord(int record, InvalidRecordException problem) {
        starts[record] = ends[record];
        indexes[record] = ends[record];
        problemListener.accept(problem, record);
    }

    private int readUnusualBranch(int record) {
        long branch = readLong(record);
        if ((branch & ~1) != 0) {
            rejectRecord(record, new InvalidRecordException("union branch " + branch + " is not 0 (null) or 1"));
        }
        return branch == 1 ? 1 : 0;
    }

    private long readLong(int record) {
        int index = indexes[record];
        if (index <= source.length - Long.BYTES) {
            long word = ByteReader.getLong(source, index);
            int length = ByteReader.getVarintLength(word);
            if (length <= Long.BYTES && index + length <= ends[record]) {
                indexes[record] = index + length;
                return ByteReader.decodeVarint(word, length);
            }
        }
        return readLongByBytes(record);
    }

    private long readLongByBytes(int record) {
        long encoded = 0;
        for (int shift = 0; shift < Long.SIZE; shift += 7) {
            if (getRemaining(record) == 0) {
                rejectShortRecord(record, 1, 0);
                return 0;
            }
            byte next = source[indexes[record]++];
            encoded |= (next & 0x7FL) << shift;
            if (next >= 0) {
                return ByteReader.decodeZigzag(encoded);
            }
        }
        rejectRecord(
                record, new InvalidRecordException("a long is longer than " + ByteWriter.MAX_VARINT_BYTES + " bytes"));
        return 0;
    }

    private void skipBytes(int record, int start, long byteCount) {
        if (byteCount < 0 || byteCount > ends[record] - start) {
            rejectShortRecord(record, byteCount, ends[record] - start);
        } else {
            starts[record] = start;
            indexes[record] = start + (int) byteCount;
        }
    }

    private void rejectShortRecord(int record, long expectedBytes, int remainingBytes) {
        rejectRecord(
                record,
                new InvalidRecordException("expected " + expectedBytes + " bytes, but " + remainingBytes + " remain"));
    }
}
