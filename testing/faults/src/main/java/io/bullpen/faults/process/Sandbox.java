package io.bullpen.faults.process;

import static io.bullpen.faults.process.SystemCommand.runCommand;

import io.bullpen.broker.LoopbackPorts;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Provides the nodes' hosts and disks. If isolated, this process has private network and mount namespaces, and routes
 * between one further network namespace per node. No packet can leave them, and they vanish with the processes.
 * Otherwise all nodes share the loopback address, and neither links nor disks can fail.
 */
final class Sandbox {
    private static final String DISK_SIZE = "50%";
    private static final long FILLER_BYTES = 64 << 20;

    private static final Path DEVICE_COUNTERS = Path.of("/proc/net/dev");
    private static final int RECEIVED_BYTES_COLUMN = 1;
    private static final int SENT_BYTES_COLUMN = 9;
    private static final Duration MEASUREMENT_DURATION = Duration.ofSeconds(10);

    private final boolean isolated;
    private final Set<Integer> ports = new HashSet<>();
    private int hostCount;

    /** A command that starts with {@code commandPrefix} runs on the host. */
    record Host(String name, String address, List<String> commandPrefix) {}

    Sandbox(boolean isolated) throws IOException, InterruptedException {
        this.isolated = isolated;
        if (isolated) {
            if (Files.readAllLines(Path.of("/proc/net/route")).size() > 1) {
                throw new IllegalArgumentException(
                        "--isolated needs an empty network namespace; use scripts/fault-test");
            }
            runCommand("mount -t tmpfs namespaces /run");
            runCommand("ip link set lo up");
            Files.writeString(Path.of("/proc/sys/net/ipv4/ip_forward"), "1");
        }
    }

    boolean isIsolated() {
        return isolated;
    }

    Host createHost() throws IOException, InterruptedException {
        if (!isolated) {
            return new Host("localhost", "127.0.0.1", List.of());
        }
        String name = "host" + hostCount;
        String subnet = "10.213." + hostCount++;
        runCommand("ip netns add " + name);
        runCommand("ip link add name %s type veth peer name eth0 netns %s".formatted(name, name));
        runCommand("ip address add %s.1/24 dev %s".formatted(subnet, name));
        runCommand("ip link set %s up".formatted(name));
        for (String step : List.of(
                "link set lo up",
                "address add " + subnet + ".2/24 dev eth0",
                "link set eth0 up",
                "route add default via " + subnet + ".1")) {
            runCommand("ip -netns " + name + " " + step);
        }
        return new Host(name, subnet + ".2", List.of("nsenter", "--net=/run/netns/" + name));
    }

    /** Returns a free port below the ephemeral range, so that no client socket takes it while its node is down. */
    int allocatePort(int basePort) {
        return IntStream.iterate(basePort, port -> port + 1)
                .filter(ports::add)
                .filter(LoopbackPorts::isFree)
                .findFirst()
                .orElseThrow();
    }

    /** Silently drops every packet from {@code source} to {@code target}. */
    Repair dropPackets(Host source, Host target) throws IOException, InterruptedException {
        String rule = "from %s to %s blackhole".formatted(source.address(), target.address());
        runCommand("ip rule add " + rule);
        return () -> runCommand("ip rule delete " + rule);
    }

    /**
     * Measures the traffic of each host, and returns a fault that limits each direction of its link to {@code share} of that.
     * Excess packets queue for up to 200 ms, and are then dropped.
     */
    Fault createBandwidthLimit(List<Host> hosts, double share) throws IOException, InterruptedException {
        List<String> before = Files.readAllLines(DEVICE_COUNTERS);
        Thread.sleep(MEASUREMENT_DURATION);
        List<String> after = Files.readAllLines(DEVICE_COUNTERS);
        return () -> {
            Repair repair = Repair.NONE;
            for (Host host : hosts) {
                for (int column : List.of(RECEIVED_BYTES_COLUMN, SENT_BYTES_COLUMN)) {
                    long byteCount = parseCounter(after, host, column) - parseCounter(before, host, column);
                    String control = column == SENT_BYTES_COLUMN ? "tc" : "tc -netns " + host.name();
                    String device = column == SENT_BYTES_COLUMN ? host.name() : "eth0";
                    runCommand("%s qdisc add dev %s root tbf rate %dbps burst 128kb latency 200ms"
                            .formatted(control, device, (long)
                                    (share * (double) byteCount / (double) MEASUREMENT_DURATION.toSeconds())));
                    repair = repair.andThen(() -> runCommand("%s qdisc delete dev %s root".formatted(control, device)));
                }
            }
            return repair;
        };
    }

    private static long parseCounter(List<String> lines, Host host, int column) {
        String line = lines.stream()
                .map(String::strip)
                .filter(each -> each.startsWith(host.name() + ":"))
                .findFirst()
                .orElseThrow();
        return Long.parseLong(line.split("[: ]+", -1)[column]);
    }

    void mountDisk(Path directory) throws IOException, InterruptedException {
        runCommand("mount -t tmpfs -o size=" + DISK_SIZE + " disk", Files.createDirectories(directory));
    }

    /** Leaves no free block on the disk that {@link #mountDisk} mounted at {@code directory}. */
    Repair fillDisk(Path directory) throws IOException, InterruptedException {
        var store = Files.getFileStore(directory);
        long usedBytes = store.getTotalSpace() - store.getUnallocatedSpace();
        runCommand("mount -o remount,size=" + (usedBytes + FILLER_BYTES), directory);
        Path filler = directory.resolve("filler");
        try (OutputStream output = Files.newOutputStream(filler)) {
            byte[] block = new byte[4096];
            while (store.getUnallocatedSpace() > 0) {
                output.write(block);
            }
        } catch (IOException _) {
            // The node took the last block.
        }
        return () -> {
            Files.delete(filler);
            runCommand("mount -o remount,size=" + DISK_SIZE, directory);
        };
    }
}
