package io.bullpen.dataflow.checkpoint;

import static org.assertj.core.api.Assertions.assertThat;

import io.bullpen.catalog.Checkpoint;
import io.bullpen.catalog.Checkpoint.StateFile;
import io.bullpen.catalog.Namespace;
import io.bullpen.data.Position;
import io.bullpen.dataflow.host.UploadQueue;
import io.bullpen.environment.Scope;
import io.bullpen.environment.log.LogService;
import io.bullpen.simulation.SimulatedBlobStore;
import io.bullpen.simulation.SimulatedLog;
import io.bullpen.simulation.SimulatedProcess;
import io.bullpen.simulation.Simulator;
import io.bullpen.state.EntryLog;
import io.bullpen.state.Memory;
import io.bullpen.state.StateFreezer;
import io.bullpen.state.StateSpace;
import io.bullpen.state.StateStore;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PageUploaderTest {
    private static final int OWNER_ID = 1;
    private static final int CHECKPOINT_COUNT = 40;
    private static final int PAGE_BYTES = 1 << 16;
    private static final int APPENDED_BYTES = 2 << 20;
    private static final int MAX_HEADER_BYTES = 512;

    private final Random random = new Random(1);
    private final Simulator simulator = new Simulator(1);
    private final StateStore store = StateStore.createUnlimited();
    private final StateSpace space = store.createSpace();
    private final EntryLog longLog = space.openLog("long");
    private final EntryLog shortLog = space.openLog("short");

    /** The bytes of the pages of each checkpoint. */
    private final List<Long> uploadedBytes = new ArrayList<>();

    /** The bytes that cannot be deleted after the last checkpoint. */
    private long retainedBytes;

    private long supersededBytes;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void uploadsEachPageOfASlidingLogOnce(boolean usesBlobs) {
        writeCheckpoints(usesBlobs, () -> slideLog(longLog, 10));

        assertThat(uploadedBytes).allSatisfy(byteCount -> assertFileBytes(byteCount, 1));
        assertFileBytes(retainedBytes, 10);
        assertThat(supersededBytes).isZero();
    }

    /** Each file has one page that outlives the others. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void boundsTheGarbageThatOldPagesKeep(boolean usesBlobs) {
        writeCheckpoints(usesBlobs, () -> {
            appendRandomPage(longLog);
            slideLog(shortLog, 1);
        });

        assertFileBytes(supersededBytes, 1);
        long liveBytes = longLog.getLiveBytes() + shortLog.getLiveBytes();
        assertThat(retainedBytes).isLessThan(2 * liveBytes + (8 << 20) + 2L * APPENDED_BYTES);
        assertThat(uploadedBytes.stream().mapToLong(Long::longValue).sum())
                .isLessThan(CHECKPOINT_COUNT * APPENDED_BYTES * 3L / 2);
    }

    /** The files have the pages that {@code checkpointCount} checkpoints append, and their headers. */
    private static void assertFileBytes(long byteCount, long checkpointCount) {
        assertThat(byteCount)
                .isBetween(checkpointCount * APPENDED_BYTES, checkpointCount * (APPENDED_BYTES + MAX_HEADER_BYTES));
    }

    private void appendRandomPage(EntryLog log) {
        byte[] bytes = new byte[PAGE_BYTES];
        random.nextBytes(bytes);
        Memory.writeBytes(bytes, 0, log.getAddress(log.appendEntry(PAGE_BYTES)), PAGE_BYTES);
    }

    private void slideLog(EntryLog log, int checkpointCount) {
        for (int appendedBytes = 0; appendedBytes < APPENDED_BYTES; appendedBytes += PAGE_BYTES) {
            appendRandomPage(log);
            if (log.getLiveBytes() > (long) checkpointCount * APPENDED_BYTES) {
                log.discardBefore(log.getNextPosition(log.getFirstPosition(), PAGE_BYTES));
            }
        }
    }

    private void writeCheckpoints(boolean usesBlobs, Runnable change) {
        SimulatedLog log = new SimulatedLog(simulator);
        log.ensureTopic(Namespace.DEFAULT.getCheckpointTopic(OWNER_ID), 1);
        log.ensureTopic(Namespace.DEFAULT.getCatalogPartition().topic(), 1);
        SimulatedProcess process = new SimulatedProcess(simulator);
        Scope scope = process.createScope();
        LogService client = log.connect(process);
        var storage = new CheckpointStorage(
                client, Namespace.DEFAULT, usesBlobs ? new SimulatedBlobStore(simulator).connect(process) : null);
        var writer = new CheckpointWriter(storage, scope, simulator.awaitResult(client.openWriter("test")), 32 << 20);
        PageUploader uploader = new PageUploader(scope, new UploadQueue(scope), writer, 1);
        List<StateFile> allFiles = new ArrayList<>();
        for (int number = 0; number < CHECKPOINT_COUNT; number++) {
            change.run();
            StateFreezer freezer = StateFreezer.forCheckpoint(store);
            freezer.freezeSpaces(List.of(space));
            PageUploader.Upload upload = simulator.awaitResult(uploader.uploadFiles(
                    new CheckpointWriter.Target(OWNER_ID, 0, "file" + number), freezer.listFiles()));
            uploadedBytes.add(upload.uploadedBytes());
            supersededBytes = upload.supersededBytes();

            List<StateFile> referenced = listPageFiles(storage, scope, upload.manifest());
            referenced.stream().filter(file -> !allFiles.contains(file)).forEach(allFiles::add);
            long firstOffset = referenced.stream()
                    .mapToLong(file -> file.offsets().start())
                    .min()
                    .orElseThrow();
            retainedBytes = allFiles.stream()
                    .filter(file -> usesBlobs
                            ? referenced.contains(file)
                            : file.offsets().start() >= firstOffset)
                    .mapToLong(StateFile::byteCount)
                    .sum();
        }
    }

    private List<StateFile> listPageFiles(CheckpointStorage storage, Scope scope, StateFile manifest) {
        var checkpoint = new Checkpoint(
                Position.BEGINNING, List.of(), List.of(List.of(manifest.withManifest(manifest))), List.of());
        return simulator
                .awaitResult(CheckpointReader.runWithReader(
                        storage, scope, OWNER_ID, 1 << 20, reader -> reader.listReferencedFiles(checkpoint)))
                .stream()
                .filter(file -> file.name().contains("pages"))
                .toList();
    }
}
