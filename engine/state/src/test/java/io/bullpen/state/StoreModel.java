package io.bullpen.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;

/** Makes random calls to one structure of each kind, and compares every result with arrays on the heap. */
final class StoreModel {
    private static final int ID_COUNT = 3000;
    private static final int ARRAY_RECORD_BYTES = 24;

    private final StateSpace space;
    private final RecordTable table;
    private final RecordArray array;
    private final EntryLog log;

    // No array in these maps is ever changed, so that copies can share them.
    private final NavigableMap<Integer, byte[]> records = new TreeMap<>();
    private final NavigableMap<Integer, byte[]> arrayRecords = new TreeMap<>();
    private final NavigableMap<Long, byte[]> entries = new TreeMap<>();

    /** The expected contents at one time. */
    record Contents(Map<Integer, byte[]> records, Map<Integer, byte[]> arrayRecords, Map<Long, byte[]> entries) {}

    StoreModel(StateSpace space) {
        this.space = space;
        table = space.openTable("table");
        array = space.openArray("array", ARRAY_RECORD_BYTES);
        log = space.openLog("log");
    }

    StoreModel(StateSpace space, Contents contents) {
        this(space);
        records.putAll(contents.records());
        arrayRecords.putAll(contents.arrayRecords());
        entries.putAll(contents.entries());
    }

    StateSpace getSpace() {
        return space;
    }

    Contents copyContents() {
        return new Contents(new TreeMap<>(records), new TreeMap<>(arrayRecords), new TreeMap<>(entries));
    }

    /** Makes a few calls, and releases the addresses. */
    void changeContents(Random random) {
        for (int count = random.nextInt(1, 4); count > 0; count--) {
            switch (random.nextInt(7)) {
                case 0, 1 -> writeRecords(random);
                case 2 -> assertRecords(drawIds(random, ID_COUNT));
                case 3 -> resizeRecords(random);
                case 4 -> writeArrayRecords(random);
                case 5 -> appendEntries(random);
                default -> discardEntries(random);
            }
        }
        space.releaseAddresses();
    }

    void assertContents() {
        BitSet ids = new BitSet();
        table.markIds(ids);
        assertThat(ids.stream().boxed().toList()).isEqualTo(List.copyOf(records.keySet()));
        assertThat(table.getRecordCount()).isEqualTo(records.size());
        assertThat(table.getLiveBytes()).isEqualTo(countBytes(records));
        for (int id = table.findNextId(0); id >= 0; id = table.findNextId(id + 1)) {
            assertBytes(table.readRecord(id), records.get(id));
            space.releaseAddresses();
        }
        for (int index = 0; index < array.getCapacity(); index++) {
            assertBytes(array.readRecord(index), arrayRecords.getOrDefault(index, new byte[ARRAY_RECORD_BYTES]));
        }
        long position = log.getFirstPosition();
        for (Map.Entry<Long, byte[]> entry : entries.entrySet()) {
            assertThat(position).isEqualTo(entry.getKey());
            assertBytes(log.getAddress(position), entry.getValue());
            position = log.getNextPosition(position, entry.getValue().length);
            space.releaseAddresses();
        }
        assertThat(position).isEqualTo(log.getEndPosition());
        assertThat(log.getLiveBytes()).isEqualTo(countBytes(entries));
        space.releaseAddresses();
    }

    private void writeRecords(Random random) {
        int[] ids = drawIds(random, ID_COUNT);
        long[] addresses = new long[ids.length];
        int initialBytes = drawSize(random);
        table.writeRecords(ids, ids.length, initialBytes, addresses);
        for (int i = 0; i < ids.length; i++) {
            byte[] previous = records.getOrDefault(ids[i], new byte[initialBytes]);
            assertBytes(addresses[i], previous);
            records.put(ids[i], overwriteBytes(addresses[i], previous.length, random));
        }
    }

    private void assertRecords(int[] ids) {
        long[] addresses = new long[ids.length];
        if (ids.length % 2 == 0) {
            table.readRecords(ids, ids.length, addresses);
        } else {
            table.readRecordsForUpdate(ids, ids.length, addresses);
        }
        for (int i = 0; i < ids.length; i++) {
            byte[] expected = records.getOrDefault(ids[i], new byte[0]);
            assertThat(table.getRecordBytes(ids[i])).isEqualTo(expected.length);
            assertThat(addresses[i] == Memory.ZEROS).isEqualTo(expected.length == 0);
            assertBytes(addresses[i], expected);
        }
    }

