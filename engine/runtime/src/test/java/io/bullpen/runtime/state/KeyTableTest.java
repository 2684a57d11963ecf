package io.bullpen.runtime.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.bullpen.data.ByteReader;
import io.bullpen.data.ByteWriter;
import io.bullpen.data.EvaluationError;
import io.bullpen.data.SqlType;
import io.bullpen.data.Vector;
import io.bullpen.state.DiskAccount;
import io.bullpen.state.MemoryAccount;
import io.bullpen.state.StateSpace;
import io.bullpen.state.StateStore;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class KeyTableTest {
    private final SplittableRandom random = new SplittableRandom(1);

    static Stream<List<SqlType>> listKeyTypes() {
        return Stream.of(
                List.of(),
                List.of(SqlType.VARCHAR),
                List.of(SqlType.BIGINT),
                List.of(SqlType.DOUBLE),
                List.of(SqlType.ofDecimal(38, 2)),
                List.of(SqlType.VARCHAR, SqlType.BOOLEAN, SqlType.VARCHAR),
                List.of(SqlType.INT, SqlType.ofDecimal(30, 0)));
    }

    /** Several pairs of this many keys have equal 32-bit hashes. */
    @Test
    void keepsMoreKeysThanFitTheMemory(@TempDir Path directory) {
        int keyCount = 400_000;
        int rowCount = 1000;
        MemoryAccount account = new MemoryAccount(1 << 20, 16 << 20, 1);
        try (StateStore store = new StateStore(account, new DiskAccount(directory, 1))) {
            KeyTable table = new StoredKeys(store.createSpace(), List.of(SqlType.VARCHAR)).getTable();
            for (int start = 0; start < 2 * keyCount; start += rowCount) {
                int[] expectedIds = IntStream.range(start % keyCount, start % keyCount + rowCount)
                        .toArray();
                List<String> names = Arrays.stream(expectedIds)
                        .mapToObj(id -> "a name of some length, number " + id)
                        .toList();
                int[] ids = new int[rowCount];
                table.internKeys(new Vector[] {Vector.of(SqlType.VARCHAR, names)}, rowCount, ids);
                assertThat(ids).isEqualTo(expectedIds);
                assertThat(table.gatherKeys(ids, 1)[0].getObject(0)).isEqualTo(names.getFirst());
                assertThat(store.getReservation().getReservedBytes()).isLessThan(1 << 19);
            }
            assertThat(store.getFile().getUsedBytes()).isPositive();
        }
    }

    @ParameterizedTest
    @MethodSource("listKeyTypes")
    void keepsIdsAcrossSweepsPagingAndRestores(List<SqlType> types) {
        StateSpace space = StateStore.createUnlimited().createSpace();
        KeyRecords records = new KeyRecords(space.openTable("keys"));
        KeyTable table = new KeyTable(types, true, records);
        Map<List<Object>, Integer> expectedIds = new HashMap<>();
        int maxKeyCount = 0;
        for (int batch = 1; batch <= 200; batch++) {
            int rowCount = random.nextInt(1, 100);
            Vector[] keys = drawKeys(types, rowCount);
            int[] keyIds = new int[rowCount];
            table.internKeys(keys, rowCount, keyIds);
            Vector[] stored = table.gatherKeys(keyIds, rowCount);
            for (int row = 0; row < rowCount; row++) {
                expectedIds.putIfAbsent(getKey(keys, row), keyIds[row]);
                assertThat(keyIds[row]).isEqualTo(expectedIds.get(getKey(keys, row)));
                assertThat(getKey(stored, row)).isEqualTo(getKey(keys, row));
            }
            maxKeyCount = Math.max(maxKeyCount, expectedIds.size());
            assertThat(table.size()).isLessThanOrEqualTo(maxKeyCount);
            if (random.nextInt(5) == 0) {
                expectedIds.values().removeIf(_ -> random.nextBoolean());
                BitSet liveIds = new BitSet();
                expectedIds.values().forEach(liveIds::set);
                table.retainIds(liveIds);
            }
            if (table.isPaged() && batch % 3 == 0) {
                int[] removedIds = expectedIds.values().stream()
                        .mapToInt(id -> id)
                        .filter(id -> id % 4 == rowCount % 4)
                        .toArray();
                expectedIds.values().removeIf(id -> id % 4 == rowCount % 4);
                table.removePagedKeys(removedIds);
                assertThat(table.countKeys()).isEqualTo(expectedIds.size());
            }
            if (random.nextInt(8) == 0) {
                table.pageKeys(space);
            } else if (random.nextInt(8) == 0) {
                table.writeNewKeys();
                space.getHashIndex().clear();
                table = random.nextBoolean() ? table : new KeyTable(types, true, records);
                table.loadKeys();
            }
            assertThat(table.listIds())
                    .isEqualTo(expectedIds.values().stream()
                            .mapToInt(id -> id)
                            .sorted()
                            .toArray());
        }
    }

    @ParameterizedTest
    @MethodSource("listKeyTypes")
    void assignsIdsInOrderOfFirstAppearanceAcrossDictionariesAndCompaction(List<SqlType> types) {
        KeyTable table = new KeyTable(types);
        List<List<Object>> expectedKeys = new ArrayList<>();
        for (int batch = 1; batch <= 40; batch++) {
            int rowCount = random.nextInt(1, 200);
            Vector[] keys = drawKeys(types, rowCount);
            int[] keyIds = new int[rowCount];
            table.internKeys(keys, rowCount, keyIds);
            for (int row = 0; row < rowCount; row++) {
                if (!expectedKeys.contains(getKey(keys, row))) {
                    expectedKeys.add(getKey(keys, row));
                }
                assertThat(keyIds[row]).isEqualTo(expectedKeys.indexOf(getKey(keys, row)));
            }
            if (batch % 10 == 0) {
                int[] retained = IntStream.range(0, table.size())
                        .filter(_ -> random.nextBoolean())
                        .toArray();
                table.retainKeys(retained, retained.length);
                expectedKeys = new ArrayList<>(
                        Arrays.stream(retained).mapToObj(expectedKeys::get).toList());
            }
            assertThat(table.size()).isEqualTo(expectedKeys.size());
        }
    }

    @ParameterizedTest
    @MethodSource("listKeyTypes")
    void readsWrittenKeys(List<SqlType> types) {
        KeyTable table = new KeyTable(types);
        int[] keyIds = new int[100];
        for (int batch = 0; batch < 10; batch++) {
            Vector[] keys = drawKeys(types, keyIds.length);
            table.internKeys(keys, keyIds.length, keyIds);
            ByteWriter bytes = new ByteWriter();
            table.writeKeys(bytes, keyIds, keyIds.length);
            Vector[] restored = new KeyTable(types).readKeys(new ByteReader(bytes.toSlice()), keyIds.length);
            for (int row = 0; row < keyIds.length; row++) {
                assertThat(getKey(restored, row)).isEqualTo(getKey(keys, row));
            }
        }
    }

    @Test
    void keepsIdsOfNumberPairsWhileTheirRangesGrowAndNullsAppear() {
        KeyTable table = new KeyTable(List.of(SqlType.BIGINT, SqlType.INT));
        Map<List<Object>, Integer> expectedIds = new HashMap<>();
        int[] keyIds = new int[20];
        for (int batch = 1; batch < 1000; batch++) {
            Vector[] keys = {
                Vector.of(
                        SqlType.BIGINT,
                        random.longs(keyIds.length, 1_000_000 - batch, 1_000_000 + batch)
                                .boxed()
                                .toList()),
                Vector.of(
                        SqlType.INT,
                        random.longs(keyIds.length, batch < 900 ? 0 : -1, 2 + batch / 100)
                                .boxed()
                                .toList())
            };
            if (batch > 300 && random.nextBoolean()) {
                keys[batch % 2].setMark(random.nextInt(keyIds.length), Vector.NULL);
            }

            table.internKeys(keys, keyIds.length, keyIds);

            for (int row = 0; row < keyIds.length; row++) {
                assertThat(keyIds[row])
                        .isEqualTo(expectedIds.computeIfAbsent(getKey(keys, row), _ -> expectedIds.size()));
            }
        }
    }

    @Test
    void keepsIdsOfStringPairsWhileTheirDictionariesGrow() {
        KeyTable table = new KeyTable(List.of(SqlType.VARCHAR, SqlType.VARCHAR));
        Vector[] keys = {new Vector(SqlType.VARCHAR), new Vector(SqlType.VARCHAR)};
        Map<List<Object>, Integer> expectedIds = new HashMap<>();
        int[] keyIds = new int[1];
        for (int batch = 0; batch < 20_000; batch++) {
            for (Vector key : keys) {
                int value = random.nextInt(random.nextBoolean() ? 4 : 1 + batch / 100);
                key.reset(1);
                key.setObject(
                        0,
                        switch (value) {
                            case 0 -> null;
                            case 1 -> EvaluationError.OVERFLOW;
                            default -> "v" + value;
                        });
            }
            table.internKeys(keys, 1, keyIds);
            expectedIds.putIfAbsent(getKey(keys, 0), expectedIds.size());
            assertThat(keyIds[0]).isEqualTo(expectedIds.get(getKey(keys, 0)));
        }
    }

    private Vector[] drawKeys(List<SqlType> types, int rowCount) {
        double probability = random.nextBoolean() ? 0 : 0.2;
        return types.stream()
                .map(type -> Vector.of(
                        type,
                        Stream.generate(() -> random.nextDouble() < probability
                                        ? null
                                        : RandomValues.drawValue(random, type, probability))
                                .limit(rowCount)
                                .toList()))
                .toArray(Vector[]::new);
    }

    private static List<Object> getKey(Vector[] keys, int row) {
        return Arrays.stream(keys).map(key -> key.getObject(row)).toList();
    }
}
