package io.bullpen.formats;

import com.fasterxml.jackson.core.io.JsonStringEncoder;
import io.bullpen.data.ByteReader;
import io.bullpen.data.ByteWriter;
import io.bullpen.data.Column;
import io.bullpen.data.SqlType;
import io.bullpen.data.StringDictionary;
import java.util.stream.IntStream;

/** Writes a column as a member of a JSON object, or as a part of a record key. */
public final class TextFieldWriter extends FieldWriter {

    private static final ByteConstant TRUE = new ByteConstant("true");
    private static final ByteConstant FALSE = new ByteConstant("false");
    private static final ByteConstant EMPTY_KEY = new ByteConstant("\\e");
    private static final ByteConstant[] CONTROL_ESCAPES = IntStream.range(0, ' ')
            .mapToObj(control -> new ByteConstant(escapeJson(Character.toString(control))))
            .toArray(ByteConstant[]::new);

    private final ByteConstant prefix;
    private final boolean json;
    private final char delimiter;
    /** Characters below this one are escaped. */
    private final char firstLiteral;

    private final TimestampFormatter timestamps;
    private final StringBuilder text = new StringBuilder();

    private TextFieldWriter(SqlType type, String prefix, boolean json) {
        super(type, json ? prefix + "null" : prefix, !prefix.isEmpty());
        this.prefix = new ByteConstant(prefix);
        this.json = json;
        delimiter = json ? '"' : '|';
        firstLiteral = json ? ' ' : '\0';
        timestamps = new TimestampFormatter(type);
    }

    public static FieldWriter ofJsonMember(Column column, int columnIndex) {
        String prefix = (columnIndex == 0 ? "{\"" : ",\"") + escapeJson(column.name()) + "\":";
        return new TextFieldWriter(column.type(), prefix, true);
    }

    static FieldWriter ofKeyPart(SqlType type, int keyIndex) {
        return new TextFieldWriter(type, keyIndex == 0 ? "" : "|", false);
    }

    private static String escapeJson(String text) {
        return new String(JsonStringEncoder.getInstance().quoteAsString(text));
    }

    @Override
    protected int getMaxValueBytes() {
        return Digits.MAX_DECIMAL_LENGTH;
    }

    @Override
    protected int getMaxExpansion() {
        return json ? CONTROL_ESCAPES[0].getLength() : 2;
    }

    @Override
    public int putBoolean(byte[] target, int index, int row) {
        return (words[row] != 0 ? TRUE : FALSE).copyTo(target, index);
    }

    @Override
    public int putInteger(byte[] target, int index, int row) {
        return putDecimal(target, index, row);
    }

    @Override
    public int putDouble(byte[] target, int index, int row) {
        return drainText(target, index, text.append(Double.longBitsToDouble(words[row])));
    }

    @Override
    public int putDecimal(byte[] target, int index, int row) {
        return words[row] == Long.MIN_VALUE
                ? putWideDecimal(target, index, row)
                : Digits.putDecimal(target, index, words[row], type.scale());
    }

    @Override
    public int putTimestamp(byte[] target, int index, int row) {
        int start = putQuote(target, index);
        return putQuote(target, timestamps.putTimestamp(target, start, words[row]));
    }

    @Override
    protected int putWideDecimal(byte[] target, int index, int row) {
        return Digits.putWideDecimal(target, index, column, row, type.scale());
    }

    @Override
    protected int putEntry(byte[] target, int index, StringDictionary dictionary, int code) {
        return putQuote(target, putCharacters(target, putQuote(target, index), dictionary, code));
    }

    @Override
    protected long packString(long firstWord, int length) {
        if (length == 0 || Long.numberOfTrailingZeros(findEscapes(firstWord)) >>> 3 < length) {
            return NOT_PACKED;
        }
        if (!json) {
            return packBytes(firstWord, length);
        }
        long endBit = 1L << (Byte.SIZE * length);
        return packBytes((((firstWord & (endBit - 1)) | (endBit * '"')) << Byte.SIZE) | '"', length + 2);
    }

    @Override
    public int putPrefix(byte[] target, int index) {
        return prefix.copyTo(target, index);
    }

    private int putQuote(byte[] target, int index) {
        target[index] = '"';
        return json ? index + 1 : index;
    }

    private static int drainText(byte[] target, int index, StringBuilder ascii) {
        int length = ascii.length();
        for (int i = 0; i < length; i++) {
            target[index + i] = (byte) ascii.charAt(i);
        }
        ascii.setLength(0);
        return index + length;
    }

    private int putCharacters(byte[] target, int index, StringDictionary dictionary, int code) {
        byte[] source = dictionary.getBytes();
        int offset = dictionary.getOffset(code);
        int length = dictionary.getLength(code);
        if (length == 0 && !json) {
            return EMPTY_KEY.copyTo(target, index);
        }
        for (int copied = 0; ; copied += Long.BYTES) {
            long word = ByteReader.getLong(source, offset + copied);
            ByteWriter.putLong(target, index + copied, word);
            long escapes = findEscapes(word);
            if (copied + (Long.numberOfTrailingZeros(escapes) >>> 3) >= length) {
                return index + length;
            }
            if (escapes != 0) {
                return putEscaped(target, index + copied, source, offset + copied, offset + length);
            }
        }
    }

    private int putEscaped(byte[] target, int index, byte[] source, int start, int end) {
        int next = index;
        for (int i = start; i < end; i++) {
            byte character = source[i];
            if (character >= 0 && character < firstLiteral) {
                next = CONTROL_ESCAPES[character].copyTo(target, next);
            } else {
                if (character == delimiter || character == '\\') {
                    target[next++] = '\\';
                }
                target[next++] = character;
            }
        }
        return next;
    }

    /** Returns a mask whose lowest set bit is in the first byte of {@code word} that needs an escape. */
    private long findEscapes(long word) {
        return Utf8.findEqual(word, delimiter) | Utf8.findEqual(word, '\\') | Utf8.findBelow(word, firstLiteral);
    }
}
