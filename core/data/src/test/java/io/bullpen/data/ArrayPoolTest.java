package io.bullpen.data;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class ArrayPoolTest {
    private final ArrayPool pool = new ArrayPool(10_000);

    @Test
    void reusesTheArrayThatAWriterOutgrew() {
        ByteWriter writer = new ByteWriter(pool);
        byte[] first = writer.reserve(1500);
        writer.writeLong(42);

        assertThat(writer.reserve(3000)).hasSize(4096);
        assertThat(new ByteReader(writer.toSlice()).readLong()).isEqualTo(42);
        assertThat(acquireArray(1025)).isSameAs(first);
        assertThat(acquireArray(1025)).isNotSameAs(first);
    }

    @Test
    void discardsTheLengthThatTakesMostMemoryWhenFull() {
        byte[] large = new byte[8192];
        byte[] small = new byte[2048];
        pool.releaseArray(large);
        pool.releaseArray(small);

        assertThat(acquireArray(8192)).isNotSameAs(large);
        assertThat(acquireArray(2048)).isSameAs(small);
    }

    private byte[] acquireArray(int capacity) {
        return new ByteWriter(pool).reserve(capacity);
    }

    @Test
    void keepsMoreArraysOnlyWhileMemoryIsSpare() {
        List<byte[]> arrays = List.of(new byte[8192], new byte[8192], new byte[8192]);
        pool.setKeptBytes(30_000);
        arrays.forEach(pool::releaseArray);
        assertThat(pool.resizeArray(new byte[0], 0, 8192)).isSameAs(arrays.get(2));

        pool.setKeptBytes(10_000);

        assertThat(pool.resizeArray(new byte[0], 0, 8192)).isSameAs(arrays.get(1));
        assertThat(pool.resizeArray(new byte[0], 0, 8192)).isNotSameAs(arrays.getFirst());
    }
}