    private void resizeRecords(Random random) {
        for (int id : drawIds(random, ID_COUNT)) {
            int size = random.nextInt(2000) == 0 ? 100_000 : drawSize(random);
            byte[] previous = records.getOrDefault(id, new byte[0]);
            long previousAddress = table.readRecord(id);
            if (random.nextInt(3) == 0) {
                table.removeRecord(id);
                records.remove(id);
            } else if (random.nextInt(10) == 0) {
                assertThat(records.put(table.addRecord(size), new byte[size])).isNull();
            } else {
                records.put(id, Arrays.copyOf(previous, size));
                assertBytes(table.resizeRecord(id, size), records.get(id));
            }
            assertBytes(previousAddress, previous);
        }
    }

    private void writeArrayRecords(Random random) {
        if (random.nextInt(100) == 0) {
            array.clear();
            arrayRecords.clear();
        }
        array.ensureCapacity(Math.min(ID_COUNT, array.getCapacity() + random.nextInt(1, 20)));
        int[] indexes = drawIds(random, array.getCapacity());
        long[] addresses = new long[indexes.length];
        array.writeRecords(indexes, indexes.length, addresses);
        for (int i = 0; i < indexes.length; i++) {
            assertBytes(addresses[i], arrayRecords.getOrDefault(indexes[i], new byte[ARRAY_RECORD_BYTES]));
            arrayRecords.put(indexes[i], overwriteBytes(addresses[i], ARRAY_RECORD_BYTES, random));
            int last = indexes[i] + array.countAdjacent(indexes[i]) - 1;
            assertThat(array.readRecord(last) - addresses[i])
                    .isEqualTo((long) (last - indexes[i]) * ARRAY_RECORD_BYTES);
        }
    }

    private void appendEntries(Random random) {
        for (int count = random.nextInt(40); count > 0; count--) {
            int size = random.nextInt(1000) == 0 ? (1 << 16) + 8 * random.nextInt(-1, 2) : drawSize(random);
            long end = log.getEndPosition();
            long position = log.appendEntry(size);
            assertThat(log.getNextPosition(end, 0)).isEqualTo(position);
            entries.put(position, overwriteBytes(log.getAddress(position), size, random));
        }
    }

    private void discardEntries(Random random) {
        List<Long> all = new ArrayList<>(entries.keySet());
        if (all.isEmpty()) {
            return;
        }
        long[] positions = random.ints(10, 0, all.size()).mapToLong(all::get).toArray();
        long[] addresses = new long[positions.length];
        log.prefetchEntries(positions[0], positions[0] + (4 << 16));
        log.getAddresses(positions, positions.length, addresses);
        int discardedCount = random.nextInt(200) == 0 ? all.size() : Math.min(all.size(), random.nextInt(25));
        long limit = discardedCount == all.size() ? log.getEndPosition() : all.get(discardedCount);
        log.discardBefore(limit);
        for (int i = 0; i < positions.length; i++) {
            assertBytes(addresses[i], entries.get(positions[i]));
        }
        entries.headMap(limit).clear();
    }

    /** Low IDs are frequent, and so repeat. */
    private static int[] drawIds(Random random, int idCount) {
        return random.doubles(random.nextInt(80))
                .mapToInt(fraction -> (int) (idCount * fraction * fraction))
                .toArray();
    }

    private static int drawSize(Random random) {
        return Long.BYTES * random.nextInt(1, random.nextInt(10) == 0 ? 200 : 30);
    }

    private static byte[] overwriteBytes(long address, int length, Random random) {
        byte[] bytes = new byte[length];
        random.nextBytes(bytes);
        Memory.writeBytes(bytes, 0, address, length);
        return bytes;
    }

    private static void assertBytes(long address, byte[] expected) {
        byte[] actual = new byte[expected.length];
        Memory.readBytes(address, actual, 0, actual.length);
        if (!Arrays.equals(actual, expected)) {
            assertThat(actual).isEqualTo(expected);
        }
    }

    private static long countBytes(Map<?, byte[]> contents) {
        return contents.values().stream().mapToLong(bytes -> bytes.length).sum();
    }
}
