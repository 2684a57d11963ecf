package io.bullpen.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import io.bullpen.data.Column;
import io.bullpen.data.SqlType;
import io.bullpen.plan.table.ReferenceRows;
import io.bullpen.plan.table.ReferenceTable;
import java.util.List;
import org.junit.jupiter.api.Test;

class ReferenceEntryTest {
    private static final ReferenceTable TABLE = new ReferenceTable(
            "sectors",
            List.of(new Column("symbol", SqlType.VARCHAR, false), new Column("sector", SqlType.VARCHAR, false)),
            List.of(0));

    @Test
    void derivesTheSameRowsFromEveryEarlierVersion() {
        List<ReferenceEntry.Change> changes = List.of(
                new ReferenceEntry.Change(0, false, List.of(), List.of(List.of("a", "old"))),
                new ReferenceEntry.Change(1, true, List.of(), List.of(List.of("b", "old"), List.of("c", "old"))),
                new ReferenceEntry.Change(2, false, List.of(List.of("b", "old")), List.of(List.of("d", "new"))),
                new ReferenceEntry.Change(3, false, List.of(), List.of(List.of("c", "new"))));
        ReferenceEntry entry = new ReferenceEntry(TABLE, changes);

        for (int index = 0; index < changes.size(); index++) {
            ReferenceRows base = entry.computeRows(index);
            ReferenceRows derived = entry.applyChanges(base, changes.subList(index + 1, changes.size()));

            assertThat(derived.rowsByPrimaryKey().values()).containsExactly(List.of("c", "new"), List.of("d", "new"));
            assertThat(base).isEqualTo(entry.computeRows(index));
        }
    }
}
