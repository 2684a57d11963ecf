package io.bullpen.cluster.source;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.SourcePoint;
import io.bullpen.catalog.StreamEntry;
import io.bullpen.cluster.control.ClusterControl;
import io.bullpen.environment.Scope;
import io.bullpen.environment.log.LogService;
import io.bullpen.environment.log.OffsetRange;
import io.bullpen.environment.log.TopicDescription;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** Implements {@code 'idle-timeout'}: records the watermark advances of each stream's idle partitions. */
public final class IdleMonitor {
    /** The longest time between two listings of a stream's offsets, and between two advances that results wait for. */
    private static final int POLL_MILLIS = 1000;

    /** The readers' reports cost no request, and date the last record of a partition more precisely than the listings. */
    private static final int REPORT_POLL_MILLIS = 100;

    /** An advance does not wait longer for the last records of the inputs that it follows. */
    private static final int SCAN_TIMEOUT_MILLIS = 250;

    /** The pause after an update, as a multiple of its duration. Slow updates would otherwise starve statements and readers. */
    private static final int UPDATE_PAUSE_FACTOR = 3;

    private static final int MAX_UPDATE_PAUSE_MILLIS = 15_000;

    /** Each advance is a catalog transaction, so those that no result waits for are this fraction of the idle time apart. */
    private static final int IDLE_TIME_PER_INTERVAL = 20;

    private static final int MAX_INTERVAL_MILLIS = 60_000;

    private final ClusterControl control;
    private final LogService log;
    private final Scope term;
    private final Map<String, StreamProgress> progressByTable = new HashMap<>();
    private final Map<String, StreamPoller> pollersByTable = new HashMap<>();

    public IdleMonitor(ClusterControl control, LogService log, Scope term) {
        this.control = control;
        this.log = log;
        this.term = term;
    }

    public void start() {
        startPollers(/* inherited= */ true);
        term.schedulePeriodically(POLL_MILLIS, () -> startPollers(/* inherited= */ false));
    }

    private void startPollers(boolean inherited) {
        Catalog catalog = control.getCatalog();
        progressByTable.values().removeIf(progress -> !progress.isCurrent(catalog));
        for (StreamEntry stream : catalog.streams().values()) {
            String table = stream.table().name();
            if (stream.timing().idleTimeoutNanos() != null && !pollersByTable.containsKey(table)) {
                var poller = new StreamPoller(new StreamProgress(stream, log, term));
                if (inherited) {
                    // Only the readers know whether an outage has just ended, and how long their partitions have been
                    // silent.
                    poller.outages.suspectOutage(0);
                    poller.progress.getPartitions().adoptReportedSilence();
                }
                progressByTable.put(table, poller.progress);
                pollersByTable.put(table, poller);
                poller.pollStream();
            }
        }
    }

    private StreamProgress observeStream(String table) {
        Catalog catalog = control.getCatalog();
        StreamProgress progress = progressByTable.compute(
                table,
                (_, known) -> known != null && known.isCurrent(catalog)
                        ? known
                        : new StreamProgress(catalog.getStream(table), log, term));
        progress.observeReaders(catalog, control.getStatus());
        return progress;
    }

    /** A stream has at most one listing and one update in progress, and waits for no other stream. */
    private final class StreamPoller {
        private final StreamProgress progress;
        private final String table;
        private final OutageTracker outages = new OutageTracker(term);
        private CompletableFuture<?> listing = CompletableFuture.allOf();
        private CompletableFuture<?> update = CompletableFuture.allOf();
        private long listingMillis = Long.MIN_VALUE;
        private long nextUpdateMillis = Long.MIN_VALUE;
        private long lastDurationMillis;
        private long lastAdvanceMillis;
        private long lastActivityMillis = term.getElapsedMillis();

        StreamPoller(StreamProgress progress) {
            this.progress = progress;
            table = progress.getStream().table().name();
        }

        void pollStream() {
            if (!tryObserveReaders()) {
                pollersByTable.remove(table);
                return;
            }
            if (listing.isDone() && isListingDue()) {
                listOffsets();
            }
            term.schedule(REPORT_POLL_MILLIS, this::pollStream);
        }

        /** Returns false if the stream has been dropped or replaced, or has no timeout any more. */
        private boolean tryObserveReaders() {
            Catalog catalog = control.getCatalog();
            if (!progress.isCurrent(catalog)
                    || catalog.getStream(table).timing().idleTimeoutNanos() == null) {
                return false;
            }
            progress.observeReaders(catalog, control.getStatus());
            return true;
        }

        private boolean isListingDue() {
            long timeoutMillis = progress.getTimeoutMillis();
            long intervalMillis =
                    progress.hasSilentPartition() ? Math.min(POLL_MILLIS, timeoutMillis / 2) : POLL_MILLIS;
            boolean hasTimeout = progress.getPartitions().hasTimeoutSince(listingMillis, timeoutMillis);
            return term.getElapsedMillis() >= listingMillis + log.getPollDelayMillis(hasTimeout ? 0 : intervalMillis);
        }

