package io.bullpen.peers.flink;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import org.apache.flink.configuration.Configuration;
import org.apache.flink.configuration.MemorySize;
import org.apache.flink.configuration.TaskManagerOptions;
import org.apache.flink.runtime.jobgraph.JobEdge;
import org.apache.flink.runtime.jobgraph.JobGraph;
import org.apache.flink.runtime.jobgraph.JobVertex;
import org.apache.flink.runtime.minicluster.MiniClusterConfiguration;

/** Configures Flink for throughput. {@code journal/flink.md} gives the reason for each setting. */
final class Tuning {
    private static final int PR_FUTEX_HASH = 78;
    private static final long PR_FUTEX_HASH_SET_SLOTS = 1;
    private static final long FUTEX_SLOT_COUNT = 1 << 16;

    // Both sides of an exchange hold two buffers per channel. A task's floating and overdraft buffers come on top.
    private static final long BUFFERS_PER_CHANNEL = 4;
    private static final long BUFFERS_PER_TASK = 13;

    private static final long MANAGED_MEBIBYTES_PER_TASK = 32;

    private Tuning() {}

    static Configuration configureJob(Settings settings) {
        Configuration options = new Configuration();
        options.setString("parallelism.default", Integer.toString(settings.parallelism));
        options.setString("pipeline.object-reuse", "true");
        options.setString("execution.buffer-timeout.interval", "1 s");
        options.setString("taskmanager.memory.segment-size", "16 kb");
        options.setString("state.backend.type", "hashmap");
        options.setString("table.local-time-zone", "UTC");
        options.setString("table.optimizer.agg-phase-strategy", "TWO_PHASE");
        options.setString("table.optimizer.reuse-optimize-block-with-digest-enabled", "true");
        options.setString("metrics.reporter.rows.factory.class", RowCounters.class.getName());
        // A restart would count rows twice, and a long garbage collection must not fail the job.
        options.setString("restart-strategy.type", "none");
        options.setString("heartbeat.timeout", "10 min");
        options.setString("pekko.ask.timeout", "10 min");
        options.setString("rest.bind-address", "127.0.0.1");
        if (settings.sink == Settings.Sink.KAFKA) {
            String interval = settings.checkpointInterval.toMillis() + " ms";
            options.setString("execution.checkpointing.interval", interval);
            options.setString("execution.checkpointing.min-pause", interval);
            options.setString(
                    "execution.checkpointing.dir",
                    settings.checkpointDirectory.toUri().toString());
        }
        settings.flinkOptions.forEach(options::setString);
        return options;
    }

    /** Returns one task manager with enough memory for {@code job}, so that no exchange uses a socket. */
    static MiniClusterConfiguration configureCluster(Configuration jobOptions, JobGraph job) {
        long bufferCount = 0;
        long taskCount = 0;
        for (JobVertex vertex : job.getVertices()) {
            int consumerCount = vertex.getParallelism();
            taskCount += consumerCount;
            for (JobEdge edge : vertex.getInputs()) {
                int producerCount = edge.getSource().getProducer().getParallelism();
                bufferCount += BUFFERS_PER_CHANNEL * producerCount * consumerCount
                        + BUFFERS_PER_TASK * (producerCount + consumerCount);
            }
        }
        Configuration options = new Configuration(jobOptions);
        MemorySize networkMemory = options.get(TaskManagerOptions.MEMORY_SEGMENT_SIZE)
                .multiply(bufferCount)
                .add(options.get(TaskManagerOptions.NETWORK_MEMORY_MIN));
        options.set(TaskManagerOptions.NETWORK_MEMORY_MIN, networkMemory);
        options.set(TaskManagerOptions.NETWORK_MEMORY_MAX, networkMemory);
        // This is a limit: window operators allocate their buffers on demand.
        options.set(
                TaskManagerOptions.MANAGED_MEMORY_SIZE, MemorySize.ofMebiBytes(MANAGED_MEBIBYTES_PER_TASK * taskCount));
        return new MiniClusterConfiguration.Builder()
                .setConfiguration(options)
                .setNumSlotsPerTaskManager(job.getMaximumParallelism())
                .setCommonBindAddress("127.0.0.1")
                .withRandomPorts()
                .build();
    }

    /**
     * Recent Linux kernels size a process's futex table by its cores, so thousands of waiting threads collide in it.
     * Older kernels have one large table, and reject the call without harm.
     */
    static void enlargeFutexTable() {
        Linker linker = Linker.nativeLinker();
        MethodHandle prctl = linker.downcallHandle(
                linker.defaultLookup().findOrThrow("prctl"),
                FunctionDescriptor.ofVoid(JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG),
                Linker.Option.firstVariadicArg(1));
        try {
            prctl.invokeExact(PR_FUTEX_HASH, PR_FUTEX_HASH_SET_SLOTS, FUTEX_SLOT_COUNT, 0L, 0L);
        } catch (Throwable failure) {
            throw new IllegalStateException("could not call prctl(PR_FUTEX_HASH)", failure);
        }
    }
}
