package io.bullpen.cli.node;

import com.sun.management.HotSpotDiagnosticMXBean;
import io.bullpen.cli.common.CommandException;
import io.bullpen.cli.common.MemorySizes;
import io.bullpen.cluster.protocol.NodeEnvironment;
import io.bullpen.cluster.worker.Worker;
import io.bullpen.dataflow.protocol.TaskSettings;
import io.bullpen.environment.CpuMeter;
import io.bullpen.environment.ProcessCpuMeter;
import io.bullpen.environment.ThreadScheduler;
import io.bullpen.security.Credentials;
import io.bullpen.session.read.SegmentScanner;
import io.bullpen.state.PageFileCodec;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.time.Duration;
import java.time.InstantSource;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Runs a worker. */
@Command(
        name = "worker",
        description = "Run a worker in the foreground. On SIGTERM it hands over its tasks, then exits.")
public final class WorkerCommand implements Callable<Integer> {
    private static final Logger LOGGER = LoggerFactory.getLogger(WorkerCommand.class);
    private static final int STEPS_PER_LATENCY_TARGET = 4;
    private static final int MAX_STEPS_PER_SECOND = 20;
    private static final int DRAIN_TIMEOUT_SECONDS = 25;

    /** The heap of the libraries, the catalog and the plans. */
    private static final long PROCESS_BYTES = 48 << 20;

    /** The part of the old generation that tasks may reserve. */
    private static final int ACCOUNT_PERCENT = 75;

    /** Pages get at least this fraction of the size of the heap. */
    private static final int MIN_PAGES_DIVISOR = 8;

    @Mixin
    private NodeLifecycle lifecycle = new NodeLifecycle();

    @Mixin
    private EngineNodeOptions node = new EngineNodeOptions();

    @Option(names = "--threads", paramLabel = "N", description = "Task threads.")
    private int threadCount = MemorySizes.computeThreadCount(
            Runtime.getRuntime().availableProcessors(), Runtime.getRuntime().maxMemory());

    @Option(
            names = "--zone",
            paramLabel = "NAME",
            description =
                    "The availability zone, rack or machine whose workers can fail together. Copies of a shard are placed in different ones.")
    private String zone = "";

    @Option(
            names = "--memory",
            paramLabel = "SIZE",
            description =
                    "The heap and the pages of state together, such as 24g. Default: six times the heap, and at most four fifths of the machine's memory.")
    private @Nullable String memory;

    @Option(
            names = "--step-interval",
            paramLabel = "DURATION",
            description =
                    "The least time between steps, which a large cluster raises. A longer one costs latency and saves CPU. Default: a quarter of the latency target.")
    private @Nullable Duration stepInterval;

    @Option(
            names = "--latency-target",
            paramLabel = "DURATION",
            defaultValue = "1s",
            description =
                    "The commit latency to stay within. A longer one needs fewer commits, which saves the brokers' CPU.")
    private Duration latencyTarget = Duration.ZERO;

    @Option(
            names = "--warm-up-limit",
            paramLabel = "DURATION",
            defaultValue = "60s",
            description =
                    "The longest time for which a plan runs on synthetic rows while few records arrive; 0s disables that.")
    private Duration warmUpLimit = Duration.ZERO;

    @Override
    public Integer call() throws IOException, InterruptedException {
        if (threadCount < 1) {
            throw new CommandException("--threads is %d; use at least 1".formatted(threadCount));
        }
        long pageBytes = resolvePageBytes();
        Credentials credentials = node.readCredentials(lifecycle);
        lifecycle.prepareProcess(node.getPort());
        loadCompressionLibrary();
        NodeEnvironment environment = node.openEnvironment(lifecycle.getHost(), credentials, _ -> {});
        long heapBytes = Runtime.getRuntime().maxMemory();
        long taskHeapBytes = Math.max(heapBytes - PROCESS_BYTES, heapBytes / 2);
        double oldShare = (double) HeapMonitor.getOldGenerationBytes() / heapBytes;
        TaskSettings settings = TaskSettings.forMemory(
                        taskHeapBytes / threadCount,
                        (long) (taskHeapBytes * oldShare * ACCOUNT_PERCENT / 100 / threadCount),
                        pageBytes / threadCount,
                        node.getDataDirectory().resolve("spill"))
                .withIntervals(
                        resolveStepIntervalMillis(),
                        Math.clamp(latencyTarget.toMillis(), 0, Integer.MAX_VALUE),
                        TaskSettings.DEFAULT_CHECKPOINT_INTERVAL_MILLIS);
        String id = node.resolveId(environment);
        CpuMeter cpuMeter = ProcessCpuMeter.start(new ThreadScheduler("cpu-meter"));
        Worker worker = new Worker(
                id, zone, environment, threadCount, ThreadScheduler::new, cpuMeter, settings, warmUpLimit.toMillis());
        HeapMonitor.monitorHeap(worker.getMemoryAccount());
        worker.setScanner(new SegmentScanner(environment.log(), threadCount, InstantSource.system()));
        worker.start();
        return lifecycle.runUntilSignal(
                "worker %s with %d task threads".formatted(id, threadCount), () -> drainWorker(worker));
    }

    /** A failure at the first checkpoint would restart the dataflow without end. */
    private void loadCompressionLibrary() throws IOException {
        try {
            PageFileCodec.loadLibrary(Files.createDirectories(node.getDataDirectory()));
        } catch (LinkageError failure) {
            throw new CommandException(
                    "cannot load Zstandard from java.io.tmpdir or --data-dir; mount one of them without noexec: "
                            + failure.getMessage());
        }
    }

    private long resolvePageBytes() {
        long heapBytes = Long.parseLong(ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class)
                .getVMOption("MaxHeapSize")
                .getValue());
        if (memory == null) {
            long totalBytes = Math.min(MemorySizes.HEAP_DIVISOR * heapBytes, MemorySizes.getMachineBytes() / 5 * 4);
            return Math.max(totalBytes - heapBytes, heapBytes / MIN_PAGES_DIVISOR);
        }
        long pageBytes = MemorySizes.parseSize("--memory", memory) - heapBytes;
        if (pageBytes < heapBytes / MIN_PAGES_DIVISOR) {
            throw new CommandException(
                    "--memory is %s, which leaves too little for state beside a heap of %d MiB; raise it, or lower -Xmx"
                            .formatted(memory, heapBytes >> 20));
        }
        return pageBytes;
    }

    /** The default divides a second evenly, because each whole second ends a step. */
    private int resolveStepIntervalMillis() {
        if (stepInterval != null) {
            return Math.clamp(stepInterval.toMillis(), 1, Integer.MAX_VALUE);
        }
        long stepsPerSecond = Math.ceilDiv(STEPS_PER_LATENCY_TARGET * 1000L, Math.max(1, latencyTarget.toMillis()));
        return Math.ceilDiv(1000, Math.clamp(stepsPerSecond, 1, MAX_STEPS_PER_SECOND));
    }

    private static void drainWorker(Worker worker) {
        try {
            worker.drainTasks()
                    .orTimeout(DRAIN_TIMEOUT_SECONDS, TimeUnit.SECONDS)
                    .join();
            LOGGER.info("Handed over all tasks");
        } catch (CompletionException _) {
            LOGGER.warn(
                    "No handover within {} s; the tasks will recover from their last checkpoint",
                    DRAIN_TIMEOUT_SECONDS);
        }
        worker.close();
    }
}