        private void listOffsets() {
            listingMillis = term.getElapsedMillis();
            String topic = progress.getStream().table().topic();
            // Without enough in-sync replicas, Kafka lists offsets but refuses the producers' records.
            CompletableFuture<Optional<TopicDescription>> inSync =
                    log.describeTopic(topic).thenApply(found -> found.filter(TopicDescription::inSync));
            CompletableFuture<List<OffsetRange>> listed =
                    log.listOffsets(topic).thenCombine(inSync, (offsets, _) -> offsets);
            listing = listed;
            term.whenDone(listed, offsets -> onListing(inSync.join(), offsets), _ -> onFailure());
        }

        private void onFailure() {
            outages.onFailure();
            progress.getPartitions().restartTimeouts();
        }

        private void onListing(Optional<TopicDescription> inSync, List<OffsetRange> offsets) {
            progress.getPartitions().observeEnds(offsets);
            if (inSync.isEmpty()) {
                onFailure();
            } else if (!outages.tryContinue(inSync.get()) || outages.isRecovering(progress::findReachableMillis)) {
                progress.getPartitions().restartTimeouts();
            } else if (update.isDone()
                    && term.getElapsedMillis() >= nextUpdateMillis
                    && tryObserveReaders()
                    && offsets.size() == progress.getStream().partitionCount()
                    && progress.hasSilentPartition()) {
                update = scanInputs(offsets).thenComposeAsync(_ -> recordDueAdvances(), term);
            }
        }

        private IdleAdvances createAdvances() {
            return new IdleAdvances(
                    control.getCatalog(), progress, IdleMonitor.this::observeStream, term.getEpochNanos());
        }

        private CompletableFuture<?> scanInputs(List<OffsetRange> offsets) {
            Catalog catalog = control.getCatalog();
            CompletableFuture<?> scans;
            if (progress.findActiveWatermarks().isPresent()) {
                lastActivityMillis = term.getElapsedMillis();
                scans = progress.scanTails(catalog);
            } else {
                scans = progress.getClock()
                        .observeSilence(
                                progress.getStream(),
                                offsets,
                                progress.findHighestNanos(),
                                progress.getPartitions().getArrivalMillis());
                for (StreamProgress other : createAdvances().listOtherStreams()) {
                    if (other.findActiveWatermarks().isPresent()) {
                        scans = CompletableFuture.allOf(scans, other.scanTails(catalog));
                    }
                }
            }
            CompletableFuture<?> finished = scans.handle((_, _) -> null);
            if (!finished.isDone()) {
                term.schedule(SCAN_TIMEOUT_MILLIS, () -> finished.complete(null));
            }
            return finished;
        }

        private CompletableFuture<?> recordDueAdvances() {
            if (!tryObserveReaders()) {
                return CompletableFuture.allOf();
            }
            IdleAdvances candidates = createAdvances();
            boolean silent = progress.findActiveWatermarks().isEmpty();
            long nowMillis = term.getElapsedMillis();
            long idleMillis = nowMillis
                    - Math.max(
                            lastActivityMillis,
                            progress.getPartitions().getArrivalMillis().orElse(0));
            long intervalMillis = Math.min(idleMillis / IDLE_TIME_PER_INTERVAL, MAX_INTERVAL_MILLIS);
            if (silent && nowMillis - lastAdvanceMillis < intervalMillis && !candidates.hasPendingResults()) {
                return CompletableFuture.allOf();
            }
            List<SourcePoint> advances = candidates.listAdvances();
            if (advances.isEmpty()) {
                return CompletableFuture.allOf();
            }
            lastAdvanceMillis = nowMillis;
            return recordAdvances(advances, silent ? progress.getClock().computeDelayNanos() : null)
                    .thenRunAsync(
                            () -> {
                                if (silent) {
                                    progress.getClock()
                                            .onAdvance(advances.getFirst().watermarkNanos());
                                }
                            },
                            term);
        }

        private CompletableFuture<Catalog> recordAdvances(List<SourcePoint> advances, @Nullable Long idleDelayNanos) {
            var heldMillis = new AtomicLong(term.getElapsedMillis());
            return new AdvanceRecorder(control, log)
                    .recordAdvances(
                            progress.getStream(),
                            advances,
                            idleDelayNanos,
                            () -> heldMillis.set(term.getElapsedMillis()))
                    .whenCompleteAsync((_, _) -> deferNextUpdate(term.getElapsedMillis() - heldMillis.get()), term);
        }

        /** Neither one slow update nor the wait for a recovery, which blocks nothing else, delays the next update. */
        private void deferNextUpdate(long durationMillis) {
            long pauseMillis = UPDATE_PAUSE_FACTOR * Math.min(durationMillis, lastDurationMillis);
            nextUpdateMillis = term.getElapsedMillis() + Math.min(pauseMillis, MAX_UPDATE_PAUSE_MILLIS);
            lastDurationMillis = durationMillis;
        }
    }
}
