package io.bullpen.runtime.join;

import io.bullpen.data.ByteReader;
import io.bullpen.data.ByteWriter;
import io.bullpen.data.StringDictionary;
import io.bullpen.data.TypeKind;
import io.bullpen.data.Vector;
import io.bullpen.state.Memory;
import it.unimi.dsi.fastutil.bytes.ByteArrays;
import java.util.Arrays;

/**
 * Stores strings with their rows, so that they leave memory together, and no dictionary has to know which are in use. An instance
 * decodes one column.
 *
 * <pre>
 * up to 7 bytes: | length: 8 bits | the bytes |
 * longer:        | 1 | length: 31 bits | distance from the row to the bytes: 32 bits |
 * </pre>
 */
final class StringFields {
    private static final int MAX_INLINE_BYTES = 7;
    private static final int LENGTH_SHIFT = MAX_INLINE_BYTES * Byte.SIZE;
    private static final int MAX_DICTIONARY_BYTES = 2 << 20;
    private static final int CACHE_BITS = 6;

    /** A direct-mapped cache of short strings, as pairs of a field and its code. A negative field is an empty entry. */
    private final long[] cache = new long[2 << CACHE_BITS];

    private StringDictionary dictionary = new StringDictionary();
    private byte[] bytes = new byte[Long.BYTES];

    StringFields() {
        Arrays.fill(cache, -1);
    }

    /** Writes the bytes of each row's long strings to {@code byteCounts}, unless it returns false because there can be none. */
    static boolean measureRows(Vector[] columns, int count, long[] byteCounts) {
        boolean hasLongStrings = false;
        for (Vector column : columns) {
            if (column.getType().kind() == TypeKind.VARCHAR
                    && column.getDictionary().getMaxLength() > MAX_INLINE_BYTES) {
                Arrays.fill(byteCounts, 0, hasLongStrings ? 0 : count, 0);
                hasLongStrings = true;
                for (int i = 0; i < count; i++) {
                    int length = column.getMark(i) == Vector.PRESENT
                            ? column.getDictionary().getLength((int) column.getWords()[i])
                            : 0;
                    byteCounts[i] += length > MAX_INLINE_BYTES ? length : 0;
                }
            }
        }
        return hasLongStrings;
    }

    /** Writes the fields at {@code offset} in the rows at {@code addresses}, and advances {@code stringAddresses} past the long strings. */
    static void writeStrings(Vector column, int count, long[] addresses, int offset, long[] stringAddresses) {
        StringDictionary strings = column.getDictionary();
        byte[] text = strings.getBytes();
        long[] codes = column.getWords();
        for (int i = 0; i < count; i++) {
            long field = 0;
            if (column.getMark(i) == Vector.PRESENT) {
                int start = strings.getOffset((int) codes[i]);
                int length = strings.getLength((int) codes[i]);
                if (length <= MAX_INLINE_BYTES) {
                    field = (ByteReader.getLong(text, start) & ~(-1L << (length * Byte.SIZE)))
                            | ((long) length << LENGTH_SHIFT);
                } else {
                    Memory.writeBytes(text, start, stringAddresses[i], length);
                    field = Long.MIN_VALUE | ((long) length << Integer.SIZE) | (stringAddresses[i] - addresses[i]);
                    stringAddresses[i] += length;
                }
            }
            Memory.putLong(addresses[i] + offset, field);
        }
    }

    /** Replaces the {@code fields} of the rows at {@code addresses} with codes of the returned dictionary. */
    StringDictionary decodeFields(long[] fields, int count, long[] addresses) {
        if (dictionary.exceeds(MAX_DICTIONARY_BYTES) || dictionary.isFull()) {
            dictionary = new StringDictionary();
            Arrays.fill(cache, -1);
        }
        for (int i = 0; i < count; i++) {
            long field = fields[i];
            if (field >= 0) {
                int slot = 2 * (int) ((field * 0x9E3779B97F4A7C15L) >>> (Long.SIZE - CACHE_BITS));
                if (cache[slot] != field) {
                    ByteWriter.putLong(bytes, 0, field);
                    cache[slot] = field;
                    cache[slot + 1] = dictionary.intern(bytes, 0, (int) (field >>> LENGTH_SHIFT));
                }
                fields[i] = cache[slot + 1];
            } else if (i > 0 && addresses[i] == addresses[i - 1]) {
                fields[i] = fields[i - 1];
            } else {
                int length = (int) (field >>> Integer.SIZE) & Integer.MAX_VALUE;
                bytes = ByteArrays.grow(bytes, length + Long.BYTES, 0);
                Memory.readBytes(addresses[i] + (int) field, bytes, 0, length);
                fields[i] = dictionary.intern(bytes, 0, length);
            }
        }
        return dictionary;
    }
}
