package io.bullpen.environment;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadInfo;
import java.lang.management.ThreadMXBean;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;

/** Sums the CPU time of this process by thread name. A thread that has ended keeps the time at which it was last seen. */
final class ThreadCounter {
    private static final String JVM_THREADS = "jvm";
    private static final Pattern NUMBER_SUFFIX = Pattern.compile("[-#_ ]*\\d.*");

    private final Map<String, Long> cpuNanosByName = new TreeMap<>();
    private Map<Long, Long> cpuNanosByThread = Map.of();

    /** The time for which a thread has had an action. */
    record BusyTime(long threadId, long busyNanos) {}

    synchronized List<ThreadTotals> listTotals(List<BusyTime> busyTimes, long processNanos) {
        ThreadMXBean threads = ManagementFactory.getThreadMXBean();
        Map<Long, Long> current = new HashMap<>();
        Map<Long, String> namesByThread = new HashMap<>();
        for (ThreadInfo thread : threads.getThreadInfo(threads.getAllThreadIds())) {
            long cpuNanos = thread == null ? -1 : threads.getThreadCpuTime(thread.getThreadId());
            if (cpuNanos >= 0) {
                long id = thread.getThreadId();
                String name = NUMBER_SUFFIX.matcher(thread.getThreadName()).replaceFirst("");
                namesByThread.put(id, name);
                current.put(id, cpuNanos);
                cpuNanosByName.merge(name, cpuNanos - cpuNanosByThread.getOrDefault(id, 0L), Long::sum);
            }
        }
        cpuNanosByThread = current;
        cpuNanosByName.merge(
                JVM_THREADS,
                Math.max(
                        0,
                        processNanos
                                - cpuNanosByName.values().stream()
                                        .mapToLong(Long::longValue)
                                        .sum()),
                Long::sum);
        Map<String, Long> busyMillisByName = new HashMap<>();
        busyTimes.forEach(time -> Optional.ofNullable(namesByThread.get(time.threadId()))
                .ifPresent(name ->
                        busyMillisByName.merge(name, TimeUnit.NANOSECONDS.toMillis(time.busyNanos()), Long::sum)));
        return cpuNanosByName.entrySet().stream()
                .map(entry -> new ThreadTotals(
                        entry.getKey(),
                        TimeUnit.NANOSECONDS.toMillis(entry.getValue()),
                        busyMillisByName.get(entry.getKey())))
                .toList();
    }
}
