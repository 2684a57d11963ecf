package io.bullpen.faults.process;

import io.bullpen.faults.audit.FaultInterval;
import io.bullpen.faults.history.StatementClient;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.stream.Stream;

/** Injects one fault at a time, requires the cluster to recover while it lasts, and then repairs it. */
final class FaultSchedule {
    /** Longer than the failure timeout of every role. */
    private static final Duration MIN_FAULT_DURATION = Duration.ofSeconds(5);

    private final FaultTestOptions options;
    private final FaultInjector injector;
    private final ClusterObserver observer;
    private final List<StatementClient> clients;
    private final List<FaultInterval> intervals = new ArrayList<>();

    FaultSchedule(
            FaultTestOptions options, FaultInjector injector, ClusterObserver observer, List<StatementClient> clients) {
        this.options = options;
        this.injector = injector;
        this.observer = observer;
        this.clients = clients;
    }

    /** Returns the intervals, of which the first is the start of the feed at {@code startMillis}. */
    List<FaultInterval> runFaults(long startMillis) throws IOException, InterruptedException {
        awaitRecovery();
        intervals.add(new FaultInterval(
                "(start)", startMillis, startMillis, System.currentTimeMillis(), 1, /* overload= */ false));
        long deadlineMillis = System.currentTimeMillis() + options.duration.toMillis();
        Iterator<FaultKind> kinds = drawKinds();
        while (options.faultCount > 0
                ? intervals.size() <= options.faultCount
                : System.currentTimeMillis() < deadlineMillis) {
            Thread.sleep(options.ignoreLatency ? Duration.ZERO : options.healthyInterval);
            runFaultInterval(kinds.next());
        }
        Thread.sleep(options.healthyInterval);
        return intervals;
    }

    private Iterator<FaultKind> drawKinds() {
        List<FaultKind> kinds = new ArrayList<>(options.kinds);
        if (kinds.isEmpty()) {
            Collections.addAll(kinds, FaultKind.values());
            Collections.shuffle(kinds, injector.random());
        }
        if (!options.isolated) {
            injector.log()
                    .accept("skipping, for lack of namespaces: "
                            + kinds.stream()
                                    .filter(FaultKind::requiresIsolation)
                                    .toList());
            kinds.removeIf(FaultKind::requiresIsolation);
        }
        if (kinds.isEmpty()) {
            throw new IllegalArgumentException("every fault in --kinds needs namespaces; run as root");
        }
        return Stream.generate(() -> kinds).flatMap(List::stream).iterator();
    }

    private void runFaultInterval(FaultKind kind) throws IOException, InterruptedException {
        ClusterObserver.Assignment before = observer.awaitAssignment();
        long startMillis = System.currentTimeMillis();
        Repair repair = injector.injectFault(kind, before);
        Thread.sleep(MIN_FAULT_DURATION);
        if (kind.allowsStatements()) {
            awaitStatement();
        }
        if (kind.allowsCatchUp()) {
            awaitOutput();
        } else if (kind.allowsOutput()) {
            observer.awaitOutput();
        }
        injector.log().accept("  repairing");
        long repairMillis = System.currentTimeMillis();
        repair.run();
        int generationCount = awaitRecovery().generation() - before.generation();
        injector.log().accept("  recovered after %d generations".formatted(generationCount));
        // Without exclusion, each pause of a flapping worker starts one generation, and each return another.
        if (generationCount > FaultInjector.FLAP_COUNT * 3 / 2) {
            throw new AssertionError("%s caused a restart loop of %d generations".formatted(kind, generationCount));
        }
        intervals.add(new FaultInterval(
                kind.toString(),
                startMillis,
                repairMillis,
                System.currentTimeMillis(),
                generationCount,
                kind.isOverload()));
    }

    private ClusterObserver.Assignment awaitRecovery() throws IOException, InterruptedException {
        injector.cluster().awaitReady();
        observer.awaitHealthyBrokers();
        awaitStatement();
        ClusterObserver.Assignment assignment = observer.awaitAssignment();
        awaitOutput();
        return assignment;
    }

    private void awaitOutput() throws IOException, InterruptedException {
        observer.awaitOutput();
        if (!options.ignoreLatency) {
            observer.awaitCatchUp();
        }
    }

    private void awaitStatement() throws IOException, InterruptedException {
        long nowMillis = System.currentTimeMillis();
        observer.awaitCondition(
                "a statement to succeed",
                () -> clients.stream().anyMatch(client -> client.hasSucceededSince(nowMillis)));
    }
}
