package io.bullpen.benchmark;

import io.bullpen.catalog.Namespace;
import io.bullpen.environment.log.LogService;
import io.bullpen.reference.verification.LiveFeed;
import io.bullpen.reference.verification.OutputVerifier;
import io.bullpen.reference.verification.VerificationOptions;
import io.bullpen.reference.verification.VerificationReport;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Verifies one run, after its feed or beside it. */
final class RunVerification {
    private final LogService log;
    private final Namespace namespace;
    private final BenchmarkSettings settings;
    private volatile boolean outputComplete;
    private @Nullable CompletableFuture<VerificationReport> follower;

    RunVerification(LogService log, Namespace namespace, BenchmarkSettings settings) {
        this.log = log;
        this.namespace = namespace;
        this.settings = settings;
    }

    void followFeed(List<String> queryNames) {
        VerificationOptions options = settings.chooseVerification().withQueries(queryNames);
        follower = CompletableFuture.supplyAsync(
                () -> OutputVerifier.followOutput(log, namespace, options, LiveFeed.pollUntil(_ -> outputComplete)),
                Thread.ofPlatform().daemon().name("verifier")::start);
    }

    /** Must be called once all output is committed. A verification beside the feed keeps its own queries. */
    VerificationReport awaitReport(List<String> queryNames) {
        outputComplete = true;
        return follower == null
                ? OutputVerifier.verifyOutput(
                        log, namespace, settings.chooseVerification().withQueries(queryNames))
                : follower.join();
    }
}
