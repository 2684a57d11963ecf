package io.bullpen.runtime.state;

import io.bullpen.data.ByteReader;
import io.bullpen.data.ByteSlice;
import io.bullpen.data.ByteWriter;
import io.bullpen.data.Hashing;
import io.bullpen.data.StringDictionary;
import io.bullpen.data.TypeKind;
import io.bullpen.data.Vector;
import io.bullpen.state.Memory;
import io.bullpen.state.RecordTable;
import java.util.Arrays;
import java.util.BitSet;

/**
 * The keys of a {@link KeyTable} in the state store, as one record per ID. Equal keys have equal bytes.
 *
 * <pre>
 * record: | for each column: mark: byte, or -1 if the value is wide | value, if it is present | zeros up to a multiple of 8 |
 * value:  | length: varint | bytes |     or     | word: varint | high word: varint, if it is wide |
 * </pre>
 */
final class KeyRecords {
    private static final byte WIDE = -1;
    private static final int MAX_KEPT_BUFFER_BYTES = 1 << 16;

    private final RecordTable table;
    private ByteWriter buffer = new ByteWriter();

    KeyRecords(RecordTable table) {
        this.table = table;
    }

    BitSet readIds() {
        BitSet ids = new BitSet();
        table.markIds(ids);
        return ids;
    }

    long getLiveBytes() {
        return table.getLiveBytes();
    }

    /** Returns the record of a row, which is valid until the next call. */
    ByteSlice encodeKey(Vector[] keys, int row) {
        resetBuffer();
        for (Vector key : keys) {
            byte mark = key.getMark(row);
            long word = key.getWords()[row];
            boolean wide = mark == Vector.PRESENT && key.getHighWord(row) != word >> 63;
            buffer.writeByte(wide ? WIDE : mark);
            if (mark == Vector.PRESENT && key.getType().kind() == TypeKind.VARCHAR) {
                StringDictionary strings = key.getDictionary();
                buffer.writeVarint(strings.getLength((int) word));
                buffer.writeBytes(strings.getBytes(), strings.getOffset((int) word), strings.getLength((int) word));
            } else if (mark == Vector.PRESENT) {
                buffer.writeVarint(word);
            }
            if (wide) {
                buffer.writeVarint(key.getHighWord(row));
            }
        }
        int length = Math.max(Long.BYTES, (buffer.getLength() + Long.BYTES - 1) & -Long.BYTES);
        buffer.writeLong(0);
        buffer.setLength(length);
        return buffer.toSlice();
    }

    static int hashRecord(ByteSlice record) {
        return (int) Hashing.hashBytes(record.array(), record.offset(), record.length());
    }

    void writeRecord(int id, ByteSlice record) {
        Memory.writeBytes(record.array(), record.offset(), table.resizeRecord(id, record.length()), record.length());
    }

    void removeRecord(int id) {
        table.removeRecord(id);
    }

    long[] locateRecords(int[] ids, int count) {
        long[] addresses = new long[count];
        table.readRecords(ids, count, addresses);
        Memory.prefetch(addresses, count, 0);
        return addresses;
    }

    /** Returns true if {@code id} has {@code record}. */
    boolean hasRecord(int id, ByteSlice record) {
        return hasRecord(id, table.readRecord(id), record);
    }

    /** Is {@link #hasRecord(int, ByteSlice)} for a record that has been located at {@code address}. */
    boolean hasRecord(int id, long address, ByteSlice record) {
        if (table.getRecordBytes(id) != record.length()) {
            return false;
        }
        long differences = 0;
        for (int offset = 0; offset < record.length(); offset += Long.BYTES) {
            differences |= Memory.getLong(address + offset) ^ ByteReader.getLong(record.array(), offset);
        }
        return differences == 0;
    }

    int[] hashRecords(int[] ids) {
        long[] addresses = locateRecords(ids, ids.length);
        int[] hashes = new int[ids.length];
        Arrays.setAll(hashes, i -> hashRecord(copyRecord(ids[i], addresses[i])));
        return hashes;
    }

    /** Replaces the rows of {@code keys} by the keys of {@code ids}, and adds strings to their dictionaries. */
    void readKeys(int[] ids, int count, Vector[] keys) {
        long[] addresses = locateRecords(ids, count);
        for (Vector key : keys) {
            key.reset(count);
        }
        for (int row = 0; row < count; row++) {
            ByteReader source = new ByteReader(copyRecord(ids[row], addresses[row]));
            for (Vector key : keys) {
                byte mark = source.readByte();
                if (mark == WIDE) {
                    long word = source.readVarint();
                    key.setWide(row, source.readVarint(), word);
                } else if (mark != Vector.PRESENT) {
                    key.setMark(row, mark);
                } else if (key.getType().kind() == TypeKind.VARCHAR) {
                    ByteSlice bytes = source.readSlice();
                    key.getWords()[row] = key.getDictionary().intern(bytes.array(), bytes.offset(), bytes.length());
                } else {
                    key.getWords()[row] = source.readVarint();
                }
            }
        }
    }

    private ByteSlice copyRecord(int id, long address) {
        resetBuffer();
        int length = table.getRecordBytes(id);
        Memory.readBytes(address, buffer.reserve(length + Long.BYTES), 0, length);
        buffer.setLength(length);
        return buffer.toSlice();
    }

    private void resetBuffer() {
        buffer = buffer.getArray().length > MAX_KEPT_BUFFER_BYTES ? new ByteWriter() : buffer;
        buffer.setLength(0);
    }
}
