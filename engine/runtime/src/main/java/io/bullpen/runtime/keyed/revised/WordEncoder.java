package io.bullpen.runtime.keyed.revised;

import io.bullpen.data.ByteWriter;
import io.bullpen.data.Decimals;
import io.bullpen.data.SqlType;
import io.bullpen.data.StringDictionary;
import io.bullpen.data.TypeKind;
import io.bullpen.data.Vector;
import io.bullpen.data.VectorRows;
import io.bullpen.state.Memory;
import it.unimi.dsi.fastutil.longs.LongArrayList;

/** Encodes values as words whose lexicographic signed order is the order of the values. No encoded value is a prefix of another. */
final class WordEncoder {
    private WordEncoder() {}

    /** Appends a value that is not NULL. */
    static void writeValue(Vector values, int row, boolean descending, LongArrayList target) {
        long inversion = descending ? -1 : 0;
        long word = values.getWords()[row];
        switch (values.getType().kind()) {
            case VARCHAR -> writeString(values.getDictionary(), (int) word, inversion, target);
            case DOUBLE -> target.add(VectorRows.toOrderedWord(word) ^ inversion);
            default -> {
                if (isWide(values.getType())) {
                    target.add(values.getHighWord(row) ^ inversion);
                    word ^= Long.MIN_VALUE;
                }
                target.add(word ^ inversion);
            }
        }
    }

    /** Stores the ascending value that begins at {@code address} in {@code row}. */
    static void readValue(long address, Vector target, int row) {
        long word = Memory.getLong(address);
        switch (target.getType().kind()) {
            case VARCHAR -> target.getWords()[row] = readString(address, target.getDictionary());
            case DOUBLE -> target.getWords()[row] = VectorRows.toOrderedWord(word);
            default -> {
                if (isWide(target.getType())) {
                    target.setWide(row, word, Memory.getLong(address + Long.BYTES) ^ Long.MIN_VALUE);
                } else {
                    target.getWords()[row] = word;
                }
            }
        }
    }

    /** Returns the address after the value of {@code type} that begins at {@code address}. */
    static long skipValue(long address, SqlType type, boolean descending) {
        long last = isWide(type) ? address + Long.BYTES : address;
        while (type.kind() == TypeKind.VARCHAR && (byte) Memory.getLong(last) != (descending ? -1 : 0)) {
            last += Long.BYTES;
        }
        return last + Long.BYTES;
    }

    private static boolean isWide(SqlType type) {
        return type.kind() == TypeKind.DECIMAL && type.precision() > Decimals.MAX_WORD_DIGITS;
    }

    /** UTF-8 has no byte 0xFF, so adding 1 to each leaves 0 for the padding, of which there is at least one byte. */
    private static void writeString(StringDictionary dictionary, int code, long inversion, LongArrayList target) {
        byte[] bytes = dictionary.getBytes();
        int end = dictionary.getOffset(code) + dictionary.getLength(code);
        for (int start = dictionary.getOffset(code); start <= end; start += Long.BYTES) {
            long word = 0;
            for (int index = start; index < start + Long.BYTES; index++) {
                word = word << Byte.SIZE | (index < end ? (bytes[index] + 1) & 0xFF : 0);
            }
            target.add(word ^ Long.MIN_VALUE ^ inversion);
        }
    }

    private static int readString(long address, StringDictionary dictionary) {
        var bytes = new ByteWriter();
        for (long next = address; ; next += Long.BYTES) {
            long word = Memory.getLong(next) ^ Long.MIN_VALUE;
            for (int shift = Long.SIZE - Byte.SIZE; shift >= 0; shift -= Byte.SIZE) {
                if ((byte) (word >>> shift) == 0) {
                    return dictionary.intern(bytes.getArray(), 0, bytes.getLength());
                }
                bytes.writeByte((byte) (word >>> shift) - 1);
            }
        }
    }
}
