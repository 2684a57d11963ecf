package io.bullpen.benchmark;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** The processes of a cluster that run on this machine. {@code workers} are keyed by node ID. */
public record ClusterProcesses(
        Map<String, ProcessHandle> workers, List<ProcessHandle> coordinators, List<ProcessHandle> brokers) {
    public static final ClusterProcesses REMOTE = new ClusterProcesses(Map.of(), List.of(), List.of());

    /** Returns a memory {@code field} of each worker's /proc status, which only Linux has. */
    List<Long> readWorkerMebibytes(String field) throws IOException {
        List<Long> sizes = new ArrayList<>();
        for (ProcessHandle worker : workers.values()) {
            Path status = Path.of("/proc", Long.toString(worker.pid()), "status");
            if (Files.exists(status)) {
                Files.readAllLines(status).stream()
                        .filter(line -> line.startsWith(field + ":"))
                        .forEach(line -> sizes.add(Long.parseLong(line.replaceAll("\\D", "")) >> 10));
            }
        }
        return sizes;
    }
}
