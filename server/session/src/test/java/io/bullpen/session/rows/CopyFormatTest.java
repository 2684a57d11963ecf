package io.bullpen.session.rows;

import static org.assertj.core.api.Assertions.assertThat;

import io.bullpen.data.Column;
import io.bullpen.data.SqlType;
import io.bullpen.sql.CopyOptions;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CopyFormatTest {
    private static final String CHARACTERS = "aN1 .-,|'\"\\\t\n#é";

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void formatsRowsAsTheLibraryDoes(boolean csv) {
        Random random = new Random(1);
        List<Column> columns = Collections.nCopies(2, new Column("text", SqlType.VARCHAR, true));
        for (int round = 0; round < 20_000; round++) {
            CopyFormat format = new CopyFormat(new CopyOptions(
                    csv,
                    false,
                    ",|.\t".charAt(random.nextInt(4)),
                    "\"'".charAt(random.nextInt(2)),
                    "\"\\-".charAt(random.nextInt(3)),
                    round % 2 == 0 ? "" : "N",
                    false));
            List<Object> row = Arrays.asList(drawText(random), drawText(random));
            assertThat(format.formatRow(columns, row))
                    .isEqualTo(format.getCsvFormat().format(row.toArray()) + "\n");
        }
    }

    private static Object drawText(Random random) {
        int length = random.nextInt(-1, 4);
        return length < 0
                ? null
                : random.ints(length, 0, CHARACTERS.length())
                        .mapToObj(index -> CHARACTERS.substring(index, index + 1))
                        .collect(Collectors.joining());
    }
}
