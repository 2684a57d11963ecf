package io.bullpen.formats.avro;

import static io.bullpen.formats.InvalidRecordException.checkLength;

import io.bullpen.data.ByteReader;
import io.bullpen.data.ByteWriter;
import io.bullpen.formats.DecodeStep;
import io.bullpen.formats.InvalidRecordException;

/** A step with the primitives of Avro's binary encoding. */
public abstract class AvroStep extends DecodeStep {
    /** Returns the end of a varint that usually has one byte, so that the result follows from a predicted branch. */
    static int skipLong(byte[] source, int index, int end) throws InvalidRecordException {
        int next = checkLength(index, end, 1);
        while (source[next - 1] < 0) {
            if (next - index == ByteWriter.MAX_VARINT_BYTES) {
                throw new InvalidRecordException("a long is longer than " + ByteWriter.MAX_VARINT_BYTES + " bytes");
            }
            next = checkLength(next, end, 1);
        }
        return next;
    }

    static long decodeLong(byte[] source, int first, int next) {
        long encoded = source[next - 1];
        for (int index = next - 2; index >= first; index--) {
            encoded = (encoded << 7) | (source[index] & 0x7F);
        }
        return ByteReader.decodeZigzag(encoded);
    }

    /** Decodes the index of one of {@code count} union branches or enum symbols. */
    static int decodeIndex(byte[] source, int first, int next, int count) throws InvalidRecordException {
        long index = decodeLong(source, first, next);
        if (index < 0 || index >= count) {
            throw new InvalidRecordException("union or enum index " + index + " is not in 0 to " + (count - 1));
        }
        return (int) index;
    }
}
