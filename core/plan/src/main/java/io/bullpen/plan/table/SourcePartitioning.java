package io.bullpen.plan.table;

import io.bullpen.data.ByteReader;
import io.bullpen.data.Stored;
import io.bullpen.data.StringDictionary;
import io.bullpen.data.TypeKind;
import io.bullpen.data.Vector;
import java.nio.charset.StandardCharsets;
import java.util.zip.CRC32;

/**
 * The declaration that a topic is partitioned on the UTF-8 text of a VARCHAR, INT or BIGINT column. A NULL in that
 * column contradicts it.
 *
 * @param partitionCount the topic's partition count when the table was created
 */
public record SourcePartitioning(
        @Stored("columnIndex") int columnIndex,
        @Stored("partitioner") Partitioner partitioner,
        @Stored("partitionCount") int partitionCount) {
    /** The producer's hash function. */
    public enum Partitioner {
        @Stored("MURMUR2")
        MURMUR2,
        @Stored("CRC32")
        CRC32
    }

    /** Returns the partition to which the producer sends the key in {@code row}, or -1 if the key is NULL. */
    public int computePartition(Vector keys, int row) {
        if (keys.getMark(row) != Vector.PRESENT) {
            return -1;
        }
        long word = keys.getWords()[row];
        if (keys.getType().kind() != TypeKind.VARCHAR) {
            byte[] digits = Long.toString(word).getBytes(StandardCharsets.UTF_8);
            return computePartition(digits, 0, digits.length);
        }
        StringDictionary dictionary = keys.getDictionary();
        return computePartition(
                dictionary.getBytes(), dictionary.getOffset((int) word), dictionary.getLength((int) word));
    }

    public int computePartition(byte[] key, int offset, int length) {
        if (partitioner == Partitioner.MURMUR2) {
            return (computeMurmur2(key, offset, length) & Integer.MAX_VALUE) % partitionCount;
        }
        CRC32 checksum = new CRC32();
        checksum.update(key, offset, length);
        return (int) (checksum.getValue() % partitionCount);
    }

    /** Libraries hash only whole arrays, which would cost a copy of the key for every record. */
    private static int computeMurmur2(byte[] key, int offset, int length) {
        int multiplier = 0x5BD1E995;
        int hash = 0x9747B28C ^ length;
        int tailIndex = offset + (length & ~3);
        for (int index = offset; index < tailIndex; index += Integer.BYTES) {
            int block = ByteReader.getInt(key, index) * multiplier;
            hash = (hash * multiplier) ^ ((block ^ (block >>> 24)) * multiplier);
        }
        if ((length & 3) != 0) {
            for (int index = 0; index < (length & 3); index++) {
                hash ^= (key[tailIndex + index] & 0xFF) << (8 * index);
            }
            hash *= multiplier;
        }
        hash = (hash ^ (hash >>> 13)) * multiplier;
        return hash ^ (hash >>> 15);
    }
}
