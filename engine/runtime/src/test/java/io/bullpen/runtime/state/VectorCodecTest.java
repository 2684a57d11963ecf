package io.bullpen.runtime.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.bullpen.data.ByteReader;
import io.bullpen.data.ByteSlice;
import io.bullpen.data.ByteWriter;
import io.bullpen.data.SqlType;
import io.bullpen.data.Vector;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class VectorCodecTest {
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 9, 127, 128, 129, 1000})
    void restoresIntegersOfEveryWidthWithOutliersAndNulls(int rowCount) {
        Random random = new Random(rowCount);
        for (int shift = 0; shift < Long.SIZE; shift++) {
            List<@Nullable Object> expected = new ArrayList<>();
            for (int row = 0; row < rowCount; row++) {
                long value = random.nextLong() >> (random.nextInt(20) == 0 ? 0 : shift);
                expected.add(random.nextInt(10) < shift % 3 ? null : value);
            }
            ByteReader source = new ByteReader(encodeValues(expected));
            Vector actual = new Vector(SqlType.BIGINT);
            VectorCodec.readRows(source, actual, rowCount);
            assertThat(IntStream.range(0, rowCount).mapToObj(actual::getObject).toList())
                    .isEqualTo(expected);
            assertThat(source.getRemaining()).isZero();
        }
    }

    @Test
    void rareOutliersDoNotWidenOtherValues() {
        List<Long> values = IntStream.range(0, 10_000)
                .mapToObj(row -> row / 200 * 1_000_000_000L + row % 3)
                .toList();
        assertThat(encodeValues(values).length()).isLessThan(values.size() / 2);
    }

    /** Returns a slice that ends with its array, so that reading beyond it fails. */
    private static ByteSlice encodeValues(List<? extends @Nullable Object> values) {
        ByteWriter target = new ByteWriter();
        VectorCodec.writeRows(
                target,
                Vector.of(SqlType.BIGINT, values),
                IntStream.range(0, values.size()).toArray(),
                values.size());
        return ByteSlice.of(target.toSlice().copyBytes());
    }
}
