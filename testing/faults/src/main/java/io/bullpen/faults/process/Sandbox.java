package io.bullpen.faults.process;

import static io.bullpen.faults.process.SystemCommand.runCommand;

import io.bullpen.broker.LoopbackPorts;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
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

    private final boolean isolated;
    private final Set<Integer> ports = new HashSet<>();
    private int hostCount;

    /** A command that starts with {@code commandPrefix} runs on the host. */
    record Host(String address, List<String> commandPrefix) {}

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
            return new Host("127.0.0.1", List.of());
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
        return new Host(subnet + ".2", List.of("nsenter", "--net=/run/netns/" + name));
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
