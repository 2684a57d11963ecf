package io.bullpen.plan.table;

import static org.assertj.core.api.Assertions.assertThat;

import io.bullpen.data.Column;
import io.bullpen.data.SqlType;
import io.bullpen.data.Vector;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SecondaryIndexTest {
    private static final ReferenceTable ALERTS = new ReferenceTable(
            "alerts",
            List.of(
                    new Column("id", SqlType.BIGINT, false),
                    new Column("symbol", SqlType.VARCHAR, true),
                    new Column("level", SqlType.BIGINT, true)),
            List.of(0));
    private static final SecondaryIndex.Columns BY_SYMBOL_AND_LEVEL = new SecondaryIndex.Columns(List.of(1), 2);

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3})
    void findsTheRowsOfEachVersionInAnyOrder(int seed) {
        Random random = new Random(seed);
        List<ReferenceVersion> versions = new ArrayList<>(List.of(ReferenceVersion.of(ALERTS, List.of())));
        SecondaryIndex index = null;
        while (versions.size() < 400) {
            versions.add(applyRandomChange(versions.getLast(), random));
            ReferenceVersion version = versions.get(Math.max(0, versions.size() - 1 - random.nextInt(4)));
            index = version.getIndex(BY_SYMBOL_AND_LEVEL, index);

            String symbol = "S" + random.nextInt(6);
            int low = random.nextInt(-10, 10);
            int high = low + random.nextInt(-1, 12);
            boolean withNulls = random.nextBoolean();
            IntArrayList rows = new IntArrayList();
            Vector[] keys = {Vector.of(SqlType.VARCHAR, List.of(symbol))};
            index.findRows(keys, 0, low, high, withNulls, Integer.MAX_VALUE, rows);

            assertThat(rows.intStream().mapToObj(version::getRow))
                    .containsExactlyInAnyOrderElementsOf(version.streamRows()
                            .filter(row -> symbol.equals(row.get(1))
                                    && (row.get(2) instanceof Long level ? low <= level && level <= high : withNulls))
                            .toList());
            assertThat(index.servesVersion(version)).isTrue();
            assertThat(version.getIndex(BY_SYMBOL_AND_LEVEL, null)).isSameAs(index);
        }
    }

    @Test
    void keepsFewRunsWhileSingleRowsChange() {
        ReferenceVersion version = ReferenceVersion.of(ALERTS, List.of());
        SecondaryIndex index = null;
        for (long id = 0; id < 50_000; id++) {
            ReferenceWriter writer = version.openWriter();
            writer.upsertRow(List.of(id % 20_000, "S" + id % 100, id));
            version = writer.finishVersion();
            index = version.getIndex(BY_SYMBOL_AND_LEVEL, index);

            assertThat(index.getRunCount()).isLessThanOrEqualTo(6);
        }
    }

    private static ReferenceVersion applyRandomChange(ReferenceVersion version, Random random) {
        ReferenceWriter writer = random.nextInt(60) == 0 ? version.copyFrom(version.getBounds()) : version.openWriter();
        if (random.nextInt(40) == 0) {
            writer.deleteAllRows();
        }
        for (int count = random.nextInt(random.nextInt(15) == 0 ? 500 : 3); count > 0; count--) {
            List<Object> row = Arrays.asList(
                    random.nextLong(400),
                    random.nextInt(9) == 0 ? null : "S" + random.nextInt(5),
                    random.nextInt(9) == 0 ? null : random.nextLong(-10, 10));
            if (random.nextInt(4) == 0) {
                writer.deleteRow(row);
            } else {
                writer.upsertRow(row);
            }
        }
        return writer.finishVersion();
    }
}
