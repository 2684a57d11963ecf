package io.bullpen.kafka.batch;

import io.bullpen.data.ByteReader;
import io.bullpen.data.ByteSlice;

/** The framing of a few consecutive records of a batch, with one array per field. */
final class ParsedRecords {
    final long[] timestampDeltasMillis;
    final int[] offsetDeltas;
    final int[] bodyStarts;
    final int[] valueOffsets;
    final int[] valueLengths;
    byte[] array = {};
    int count;

    private int index;
    private int batchEnd;

    ParsedRecords(int capacity) {
        timestampDeltasMillis = new long[capacity];
        offsetDeltas = new int[capacity];
        bodyStarts = new int[capacity];
        valueOffsets = new int[capacity];
        valueLengths = new int[capacity];
    }

    void openBatch(ByteSlice records) {
        array = records.array();
        index = records.offset();
        batchEnd = records.offset() + records.length();
    }

    /** Replaces the records by the following ones, and returns false if the batch has no more. */
    boolean parseRecords() {
        int record = 0;
        for (; record < valueOffsets.length && index < batchEnd; record++) {
            int length = (int) readVarint();
            int recordEnd = index + length;
            index++; // attributes
            timestampDeltasMillis[record] = readVarint();
            offsetDeltas[record] = (int) readVarint();
            bodyStarts[record] = index;
            int keyLength = (int) readVarint();
            index += Math.max(keyLength, 0);
            valueLengths[record] = (int) readVarint();
            valueOffsets[record] = index;
            index = recordEnd;
        }
        count = record;
        return record > 0;
    }

    /** Returns a reader of the batch from {@code start} on. */
    ByteReader openReader(int start) {
        return new ByteReader(new ByteSlice(array, start, batchEnd - start));
    }

    /** Checks no limit, unlike {@link ByteReader}: the broker validated the records, and the checksum covers them. */
    private long readVarint() {
        int first = array[index++];
        if (first >= 0) {
            return ByteReader.decodeZigzag(first);
        }
        int second = array[index++];
        long encoded = (first & 0x7F) | ((second & 0x7FL) << 7);
        return ByteReader.decodeZigzag(second >= 0 ? encoded : encoded | readHighBits());
    }

    /** Returns the bits of a varint's third and later bytes. */
    private long readHighBits() {
        long bits = 0;
        int shift = 14;
        do {
            bits |= (array[index] & 0x7FL) << shift;
            shift += 7;
        } while (array[index++] < 0);
        return bits;
    }
}
