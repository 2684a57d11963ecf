package io.bullpen.data;

import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.VectorSpecies;

/** Copies and compares {@link #LINE_BYTES} bytes at any index, with vectors of any width and without a branch. */
public final class ByteLines {
    public static final int LINE_BYTES = 64;

    private static final VectorSpecies<Byte> SPECIES =
            ByteVector.SPECIES_PREFERRED.length() > LINE_BYTES ? ByteVector.SPECIES_512 : ByteVector.SPECIES_PREFERRED;

    private ByteLines() {}

    public static void copyLine(byte[] source, int sourceIndex, byte[] target, int targetIndex) {
        for (int offset = 0; offset < LINE_BYTES; offset += SPECIES.length()) {
            ByteVector.fromArray(SPECIES, source, sourceIndex + offset).intoArray(target, targetIndex + offset);
        }
    }

    /** Returns a mask whose bit i is set if the bytes at {@code first + i} and {@code second + i} are equal. */
    public static long compareLines(byte[] bytes, int first, int second) {
        long mask = 0;
        for (int offset = 0; offset < LINE_BYTES; offset += SPECIES.length()) {
            mask |= ByteVector.fromArray(SPECIES, bytes, first + offset)
                            .eq(ByteVector.fromArray(SPECIES, bytes, second + offset))
                            .toLong()
                    << offset;
        }
        return mask;
    }
}
