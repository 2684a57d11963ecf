package io.bullpen.peers.flink;

/** Measures wall time, and the user and system CPU time of this process. */
record Stopwatch(long startNanos, long startCpuNanos) {
    static Stopwatch start() {
        return new Stopwatch(System.nanoTime(), readCpuNanos());
    }

    double getSeconds() {
        return (System.nanoTime() - startNanos) / 1e9;
    }

    double getCpuSeconds() {
        return (readCpuNanos() - startCpuNanos) / 1e9;
    }

    private static long readCpuNanos() {
        return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos();
    }
}
