package io.bullpen.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.bullpen.data.ByteSlice;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LogFreezerTest {
    private static final int ACCOUNT_BYTES = 1 << 18;
    private static final int PAGE_BYTES = 1 << 8;
    private static final int FILE_BYTES = 1 << 20;

    /** The stored files of the current store, by number. */
    private Map<Integer, ByteSlice> storedFiles = new HashMap<>();

    private int fetchCount;

    @TempDir
    Path directory;

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4})
    void restoresEachCheckpointAlthoughTheLogChangesDuringItsUpload(int seed) {
        Random random = new Random(seed);
        StateStore store = createStore();
        StateLog log = store.createLog();
        Map<Long, byte[]> chunks = new TreeMap<>();
        for (int checkpoint = 0; checkpoint < 60; checkpoint++) {
            changeLog(log, chunks, random);
            LogFreezer freezer = LogFreezer.forCheckpoint(store);
            ByteSlice logDirectory = freezer.freezeLogs(List.of(log));
            Map<Long, byte[]> frozenChunks = new TreeMap<>(chunks);
            changeLog(log, chunks, random);
            uploadFiles(freezer);
            freezer.listFiles().stream().filter(_ -> random.nextInt(10) == 0).forEach(PageFile::retire);

            if (random.nextInt(5) == 0) {
                store.close();
                store = createStore();
                log = restoreLog(store, logDirectory);
                chunks = frozenChunks;
            }
        }
        assertChunks(log, chunks);
        log.close();
        assertThat(store.getResidentBytes() + store.getFile().getUsedBytes()).isZero();
        store.close();
    }

    @Test
    void uploadsOnlyNewPagesAndTheTail() {
        try (StateStore store = createStore()) {
            StateLog log = store.createLog();
            log.appendBytes(new byte[5 * FILE_BYTES + 10], 0, 5 * FILE_BYTES + 10);
            assertThat(writeCheckpoint(store, log)).isEqualTo(5 * FILE_BYTES + 10);
            assertThat(writeCheckpoint(store, log)).isZero();

            log.appendBytes(new byte[3 * PAGE_BYTES], 0, 3 * PAGE_BYTES);
            log.discardBytes(0, 3 * FILE_BYTES);
            assertThat(writeCheckpoint(store, log)).isEqualTo(3 * PAGE_BYTES + 10);
            assertThat(storedFiles).hasSize(4);
        }
    }

    @Test
    void fetchesOnlyTheFilesThatAreRead() {
        try (StateStore writer = createStore();
                StateStore reader = createStore()) {
            StateLog log = writer.createLog();
            log.appendBytes(new byte[5 * FILE_BYTES], 0, 5 * FILE_BYTES);
            LogFreezer freezer = LogFreezer.forCheckpoint(writer);
            ByteSlice logDirectory = freezer.freezeLogs(List.of(log));
            uploadFiles(freezer);

            StateLog restored = restoreLog(reader, logDirectory);
            restored.discardBytes(0, FILE_BYTES + 1);
            restored.readBytes(3 * FILE_BYTES, new byte[2 * PAGE_BYTES], 0, 2 * PAGE_BYTES);
            assertThat(writeCheckpoint(reader, restored)).isZero();
            assertThat(fetchCount).isEqualTo(1);
        }
    }

    @Test
    void copiesALogThatIsClosedBeforeTheUploadAndLeavesCheckpointsIncremental() {
        try (StateStore store = createStore()) {
            StateLog log = store.createLog();
            Map<Long, byte[]> chunks = new TreeMap<>();
            changeLog(log, chunks, new Random(1));
            writeCheckpoint(store, log);
            LogFreezer freezer = LogFreezer.forCopy(store);
            ByteSlice logDirectory = freezer.freezeLogs(List.of(log));
            assertThat(writeCheckpoint(store, log)).isZero();
            log.close();

            storedFiles.clear();
            uploadFiles(freezer);
            assertThat(store.getResidentBytes()).isZero();
            assertChunks(restoreLog(store, logDirectory), chunks);
        }
    }

    private static void changeLog(StateLog log, Map<Long, byte[]> chunks, Random random) {
        for (long address : new ArrayList<>(chunks.keySet())) {
            if (random.nextInt(20) == 0) {
                assertChunk(log, address, chunks.get(address));
                log.discardBytes(address, chunks.remove(address).length);
            }
        }
        for (int count = random.nextInt(200); count > 0; count--) {
            byte[] bytes = new byte[random.nextInt(1, 3 * PAGE_BYTES)];
            random.nextBytes(bytes);
            chunks.put(log.appendBytes(bytes, 0, bytes.length), bytes);
        }
    }

    private long writeCheckpoint(StateStore store, StateLog log) {
        LogFreezer freezer = LogFreezer.forCheckpoint(store);
        freezer.freezeLogs(List.of(log));
        return uploadFiles(freezer);
    }

    /** Returns the uploaded bytes, and deletes the files that {@code freezer} does not list. */
    private long uploadFiles(LogFreezer freezer) {
        long byteCount = 0;
        for (PageFile file : freezer.listFiles()) {
            if (file.isFrozen()) {
                storedFiles.put(file.getNumber(), file.takeBytes());
                byteCount += storedFiles.get(file.getNumber()).length();
            }
        }
        storedFiles
                .keySet()
                .retainAll(freezer.listFiles().stream().map(PageFile::getNumber).toList());
        return byteCount;
    }

    private StateLog restoreLog(StateStore store, ByteSlice logDirectory) {
        LogRestorer restorer = new LogRestorer(store);
        StateLog log = restorer.openLogs(logDirectory).getFirst();
        Map<Integer, ByteSlice> writerFiles = storedFiles;
        storedFiles = new HashMap<>();
        restorer.getFiles().forEach((number, file) -> {
            storedFiles.put(file.getNumber(), writerFiles.get(number));
            file.setSource(() -> {
                fetchCount++;
                return storedFiles.get(file.getNumber());
            });
        });
        return log;
    }

    private static void assertChunks(StateLog log, Map<Long, byte[]> chunks) {
        assertThat(chunks).isNotEmpty();
        chunks.forEach((address, bytes) -> assertChunk(log, address, bytes));
        assertThat(log.getLiveBytes())
                .isEqualTo(chunks.values().stream()
                        .mapToLong(bytes -> bytes.length)
                        .sum());
    }

    private static void assertChunk(StateLog log, long address, byte[] expected) {
        byte[] actual = new byte[expected.length];
        log.readBytes(address, actual, 0, actual.length);
        assertThat(actual).isEqualTo(expected);
    }

    private StateStore createStore() {
        return new StateStore(new MemoryAccount(ACCOUNT_BYTES, 1), new DiskAccount(directory, 1));
    }
}
