package io.bullpen.peers.flink;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import java.util.stream.StreamSupport;
import org.apache.flink.api.common.JobID;
import org.apache.flink.configuration.Configuration;
import org.apache.flink.runtime.checkpoint.CheckpointStatsSnapshot;
import org.apache.flink.runtime.execution.ExecutionState;
import org.apache.flink.runtime.executiongraph.AccessExecutionGraph;
import org.apache.flink.runtime.jobgraph.JobGraph;
import org.apache.flink.runtime.jobmaster.JobResult;
import org.apache.flink.runtime.minicluster.MiniCluster;
import org.apache.flink.util.TimeUtils;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** Runs a query file over a preloaded topic in this process, and measures from the moment when all tasks run. */
@Command(name = "compare-flink")
public final class FlinkBenchmark implements Callable<Integer> {
    private static final int RESULT_PARTITION_COUNT = 4;
    private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
    private static final Duration SAMPLE_INTERVAL = Duration.ofMillis(500);
    private static final Duration DEPLOYMENT_TIMEOUT = Duration.ofMinutes(3);

    private record Sample(double seconds, double cpuSeconds, long eventCount, long outputRowCount) {}

    @Mixin
    private final Settings settings = new Settings();

    /** Halts rather than closes the cluster, because cancelling thousands of backpressured tasks is slow. */
    public static void main(String[] arguments) {
        Locale.setDefault(Locale.ROOT);
        int exitStatus = new CommandLine(new FlinkBenchmark())
                .registerConverter(Duration.class, TimeUtils::parseDuration)
                .setCaseInsensitiveEnumValuesAllowed(true)
                .execute(arguments);
        Runtime.getRuntime().halt(exitStatus);
    }

    @Override
    public Integer call() throws Exception {
        Map<String, String> queries = WorkloadTranslator.readQueries(settings.queryFile);
        if (settings.sink == Settings.Sink.KAFKA) {
            createTopics(queries.keySet());
        }
        Stopwatch planning = Stopwatch.start();
        Configuration options = Tuning.configureJob(settings);
        JobGraph job = JobPlanner.planJob(queries, settings, options);
        System.out.printf(
                "Planned %d queries as %d vertices with parallelism %d and sink %s in %.0f s%n",
                queries.size(), job.getNumberOfVertices(), settings.parallelism, settings.sink, planning.getSeconds());

        Tuning.enlargeFutexTable();
        MiniCluster cluster = new MiniCluster(Tuning.configureCluster(options, job));
        cluster.start();
        measureJob(cluster, cluster.submitJob(job).get().getJobID());
        return 0;
    }

    private void createTopics(Collection<String> names) throws Exception {
        try (Admin admin = Admin.create(Map.of("bootstrap.servers", settings.kafkaAddresses))) {
            admin.createTopics(names.stream()
                            .map(name -> new NewTopic(name, RESULT_PARTITION_COUNT, (short) 1))
                            .toList())
                    .all()
                    .get();
        }
    }

    private void measureJob(MiniCluster cluster, JobID jobId) throws Exception {
        CompletableFuture<JobResult> result = cluster.requestJobResult(jobId);
        Stopwatch deployment = Stopwatch.start();
        while (!result.isDone() && !isDeployed(cluster.getExecutionGraph(jobId).get())) {
            if (deployment.getSeconds() > DEPLOYMENT_TIMEOUT.toSeconds()) {
                throw new TimeoutException(
                        "the tasks did not start within %d s; lower --parallelism or --sink-parallelism"
                                .formatted(DEPLOYMENT_TIMEOUT.toSeconds()));
            }
            Thread.sleep(POLL_INTERVAL);
        }
        System.out.printf(
                "Deployed in %.0f s, during which %,d events were read%n",
                deployment.getSeconds(), RowCounters.countEvents());

        List<Sample> samples = sampleJob(result);
        Sample last = samples.getLast();
        System.out.printf(
                "%s after %.1f s and %.1f CPU-seconds%n",
                result.isDone() ? "Finished" : "Timed out", last.seconds(), last.cpuSeconds());
        printInterval("", samples.getFirst(), last);
        printInterval("second_half_", samples.get((samples.size() - 1) / 2), last);
        printFigure(
                "checkpoints", countCheckpoints(cluster.getExecutionGraph(jobId).get()));
    }

    /** Samples until the job ends or the timeout expires, and throws the cause if the job has failed. */
    private List<Sample> sampleJob(CompletableFuture<JobResult> result) throws Exception {
        List<Sample> samples = new ArrayList<>(List.of(new Sample(0, 0, 0, 0)));
        Stopwatch run = Stopwatch.start();
        do {
            Thread.sleep(SAMPLE_INTERVAL);
            samples.add(new Sample(
                    run.getSeconds(), run.getCpuSeconds(), RowCounters.countEvents(), RowCounters.countOutputRows()));
        } while (!result.isDone() && run.getSeconds() * 1000 < settings.timeout.toMillis());
        if (result.isDone()) {
            result.get().toJobExecutionResult(getClass().getClassLoader());
        }
        return samples;
    }

    private static void printInterval(String prefix, Sample first, Sample last) {
        long eventCount = last.eventCount() - first.eventCount();
        printFigure(prefix + "events", eventCount);
        printFigure(prefix + "output_rows", last.outputRowCount() - first.outputRowCount());
        printFigure(prefix + "events_per_second", Math.round(eventCount / (last.seconds() - first.seconds())));
        printFigure(
                prefix + "events_per_cpu_second", Math.round(eventCount / (last.cpuSeconds() - first.cpuSeconds())));
    }

    private static boolean isDeployed(AccessExecutionGraph graph) {
        return !graph.getAllVertices().isEmpty()
                && StreamSupport.stream(graph.getAllExecutionVertices().spliterator(), false)
                        .allMatch(task -> task.getStateTimestamp(ExecutionState.RUNNING) > 0);
    }

    private static long countCheckpoints(AccessExecutionGraph graph) {
        CheckpointStatsSnapshot statistics = graph.getCheckpointStatsSnapshot();
        return statistics == null ? 0 : statistics.getCounts().getNumberOfCompletedCheckpoints();
    }

    private static void printFigure(String name, long value) {
        System.out.printf("%-34s %d%n", name, value);
    }
}
