package io.bullpen.formats.protobuf;

import static io.bullpen.formats.InvalidRecordException.checkLength;

import com.google.protobuf.WireFormat;
import io.bullpen.data.ByteReader;
import io.bullpen.data.ByteWriter;
import io.bullpen.formats.InvalidRecordException;

/**
 * Iterates over the fields of a message. A <em>wire value</em> is a varint, the bits of a fixed-width number, or the
 * start and the end of length-delimited bytes in the two halves of a word.
 */
final class WireCursor {
    private byte[] source = {};
    private int index;
    private int end;

    static long toRange(int start, int end) {
        return ((long) start << Integer.SIZE) | end;
    }

    static int getStart(long range) {
        return (int) (range >>> Integer.SIZE);
    }

    static int getEnd(long range) {
        return (int) range;
    }

    /** Decodes the varint in the low {@code length} bytes of {@code word}, which is not zigzag-encoded. */
    static long decodeUnsigned(long word, int length) {
        return ByteWriter.encodeZigzag(ByteReader.decodeVarint(word, length));
    }

    void openRange(byte[] bytes, long range) {
        source = bytes;
        index = getStart(range);
        end = getEnd(range);
    }

    boolean hasRemaining() {
        return index < end;
    }

    int getIndex() {
        return index;
    }

    int readTag() throws InvalidRecordException {
        long tag = readShortVarint();
        if (tag < 8 || tag >>> Integer.SIZE != 0) {
            throw new InvalidRecordException(tag + " is not a Protobuf tag");
        }
        return (int) tag;
    }

    long readValue(int tag) throws InvalidRecordException {
        int wireType = WireFormat.getTagWireType(tag);
        if (wireType == WireFormat.WIRETYPE_VARINT) {
            return readVarint();
        }
        if (wireType == WireFormat.WIRETYPE_LENGTH_DELIMITED) {
            return toRange(skipBytes(readShortVarint()), index);
        }
        return switch (wireType) {
            case WireFormat.WIRETYPE_FIXED64 -> ByteReader.getLong(source, skipBytes(Long.BYTES));
            case WireFormat.WIRETYPE_FIXED32 -> ByteReader.getInt(source, skipBytes(Integer.BYTES));
            default ->
                throw new InvalidRecordException("field %d has the unsupported wire type %d"
                        .formatted(WireFormat.getTagFieldNumber(tag), wireType));
        };
    }

    /** Reads a varint that usually has one byte, so that the next index follows from a predicted branch. */
    long readShortVarint() throws InvalidRecordException {
        return index < end && source[index] >= 0 ? source[index++] : readAnyVarint();
    }

    private long readVarint() throws InvalidRecordException {
        if (index <= source.length - Long.BYTES) {
            long word = ByteReader.getLong(source, index);
            int length = ByteReader.getVarintLength(word);
            if (length <= Long.BYTES) {
                skipBytes(length);
                return decodeUnsigned(word, length);
            }
        }
        return readAnyVarint();
    }

    private long readAnyVarint() throws InvalidRecordException {
        long value = 0;
        for (int shift = 0; shift < Long.SIZE; shift += 7) {
            byte next = source[skipBytes(1)];
            value |= (next & 0x7FL) << shift;
            if (next >= 0) {
                return value;
            }
        }
        throw new InvalidRecordException("a varint is longer than " + ByteWriter.MAX_VARINT_BYTES + " bytes");
    }

    /** Returns the index of the first skipped byte. */
    private int skipBytes(long byteCount) throws InvalidRecordException {
        int start = index;
        index = checkLength(start, end, byteCount);
        return start;
    }
}
