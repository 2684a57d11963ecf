package io.bullpen.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.bullpen.catalog.ReferenceEntry.Change;
import io.bullpen.data.Column;
import io.bullpen.data.SqlType;
import io.bullpen.plan.table.ReferenceTable;
import io.bullpen.plan.table.ReferenceVersion;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReferenceEntryTest {
    private static final List<Column> COLUMNS = List.of(
            new Column("name", SqlType.VARCHAR, false),
            new Column("id", SqlType.BIGINT, false),
            new Column("label", SqlType.VARCHAR, true),
            new Column("lot", SqlType.INT, true),
            new Column("amount", SqlType.ofDecimal(38, 2), true));
    private static final ReferenceTable TABLE = new ReferenceTable("names", COLUMNS, List.of(0));
    private static final int KEY_COUNT = 300;

    /** An entry, and the changes that it should reflect. */
    private record Snapshot(ReferenceEntry entry, List<Change> changes) {}

    /** Any earlier entry may get a successor, as in a dry run, and each must keep its rows whatever happens later. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3, 4, 5, 6, 7, 8})
    void keepsEveryVersionThroughBranchesStagingAndFreeing(int seed) {
        Random random = new Random(seed);
        var table = new ReferenceTable(
                "names", COLUMNS, List.of(List.of(0), List.of(1), List.of(1, 0)).get(seed % 3));
        List<Snapshot> snapshots =
                new ArrayList<>(List.of(new Snapshot(new ReferenceEntry(table, List.of()), List.of())));
        for (int time = 0; time < 120; time++) {
            Snapshot base =
                    random.nextInt(10) == 0 ? snapshots.get(random.nextInt(snapshots.size())) : snapshots.getLast();
            ReferenceEntry entry = base.entry();
            List<Change> changes = new ArrayList<>(base.changes());
            if (random.nextInt(12) == 0) {
                entry = entry.withoutVersionsBefore(time - random.nextInt(20));
            }
            boolean continuation = random.nextInt(5) == 0;
            for (int part = 0; part < 2 && (continuation || random.nextInt(10) == 0); part++) {
                Change staged = drawChange(random, ReferenceEntry.STAGED_NANOS);
                entry = entry.withChange(staged, part > 0);
                snapshots.add(new Snapshot(entry, base.changes()));
                changes.addAll(continuation ? List.of(staged) : List.of());
            }
            long timeNanos =
                    random.nextInt(40) == 0 ? Long.MIN_VALUE : Math.max(time - random.nextInt(3), entry.oldestNanos());
            changes.add(drawChange(random, timeNanos));
            changes.replaceAll(change -> change.withTime(Math.min(change.timeNanos(), timeNanos)));
            snapshots.add(new Snapshot(entry.withChange(changes.getLast(), continuation), changes));
        }

        for (Snapshot snapshot : snapshots) {
            ReferenceEntry entry = snapshot.entry();
            long timeNanos = Math.max(random.nextInt(125), entry.oldestNanos());
            Map<List<Object>, List<Object>> expected = computeRows(table, snapshot.changes(), timeNanos);
            assertHasRows(table, entry.getVersion(timeNanos), expected);
            var decoded = new ReferenceEntry(table, List.copyOf(entry.changes()), entry.oldestNanos(), null, List.of());
            assertHasRows(table, decoded.getVersion(timeNanos), expected);
        }
    }

    @Test
    void refusesAVersionThatHasBeenFreed() {
        ReferenceEntry entry = new ReferenceEntry(TABLE, List.of());
        for (int time = 0; time < 1000; time += 10) {
            entry = entry.withChange(createUpdate(time, 0, 100), false);
        }

        ReferenceEntry freed = entry.withoutVersionsBefore(905);

        assertThat(freed.getUsedBytes()).isLessThan(entry.getUsedBytes() / 5);
        assertThat(freed.getVersion(900).streamRows())
                .allMatch(row -> row.get(3).equals(900L))
                .hasSize(100);
        assertThatThrownBy(() -> freed.getVersion(899)).hasMessageContaining("have been freed");
    }

    @Test
    void readsEarlierVersionsWhileAnotherThreadAppends() {
        var latest = new AtomicReference<>(new ReferenceEntry(TABLE, List.of(createUpdate(0, 0, 50))));
        CompletableFuture<Void> writing = CompletableFuture.runAsync(() -> {
            for (int time = 1; time < 4000; time++) {
                latest.set(latest.get().withChange(createUpdate(time, 0, 50), false));
                latest.set(latest.get().withChange(createUpdate(time, 50 + 10 * time, 10), false));
            }
        });

        Random random = new Random(0);
        do {
            ReferenceEntry entry = latest.get();
            long time = random.nextLong(1 + entry.findLastChangeNanos(Long.MAX_VALUE));
            ReferenceVersion version = entry.getVersion(time);
            for (int key = 0; key < 50; key++) {
                assertThat(version.getRow(version.findRow(List.of("k" + key))).get(3))
                        .isEqualTo(time);
            }
            assertThat(version.findRow(List.of("k" + (60 + 10 * time)))).isEqualTo(ReferenceVersion.NO_ROW);
        } while (!writing.isDone());
        writing.join();
    }

    private static void assertHasRows(
            ReferenceTable table, ReferenceVersion version, Map<List<Object>, List<Object>> expected) {
        assertThat(version.streamRows().toList()).isEqualTo(List.copyOf(expected.values()));
        assertThat(version.getRowCount()).isEqualTo(expected.size());
        for (int index = 0; index < KEY_COUNT; index++) {
            List<Object> key = table.extractKey(createRow(index, null, null, null));
            int row = version.findRow(key);
            assertThat(row == ReferenceVersion.NO_ROW ? null : version.getRow(row))
                    .isEqualTo(expected.get(key));
        }
    }

    private static Map<List<Object>, List<Object>> computeRows(
            ReferenceTable table, List<Change> changes, long timeNanos) {
        Map<List<Object>, List<Object>> rows = new LinkedHashMap<>();
        for (Change change : changes.stream()
                .filter(change -> change.timeNanos() <= timeNanos)
                .toList()) {
            if (change.truncate()) {
                rows.clear();
            }
            change.deletedRows().forEach(texts -> rows.remove(table.extractKey(table.parseRow(texts))));
            change.upsertedRows().stream().map(table::parseRow).forEach(row -> {
                rows.remove(table.extractKey(row));
                rows.put(table.extractKey(row), row);
            });
        }
        return rows;
    }

    private static Change drawChange(Random random, long timeNanos) {
        return new Change(timeNanos, random.nextInt(25) == 0, drawRows(random, 8), drawRows(random, 30));
    }

    private static List<List<String>> drawRows(Random random, int maxCount) {
        return Stream.generate(() -> createRow(
                        random.nextInt(1 + random.nextInt(KEY_COUNT)),
                        random.nextInt(5) == 0 ? null : "株".repeat(random.nextInt(3)),
                        random.nextInt(5) == 0 ? null : (long) random.nextInt(),
                        BigDecimal.valueOf(random.nextLong(), 2)
                                .multiply(BigDecimal.valueOf(random.nextInt(3) * 1000L))))
                .limit(random.nextInt(maxCount))
                .map(ReferenceTable::formatRow)
                .toList();
    }

    private static Change createUpdate(long timeNanos, int firstKey, int keyCount) {
        return new Change(
                timeNanos,
                false,
                List.of(),
                IntStream.range(firstKey, firstKey + keyCount)
                        .mapToObj(key -> ReferenceTable.formatRow(createRow(key, "v" + timeNanos, timeNanos, null)))
                        .toList());
    }

    private static List<Object> createRow(int key, String label, Long lot, BigDecimal amount) {
        return Arrays.asList("k" + key, (key - 7L) << 29, label, lot, amount);
    }
}
