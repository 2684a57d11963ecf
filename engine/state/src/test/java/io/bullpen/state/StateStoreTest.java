package io.bullpen.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StateStoreTest {
    private static final int LIMIT_BYTES = 1 << 20;
    private static final int PAGE_BYTES = 1 << 10;

    private final MemoryAccount account = new MemoryAccount(LIMIT_BYTES, 1);
    private final Queue<Runnable> transfers = new ArrayDeque<>();

    @TempDir
    Path directory;

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void returnsTheWrittenBytesWhileTransfersAreDelayed(int seed) {
        Random random = new Random(seed);
        try (StateStore store = createStore(transfers::add)) {
            List<StoreModel> models = IntStream.range(0, 3)
                    .mapToObj(_ -> new StoreModel(store.createSpace()))
                    .toList();
            models.forEach(model -> model.getSpace().releaseAddresses());
            for (int call = 0; call < 3000; call++) {
                models.get(random.nextInt(models.size())).changeContents(random);
                assertThat(account.getPageCache().getResidentBytes()).isLessThanOrEqualTo(LIMIT_BYTES);
                while (!transfers.isEmpty() && random.nextInt(3) < seed - 1) {
                    transfers.remove().run();
                }
            }
            assertThat(store.getFile().getUsedBytes()).isGreaterThan(LIMIT_BYTES);
            models.forEach(StoreModel::assertContents);

            models.forEach(model -> model.getSpace().close());
            transfers.forEach(Runnable::run);
            assertThat(store.getResidentBytes() + store.getFile().getUsedBytes())
                    .isZero();
        }
    }

    @Test
    void sharesTheMemoryAmongThreadsAndStores() {
        try (ExecutorService disk = Executors.newFixedThreadPool(2);
                ExecutorService users = Executors.newFixedThreadPool(4);
                StateStore first = createStore(disk);
                StateStore second = createStore(disk)) {
            IntStream.range(0, 4)
                    .mapToObj(seed -> CompletableFuture.runAsync(
                            () -> {
                                Random random = new Random(seed);
                                StoreModel model = new StoreModel((seed < 2 ? first : second).createSpace());
                                for (int call = 0; call < 2000; call++) {
                                    model.changeContents(random);
                                }
                                model.assertContents();
                            },
                            users))
                    .toList()
                    .forEach(CompletableFuture::join);
            assertThat(first.getFile().getUsedBytes()).isPositive();
        }
        assertThat(account.getPageCache().getResidentBytes()).isZero();
    }

    @Test
    void fillsTheMemoryBeforeItEvictsAndKeepsTheRecordsInUse() {
        try (StateStore store = createStore(Runnable::run);
                StateStore idleStore = createStore(Runnable::run)) {
            StateSpace idle = idleStore.createSpace();
            appendZeros(idle, LIMIT_BYTES / 100 * 95);
            assertThat(idleStore.getFile().getUsedBytes()).isZero();

            // A stored table would also have a journal, which is never in use.
            StateSpace hot = store.createTransientSpace();
            RecordTable table = hot.openTable("table");
            int[] ids = IntStream.range(0, 4000).toArray();
            for (int round = 0; round < 100; round++) {
                table.writeRecords(ids, ids.length, 64, new long[ids.length]);
                hot.releaseAddresses();
                appendZeros(idle, LIMIT_BYTES / 20);
            }
            assertThat(store.getFile().getUsedBytes()).isZero();
            assertThat(idleStore.getFile().getUsedBytes()).isGreaterThan(4L * LIMIT_BYTES);
        }
    }

    @Test
    void prefetchesInTheBackgroundAndWritesNoPageTwice() {
        try (StateStore store = createStore(transfers::add)) {
            StateSpace space = store.createSpace();
            EntryLog log = appendZeros(space, 4 * LIMIT_BYTES);
            for (int pass = 0; pass < 3; pass++) {
                transfers.forEach(Runnable::run);
                transfers.clear();
                long residentBytes = store.getResidentBytes();
                log.prefetchEntries(0, log.getEndPosition() / 2);
                assertThat(store.getResidentBytes()).isEqualTo(residentBytes);

                transfers.forEach(Runnable::run);
                assertThat(store.getResidentBytes()).isGreaterThan(residentBytes + LIMIT_BYTES);
                store.evictPages();
                assertThat(store.getFile().getUsedBytes()).isLessThanOrEqualTo(4L * LIMIT_BYTES);
            }
        }
    }

    @Test
    void givesSmallStructuresSmallFrames() {
        try (StateStore store = StateStore.createUnlimited()) {
            StateSpace space = store.createSpace();
            space.openLog("log").appendEntry(40);
            space.openTable("table").writeRecord(0, 40);
            RecordArray array = space.openArray("array", 40);
            array.ensureCapacity(1);
            array.writeRecord(0);
            assertThat(store.getResidentBytes()).isLessThanOrEqualTo(2048);
        }
    }

    @Test
    void keepsPagesInMemoryWhileTheDiskFails() throws IOException {
        Files.createFile(directory.resolve("spill"));
        try (StateStore store = createStore(Runnable::run)) {
            StateSpace space = store.createSpace();
            appendZeros(space, LIMIT_BYTES / 8 * 9);
            assertThatThrownBy(store::requireEviction).isInstanceOf(IOException.class);
            assertThat(store.getResidentBytes()).isEqualTo(LIMIT_BYTES / 8 * 9);
            assertThatThrownBy(() -> appendZeros(space, LIMIT_BYTES)).isInstanceOf(MemoryExhaustedException.class);

            Files.delete(directory.resolve("spill"));
            store.requireEviction();
            assertThat(store.getResidentBytes()).isLessThan(LIMIT_BYTES);
        }
    }

    @Test
    void freesASpaceThatIsInUseOnceItsAddressesAreReleased() {
        StateStore store = createStore(Runnable::run);
        StateSpace space = store.createSpace();
        RecordTable table = space.openTable("table");
        Memory.putLong(table.writeRecord(7, 8), 42);
        store.close();
        assertThat(Memory.getLong(table.readRecord(7))).isEqualTo(42);

        space.releaseAddresses();
        assertThat(account.getPageCache().getResidentBytes()).isZero();
        assertThatThrownBy(() -> table.readRecord(7)).hasMessageContaining("is closed");
    }

    @Test
    void rejectsInvalidArguments() {
        StateSpace space = StateStore.createUnlimited().createSpace();
        RecordTable table = space.openTable("table");
        RecordArray array = space.openArray("array", 8);
        array.ensureCapacity(1);

        assertThatThrownBy(() -> table.writeRecord(0, 0)).hasMessageContaining("byteCount is 0");
        assertThatThrownBy(() -> table.writeRecords(new int[] {-1}, 1, 8, new long[1]))
                .isInstanceOf(IndexOutOfBoundsException.class);
        assertThatThrownBy(() -> array.writeRecords(new int[] {1}, 1, new long[1]))
                .isInstanceOf(IndexOutOfBoundsException.class);
        assertThatThrownBy(() -> space.openArray("array", 16)).hasMessageContaining("recordBytes is 16");
        assertThatThrownBy(() -> space.openLog("log").getAddress(1 << 20)).hasMessageContaining("no page");
    }

    private StateStore createStore(Executor executor) {
        return new StateStore(account, new DiskAccount(directory.resolve("spill"), 1, executor));
    }

    private static EntryLog appendZeros(StateSpace space, int length) {
        EntryLog log = space.openLog("log");
        for (int done = 0; done < length; done += PAGE_BYTES) {
            Memory.clearBytes(log.getAddress(log.appendEntry(PAGE_BYTES)), PAGE_BYTES);
            space.releaseAddresses();
        }
        return log;
    }
}
