package io.bullpen.formats;

import io.bullpen.data.ByteReader;
import io.bullpen.data.ByteWriter;
import io.bullpen.data.RecordValues;
import io.bullpen.formats.RecordScan.Kernel;

/** The {@link Kernel}s of Avro and Protobuf. None branches on the length of a value. */
public final class BinaryKernels {
    /** The length of a string is one byte, which Avro shifts by a bit and Protobuf does not. */
    public static final int ZIGZAG_LENGTH_SHIFT = 1;

    private static final long EXPONENT_BITS = 0x7FFL << 52;

    private BinaryKernels() {}

    /** Reads varints into an INT or a BIGINT column. */
    public static Kernel createIntegerKernel(FieldReader reader, boolean zigzag) {
        var range = new WordRange(reader.domain.minimum, reader.domain.maximum, 1);
        return zigzag
                ? (scan, first) -> readVarints(scan, first, reader.words, scan.firstRow, range)
                : (scan, first) -> readUnsignedVarints(scan, first, reader.words, range.maximum());
    }

    /** Reads zigzag varints that count {@code unit} into a TIMESTAMP column. */
    public static Kernel createEpochKernel(FieldReader reader, EpochUnit unit) {
        WordRange range = unit.findPlainRange();
        return (scan, first) -> readVarints(scan, first, reader.words, scan.firstRow, range);
    }

    public static Kernel createVarintSkipper() {
        long[] ignored = new long[RecordValues.CAPACITY];
        var range = new WordRange(Long.MIN_VALUE, Long.MAX_VALUE, 1);
        return (scan, first) -> readVarints(scan, first, ignored, 0, range);
    }

    /** Skips Avro's strings and bytes. */
    public static Kernel createBytesSkipper() {
        return BinaryKernels::skipBytes;
    }

    /** Reads Avro's decimals into a column of their scale. */
    public static Kernel createDecimalKernel(FieldReader reader) {
        return (scan, first) -> readDecimals(scan, first, reader.words, reader.domain.minimum, reader.domain.maximum);
    }

    public static Kernel createDoubleKernel(FieldReader reader) {
        return (scan, first) -> readDoubles(scan, first, reader.words);
    }

    public static Kernel createBooleanKernel(FieldReader reader) {
        return (scan, first) -> readBooleans(scan, first, reader.words);
    }

    public static Kernel createStringKernel(FieldReader reader, int lengthShift) {
        return (scan, first) -> readStrings(scan, first, reader.getStrings(), lengthShift);
    }

    private static int readVarints(RecordScan scan, int first, long[] words, int firstRow, WordRange range) {
        byte[] source = scan.source;
        int[] positions = scan.positions;
        int lastPosition = scan.lastPosition;
        long minimum = range.minimum();
        long maximum = range.maximum();
        long factor = range.factor();
        for (int record = first, count = scan.count; record < count; record++) {
            int position = positions[record];
            if (position < 0) {
                continue;
            }
            if (position > lastPosition) {
                return record;
            }
            long word = ByteReader.getLong(source, position);
            int length = ByteReader.getVarintLength(word);
            long value;
            if (length <= Long.BYTES) {
                value = ByteReader.decodeVarint(word, length);
            } else if (source[position + Long.BYTES] >= 0) {
                value = ByteReader.decodeVarint(word, Long.BYTES) ^ ((long) source[position + Long.BYTES] << 55);
            } else {
                return record;
            }
            if (value < minimum || value > maximum) {
                return record;
            }
            words[firstRow + record] = value * factor;
            positions[record] = position + length;
        }
        return scan.count;
    }

    private static int readUnsignedVarints(RecordScan scan, int first, long[] words, long maximum) {
        byte[] source = scan.source;
        int[] positions = scan.positions;
        for (int record = first, count = scan.count; record < count; record++) {
            int position = positions[record];
            if (position < 0) {
                continue;
            }
            if (position > scan.lastPosition) {
                return record;
            }
            long word = ByteReader.getLong(source, position);
            int length = ByteReader.getVarintLength(word);
            long value = ByteWriter.encodeZigzag(ByteReader.decodeVarint(word, length));
            if (length > Long.BYTES || value > maximum) {
                return record;
            }
            words[scan.firstRow + record] = value;
            positions[record] = position + length;
        }
        return scan.count;
    }

    private static int skipBytes(RecordScan scan, int first) {
        int[] positions = scan.positions;
        for (int record = first, count = scan.count; record < count; record++) {
            int position = positions[record];
            if (position < 0) {
                continue;
            }
            if (position > scan.lastPosition || (scan.source[position] & ~0x7E) != 0) {
                return record;
            }
            positions[record] = position + 1 + (scan.source[position] >> ZIGZAG_LENGTH_SHIFT);
        }
        return scan.count;
    }

    private static int readDecimals(RecordScan scan, int first, long[] words, long minimum, long maximum) {
        byte[] source = scan.source;
        int[] positions = scan.positions;
        for (int record = first, count = scan.count; record < count; record++) {
            int position = positions[record];
            if (position < 0) {
                continue;
            }
            if (position > scan.lastPosition) {
                return record;
            }
            int doubledLength = source[position];
            long value = Long.reverseBytes(ByteReader.getLong(source, position + 1)) >> (-4 * doubledLength);
            if (((doubledLength - 2) & ~14) != 0 || value < minimum || value > maximum) {
                return record;
            }
            words[scan.firstRow + record] = value;
            positions[record] = position + 1 + (doubledLength >> ZIGZAG_LENGTH_SHIFT);
        }
        return scan.count;
    }

    private static int readDoubles(RecordScan scan, int first, long[] words) {
        int[] positions = scan.positions;
        for (int record = first, count = scan.count; record < count; record++) {
            int position = positions[record];
            if (position < 0) {
                continue;
            }
            if (position > scan.lastPosition) {
                return record;
            }
            long bits = ByteReader.getLong(scan.source, position);
            if ((bits & EXPONENT_BITS) == EXPONENT_BITS || bits == Long.MIN_VALUE) {
                return record;
            }
            words[scan.firstRow + record] = bits;
            positions[record] = position + Double.BYTES;
        }
        return scan.count;
    }

    private static int readBooleans(RecordScan scan, int first, long[] words) {
        int[] positions = scan.positions;
        for (int record = first, count = scan.count; record < count; record++) {
            int position = positions[record];
            if (position < 0) {
                continue;
            }
            if (position > scan.lastPosition || (scan.source[position] & ~1) != 0) {
                return record;
            }
            words[scan.firstRow + record] = scan.source[position];
            positions[record] = position + 1;
        }
        return scan.count;
    }

    private static int readStrings(RecordScan scan, int first, PendingStrings strings, int lengthShift) {
        byte[] source = scan.source;
        int[] positions = scan.positions;
        long[] heads = strings.getHeads();
        long[] keys = strings.getKeys();
        int invalidLengthBits = ~(ShortStringCache.MAX_LENGTH << lengthShift);
        for (int record = first, count = scan.count; record < count; record++) {
            int position = positions[record];
            if (position < 0) {
                continue;
            }
            if (position > scan.lastPosition || (source[position] & invalidLengthBits) != 0) {
                return record;
            }
            int length = source[position] >> lengthShift;
            long head = ShortStringCache.readHead(source, position + 1, length);
            long key = ShortStringCache.readKey(source, position + 1, length);
            if (((head | key) & Utf8.HIGH_BITS) != 0) {
                return record;
            }
            heads[record] = head;
            keys[record] = key;
            positions[record] = position + 1 + length;
        }
        return scan.count;
    }
}
