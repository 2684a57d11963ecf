package io.bullpen.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StateStoreTest {
    private static final int ACCOUNT_BYTES = 1 << 20;
    private static final int PAGE_BYTES = 1 << 10;

    private final Queue<Runnable> transfers = new ArrayDeque<>();

    @TempDir
    Path directory;

    private record Chunk(StateLog log, long address, byte[] bytes) {}

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void returnsTheAppendedBytesWhileTransfersAreDelayed(int seed) {
        Random random = new Random(seed);
        runRandomCalls(random, transfers::add, () -> {
            while (!transfers.isEmpty() && random.nextInt(3) < seed - 1) {
                transfers.remove().run();
            }
        });
    }

    @Test
    void returnsTheAppendedBytesWhileAnotherThreadTransfersPages() {
        try (ExecutorService thread = Executors.newSingleThreadExecutor()) {
            runRandomCalls(new Random(4), thread, () -> {});
        }
    }

    @Test
    void fillsTheAccountBeforeItEvictsAndKeepsShortLogsInMemory() {
        try (StateStore store = createStore(Runnable::run)) {
            StateLog longLog = store.createLog();
            StateLog shortLog = store.createLog();
            appendZeros(longLog, ACCOUNT_BYTES / 100 * 93);
            assertThat(store.getFile().getUsedBytes()).isZero();

            appendZeros(longLog, 3 * ACCOUNT_BYTES);
            appendZeros(shortLog, 100 * PAGE_BYTES);
            long residentBytes = store.getResidentBytes();
            shortLog.close();
            assertThat(store.getResidentBytes()).isEqualTo(residentBytes - 100 * PAGE_BYTES);
        }
    }

    @Test
    void loadsARangeInOneTransferAndWritesNoPageTwice() {
        try (StateStore store = createStore(transfers::add)) {
            StateLog log = store.createLog();
            appendZeros(log, 4 * ACCOUNT_BYTES);
            log.discardBytes(0, 2 * ACCOUNT_BYTES);
            transfers.forEach(Runnable::run);
            store.evictPages();
            transfers.clear();
            long fileBytes = store.getFile().getUsedBytes();
            long residentBytes = store.getResidentBytes();

            log.prefetchBytes(2 * ACCOUNT_BYTES, 2 * ACCOUNT_BYTES + 50 * PAGE_BYTES);
            assertThat(transfers).hasSize(1);
            assertThat(store.getResidentBytes()).isEqualTo(residentBytes + 50 * PAGE_BYTES);

            log.prefetchBytes(2 * ACCOUNT_BYTES, 4 * ACCOUNT_BYTES);
            assertThat(store.getResidentBytes()).isLessThan(ACCOUNT_BYTES);
            assertThat(store.getFile().getUsedBytes()).isBetween(fileBytes, fileBytes + residentBytes);
        }
    }

    @Test
    void givesAShortLogASmallFrame() {
        try (StateStore store = StateStore.createUnlimited()) {
            appendZeros(store.createLog(), 100);
            assertThat(store.getResidentBytes()).isEqualTo(128);
        }
    }

    @Test
    void keepsPagesInMemoryWhileTheDiskFails() throws IOException {
        Files.createFile(directory.resolve("spill"));
        try (StateStore store = createStore(Runnable::run)) {
            StateLog log = store.createLog();
            appendZeros(log, ACCOUNT_BYTES / 4 * 5);
            assertThatThrownBy(store::requireEviction).isInstanceOf(IOException.class);
            assertThat(store.getResidentBytes()).isEqualTo(ACCOUNT_BYTES / 4 * 5);
            assertThatThrownBy(() -> appendZeros(log, ACCOUNT_BYTES)).isInstanceOf(MemoryExhaustedException.class);

            Files.delete(directory.resolve("spill"));
            store.requireEviction();
            assertThat(store.getResidentBytes()).isLessThan(ACCOUNT_BYTES);
        }
    }

    @Test
    void rejectsAddressesOutsideTheLog() {
        try (StateStore store = StateStore.createUnlimited()) {
            StateLog log = store.createLog();
            appendZeros(log, 100);

            assertThatThrownBy(() -> log.discardBytes(-1, 1)).hasMessageContaining("ends at 100");
            assertThatThrownBy(() -> log.readBytes(99, new byte[2], 0, 2)).hasMessageContaining("ends at 100");
        }
    }

    private void runRandomCalls(Random random, Executor executor, Runnable afterCall) {
        try (StateStore store = createStore(executor)) {
            List<StateLog> logs = Stream.generate(store::createLog).limit(3).toList();
            List<Chunk> chunks = new ArrayList<>();
            for (int call = 0; call < 20_000; call++) {
                if (chunks.isEmpty() || random.nextInt(3) == 0) {
                    byte[] bytes = new byte[random.nextInt(4 * PAGE_BYTES)];
                    random.nextBytes(bytes);
                    StateLog log = logs.get(random.nextInt(logs.size()));
                    chunks.add(new Chunk(log, log.appendBytes(bytes, 0, bytes.length), bytes));
                } else {
                    accessChunk(chunks, random);
                }
                afterCall.run();
                assertThat(store.getReservation().getReservedBytes())
                        .isEqualTo(store.getResidentBytes())
                        .isLessThanOrEqualTo(ACCOUNT_BYTES);
            }
            assertThat(store.getFile().getUsedBytes()).isGreaterThan(4L * ACCOUNT_BYTES);
            assertThat(logs.stream().mapToLong(StateLog::getLiveBytes).sum())
                    .isEqualTo(chunks.stream()
                            .mapToLong(chunk -> chunk.bytes().length)
                            .sum());

            chunks.forEach(chunk -> chunk.log().discardBytes(chunk.address(), chunk.bytes().length));
            assertThat(store.getResidentBytes()).isLessThanOrEqualTo((long) logs.size() * PAGE_BYTES);
            assertThat(store.getFile().getUsedBytes()).isZero();
        }
    }

    private static void accessChunk(List<Chunk> chunks, Random random) {
        int index = random.nextInt(chunks.size());
        Chunk chunk = chunks.get(index);
        int length = chunk.bytes().length;
        if (random.nextBoolean()) {
            chunk.log().prefetchBytes(chunk.address(), chunk.address() + random.nextInt(8 * PAGE_BYTES));
        }
        if (random.nextBoolean()) {
            byte[] actual = new byte[length];
            chunk.log().readBytes(chunk.address(), actual, 0, length);
            assertThat(actual).isEqualTo(chunk.bytes());
        }
        if (random.nextInt(4) == 0) {
            chunks.remove(index).log().discardBytes(chunk.address(), length);
        }
    }

    private StateStore createStore(Executor executor) {
        return new StateStore(
                new MemoryAccount(ACCOUNT_BYTES, 1), new DiskAccount(directory.resolve("spill"), 1, executor));
    }

    private static void appendZeros(StateLog log, int length) {
        log.appendBytes(new byte[length], 0, length);
    }
}
