package io.bullpen.benchmark;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The memory of each worker at one time, in mebibytes.
 *
 * @param feedTime when the probe began, from the start of the feed
 * @param liveHeap what a full garbage collection retains
 */
record MemoryProbe(Duration feedTime, List<Long> liveHeap, List<Long> resident) {
    private static final Pattern TOTAL_LINE = Pattern.compile("(?m)^Total +\\d+ +(\\d+)$");

    /** Pauses every worker for a full garbage collection. */
    static MemoryProbe measureWorkers(ClusterProcesses processes, Duration feedTime) {
        String jcmd = Path.of(System.getProperty("java.home"), "bin", "jcmd").toString();
        try {
            List<Process> histograms = new ArrayList<>();
            for (ProcessHandle worker : processes.workers().values()) {
                histograms.add(new ProcessBuilder(jcmd, Long.toString(worker.pid()), "GC.class_histogram")
                        .redirectErrorStream(true)
                        .start());
            }
            List<Long> liveHeap = new ArrayList<>();
            for (Process histogram : histograms) {
                String output = new String(histogram.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
                Matcher total = TOTAL_LINE.matcher(output);
                if (!total.find()) {
                    throw new BenchmarkException("jcmd could not measure the heap of a worker: " + output.strip());
                }
                liveHeap.add(Long.parseLong(total.group(1)) >> 20);
            }
            return new MemoryProbe(feedTime, liveHeap, processes.readWorkerMebibytes("VmRSS"));
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }
}
