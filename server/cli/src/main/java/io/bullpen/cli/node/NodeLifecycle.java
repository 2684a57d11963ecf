package io.bullpen.cli.node;

import io.bullpen.cli.common.CommandException;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.UnknownHostException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.concurrent.CountDownLatch;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Option;

/** What every node process does: check its ports, report that it is ready, and exit cleanly or on a fatal error. */
final class NodeLifecycle {
    private static final Logger LOGGER = LoggerFactory.getLogger(NodeLifecycle.class);

    @Option(
            names = "--host",
            paramLabel = "HOST",
            description = "The address to listen on, which other nodes also connect to.")
    private String host = "127.0.0.1";

    @Option(
            names = "--ready-file",
            paramLabel = "FILE",
            description = "Create this file once the node serves requests.")
    private @Nullable Path readyFile;

    @Option(names = "--exit-with-parent", description = "Exit at once when standard input closes.")
    private boolean exitWithParent;

    String getHost() {
        return host;
    }

    /** Fails if other machines could connect. {@code correction} says how to secure the node. */
    void checkLoopback(String correction) {
        try {
            if (!Arrays.stream(InetAddress.getAllByName(host)).allMatch(InetAddress::isLoopbackAddress)) {
                throw new CommandException("--host %s is not a loopback address, so it needs authentication and TLS; %s"
                        .formatted(host, correction));
            }
        } catch (UnknownHostException failure) {
            throw new CommandException(
                    "--host %s is unknown; use this machine's name or address".formatted(host), failure);
        }
    }

    /** Installs the ways to exit, and fails early if one of {@code ports} cannot be bound. */
    void prepareProcess(int... ports) throws IOException {
        if (readyFile != null) {
            Files.deleteIfExists(readyFile);
        }
        Thread.setDefaultUncaughtExceptionHandler((_, failure) -> exitOnFailure(failure));
        if (exitWithParent) {
            Thread.ofPlatform().daemon().name("parent-monitor").start(NodeLifecycle::exitAtEndOfInput);
        }
        for (int port : ports) {
            checkPort(port);
        }
    }

    /** Reports readiness and blocks. SIGTERM or SIGINT runs {@code shutdownAction} before the process exits. */
    int runUntilSignal(String description, Runnable shutdownAction) throws IOException, InterruptedException {
        CountDownLatch stopped = new CountDownLatch(1);
        Runtime.getRuntime()
                .addShutdownHook(Thread.ofPlatform().name("shutdown").unstarted(() -> {
                    LOGGER.info("Stopping");
                    shutdownAction.run();
                    stopped.countDown();
                }));
        LOGGER.info("Started {}", description);
        if (readyFile != null) {
            Files.writeString(readyFile, "");
        }
        stopped.await();
        return 0;
    }

    /** Skips the shutdown hooks, because they rely on threads that may have failed. */
    static void exitOnFailure(Throwable failure) {
        try {
            LOGGER.error("Exiting after a fatal error", failure);
        } finally {
            Runtime.getRuntime().halt(1);
        }
    }

    private static void exitAtEndOfInput() {
        try {
            System.in.transferTo(OutputStream.nullOutputStream());
        } catch (IOException failure) {
            exitOnFailure(failure);
        }
        Runtime.getRuntime().halt(0);
    }

    private void checkPort(int port) {
        try (ServerSocket socket = new ServerSocket()) {
            InetAddress address = InetAddress.getAllByName(host)[0];
            if (address.isAnyLocalAddress()) {
                throw new CommandException(
                        "other nodes cannot connect to --host %s; use this machine's name or address".formatted(host));
            }
            socket.bind(new InetSocketAddress(address, port));
        } catch (IOException failure) {
            throw new CommandException(
                    "cannot listen on %s:%d (%s); free the port, or choose another, for a local cluster with --base-port"
                            .formatted(host, port, failure.getMessage()),
                    failure);
        }
    }
}
