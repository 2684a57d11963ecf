package io.bullpen.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.bullpen.data.ByteSlice;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StateFreezerTest {
    private static final int FILE_BYTES = 1 << 20;
    private static final int ENTRY_BYTES = 1 << 10;

    /** The stored files of the current store, by number. */
    private Map<Integer, ByteSlice> storedFiles = new HashMap<>();

    private int fetchCount;

    @TempDir
    Path directory;

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 6})
    void restoresEachCheckpointAlthoughTheStateChangesDuringItsUpload(int seed) {
        Random random = new Random(seed);
        StateStore store = createStore(1L << random.nextInt(14, 28));
        StoreModel model = new StoreModel(store.createSpace());
        for (int checkpoint = 0; checkpoint < 60; checkpoint++) {
            changeContents(model, random);
            StateFreezer freezer = StateFreezer.forCheckpoint(store);
            ByteSlice frozen = freezer.freezeSpaces(List.of(model.getSpace()));
            StoreModel.Contents frozenContents = model.copyContents();
            changeContents(model, random);
            uploadFiles(freezer);
            freezer.listFiles().stream().filter(_ -> random.nextInt(10) == 0).forEach(PageFile::retire);

            if (random.nextInt(5) == 0) {
                store.close();
                assertThat(store.getResidentBytes()).isZero();
                store = createStore(1L << random.nextInt(14, 28));
                model = new StoreModel(restoreSpace(store, frozen), frozenContents);
            }
        }
        model.assertContents();
        model.getSpace().close();
        assertThat(store.getResidentBytes() + store.getFile().getUsedBytes()).isZero();
        store.close();
    }

    @Test
    void uploadsOnlyNewEntriesAndTheTail() {
        try (StateStore store = createStore(1 << 22)) {
            StateSpace space = store.createSpace();
            EntryLog log = appendEntries(space, 5 * FILE_BYTES);
            assertThat(writeCheckpoint(space)).isEqualTo(5 * FILE_BYTES);
            assertThat(writeCheckpoint(space)).isZero();

            long end = log.getEndPosition();
            appendEntries(space, 30 * ENTRY_BYTES);
            log.discardBefore(end);
            assertThat(writeCheckpoint(space)).isBetween(30L * ENTRY_BYTES, 34L * ENTRY_BYTES);
            assertThat(storedFiles.size()).isLessThanOrEqualTo(2);
        }
    }

    @Test
    void uploadsATableInProportionToItsChangesAndBoundsItsGarbage() {
        int recordCount = 50_000;
        int recordBytes = 128;
        int changedCount = 500;
        int checkpointCount = 400;
        Random random = new Random(1);
        try (StateStore store = createStore(1 << 30)) {
            StateSpace space = store.createSpace();
            RecordTable table = space.openTable("table");
            table.writeRecords(
                    IntStream.range(0, recordCount).toArray(), recordCount, recordBytes, new long[recordCount]);
            writeCheckpoint(space);

            long uploadedBytes = 0;
            for (int checkpoint = 0; checkpoint < checkpointCount; checkpoint++) {
                table.writeRecords(
                        random.ints(changedCount, 0, recordCount).toArray(), changedCount, 0, new long[changedCount]);
                space.releaseAddresses();
                uploadedBytes += writeCheckpoint(space);
                assertThat(store.getResidentBytes()).isLessThan(2L * recordCount * recordBytes);
            }
            // The cleaner moves at most one byte per byte that it frees, and the journal has up to 24 bytes per move.
            assertThat(uploadedBytes).isLessThan(2L * checkpointCount * changedCount * (recordBytes + 2 * 24));
        }
    }

    /** Most restores fall into a pass over the unchanged records, and the journal goes through many. */
    @Test
    void restoresALargeTableWhileItsJournalIsReplaced() {
        int idCount = 20_000;
        Random random = new Random(1);
        long[] expected = new long[idCount];
        StateStore store = createStore(1 << 30);
        StateSpace space = store.createSpace();
        for (int checkpoint = 0; checkpoint < 120; checkpoint++) {
            RecordTable table = space.openTable("table");
            for (int id :
                    random.ints(checkpoint == 0 ? idCount : 3000, 0, idCount).toArray()) {
                expected[id] = random.nextInt(4) == 0 ? 0 : random.nextLong();
                if (expected[id] == 0) {
                    table.removeRecord(id);
                } else {
                    Memory.putLong(table.resizeRecord(id, Long.BYTES * random.nextInt(1, 5)), expected[id]);
                }
            }
            space.releaseAddresses();
            StateFreezer freezer = StateFreezer.forCheckpoint(store);
            ByteSlice frozen = freezer.freezeSpaces(List.of(space));
            uploadFiles(freezer);
            if (checkpoint % 7 == 6) {
                store.close();
                store = createStore(1 << 30);
                space = restoreSpace(store, frozen);
                RecordTable restored = space.openTable("table");
                assertThat(IntStream.range(0, idCount)
                                .mapToLong(id -> Memory.getLong(restored.readRecord(id)))
                                .toArray())
                        .isEqualTo(expected);
            }
            assertThat(space.openLog("table" + RecordTable.JOURNAL_SUFFIX).getLiveBytes())
                    .isLessThan(32L * idCount);
            space.releaseAddresses();
        }
        store.close();
    }

    @Test
    void fetchesOnlyTheFilesThatAreRead() {
        try (StateStore writer = createStore(1 << 18);
                StateStore reader = createStore(1 << 18)) {
            StateSpace space = writer.createSpace();
            appendEntries(space, FILE_BYTES);
            long discarded = space.openLog("log").getEndPosition();
            appendEntries(space, 2 * FILE_BYTES);
            long read = space.openLog("log").getEndPosition();
            appendEntries(space, 2 * FILE_BYTES);
            StateFreezer freezer = StateFreezer.forCheckpoint(writer);
            ByteSlice frozen = freezer.freezeSpaces(List.of(space));
            uploadFiles(freezer);

            StateSpace restored = restoreSpace(reader, frozen);
            restored.openLog("log").discardBefore(discarded);
            restored.openLog("log").getAddress(restored.openLog("log").getNextPosition(read, 0));
            assertThat(writeCheckpoint(restored)).isZero();
            assertThat(fetchCount).isEqualTo(1);
        }
    }

    @Test
    void copiesASpaceThatIsClosedBeforeTheUploadAndLeavesCheckpointsIncremental() {
        try (StateStore store = createStore(1 << 18)) {
            StoreModel model = new StoreModel(store.createSpace());
            changeContents(model, new Random(1));
            writeCheckpoint(model.getSpace());
            StateFreezer freezer = StateFreezer.forCopy(store);
            ByteSlice frozen = freezer.freezeSpaces(List.of(model.getSpace()));
            assertThat(writeCheckpoint(model.getSpace())).isZero();
            model.getSpace().close();

            storedFiles.clear();
            uploadFiles(freezer);
            assertThat(store.getResidentBytes()).isZero();
            new StoreModel(restoreSpace(store, frozen), model.copyContents()).assertContents();
        }
    }

    @Test
    void restoresASharedSpaceOnceAndDropsUnopenedStructures() {
        try (StateStore store = createStore(1 << 18)) {
            StateSpace space = new StoreModel(store.createSpace()).getSpace();
            StateFreezer freezer = StateFreezer.forCheckpoint(store);
            StateRestorer restorer = new StateRestorer(store);
            StateSpace first =
                    restorer.openSpaces(freezer.freezeSpaces(List.of(space))).getFirst();
            assertThat(restorer.openSpaces(freezer.freezeSpaces(List.of(space))))
                    .containsExactly(first);

            first.markStructuresUnopened();
            first.openTable("table");
            first.dropUnopenedStructures();
            assertThat(first.listStructures()).hasSize(2);
            assertThat(first.hasStructure("log")).isFalse();
            assertThat(List.of(first.release(), first.release())).containsExactly(false, true);
        }
    }

    private static void changeContents(StoreModel model, Random random) {
        for (int count = random.nextInt(30); count >= 0; count--) {
            model.changeContents(random);
        }
    }

    private static EntryLog appendEntries(StateSpace space, int byteCount) {
        EntryLog log = space.openLog("log");
        for (int done = 0; done < byteCount; done += ENTRY_BYTES) {
            log.appendEntry(ENTRY_BYTES);
            space.releaseAddresses();
        }
        return log;
    }

    private long writeCheckpoint(StateSpace space) {
        StateFreezer freezer = StateFreezer.forCheckpoint(space.getStore());
        freezer.freezeSpaces(List.of(space));
        return uploadFiles(freezer);
    }

    /** Returns the uploaded bytes, and deletes the files that {@code freezer} does not list. */
    private long uploadFiles(StateFreezer freezer) {
        long byteCount = 0;
        for (PageFile file : freezer.listFiles()) {
            if (file.isFrozen()) {
                storedFiles.put(file.getNumber(), PageFileCodec.decompressPages(file.takeCompressedBytes()));
                byteCount += storedFiles.get(file.getNumber()).length();
            }
        }
        storedFiles
                .keySet()
                .retainAll(freezer.listFiles().stream().map(PageFile::getNumber).toList());
        return byteCount;
    }

    private StateSpace restoreSpace(StateStore store, ByteSlice frozen) {
        StateRestorer restorer = new StateRestorer(store);
        StateSpace space = restorer.openSpaces(frozen).getFirst();
        Map<Integer, ByteSlice> writerFiles = storedFiles;
        storedFiles = new HashMap<>();
        restorer.getFiles().forEach((number, file) -> {
            storedFiles.put(file.getNumber(), writerFiles.get(number));
            file.setSource(() -> {
                fetchCount++;
                return storedFiles.get(file.getNumber());
            });
        });
        return space;
    }

    private StateStore createStore(long limitBytes) {
        return new StateStore(new MemoryAccount(limitBytes, 1), new DiskAccount(directory, 1));
    }
}
