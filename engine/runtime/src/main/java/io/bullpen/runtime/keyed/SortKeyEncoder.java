package io.bullpen.runtime.keyed;

import io.bullpen.data.ByteWriter;
import io.bullpen.data.StringDictionary;
import io.bullpen.data.Vector;
import io.bullpen.data.VectorRows;
import io.bullpen.plan.expression.SortKey;

/** Encodes the sort keys of a row so that bytes in ascending unsigned order are in the order of the rows. */
final class SortKeyEncoder {
    private SortKeyEncoder() {}

    /** Appends one value. No encoded value is a prefix of another. */
    static void writeValue(SortKey key, Vector values, int row, ByteWriter target) {
        if (values.getMark(row) != Vector.PRESENT) {
            target.writeByte(key.nullsFirst() ? 0 : 2);
            return;
        }
        target.writeByte(1);
        long word = values.getWords()[row];
        switch (values.getType().kind()) {
            case VARCHAR -> writeString(values.getDictionary(), (int) word, key.descending(), target);
            case DOUBLE -> writeWord(VectorRows.toOrderedWord(word), key.descending(), target);
            case DECIMAL -> {
                writeWord(values.getHighWord(row), key.descending(), target);
                writeWord(word ^ Long.MIN_VALUE, key.descending(), target);
            }
            default -> writeWord(word, key.descending(), target);
        }
    }

    /** Appends a signed word. */
    static void writeWord(long word, boolean descending, ByteWriter target) {
        target.writeLong(Long.reverseBytes(word ^ (descending ? Long.MAX_VALUE : Long.MIN_VALUE)));
    }

    /** UTF-8 has no byte 0xFF, so adding 1 to each leaves 0 for the end. */
    private static void writeString(StringDictionary dictionary, int code, boolean descending, ByteWriter target) {
        int inversion = descending ? -1 : 0;
        int length = dictionary.getLength(code);
        byte[] source = dictionary.getBytes();
        byte[] bytes = target.reserve(length + 1);
        for (int i = 0, offset = dictionary.getOffset(code), start = target.getLength(); i < length; i++) {
            bytes[start + i] = (byte) ((source[offset + i] + 1) ^ inversion);
        }
        target.setLength(target.getLength() + length);
        target.writeByte(inversion);
    }
}
