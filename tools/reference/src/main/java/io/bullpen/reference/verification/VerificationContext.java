package io.bullpen.reference.verification;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.Namespace;
import io.bullpen.environment.log.OffsetRange;
import io.bullpen.plan.table.StreamTable;
import io.bullpen.reference.store.RecordStore;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The snapshot that one verification works on.
 *
 * @param rangesByTopic the offsets of the outputs and the sources
 * @param timedOut set by the first wait that times out, so that 300 stalled outputs cost one timeout
 * @param follower extends the snapshot, or is null if it is fixed
 */
record VerificationContext(
        RecordStore store,
        Supplier<Catalog> catalogReader,
        Namespace namespace,
        VerificationOptions options,
        AtomicReference<Catalog> snapshotCatalog,
        Map<String, List<OffsetRange>> rangesByTopic,
        AtomicBoolean timedOut,
        @Nullable FeedFollower follower) {
    Catalog catalog() {
        return Objects.requireNonNull(snapshotCatalog.get());
    }

    boolean isSuperseded() {
        return follower != null && follower.isSuperseded();
    }

    List<OffsetRange> getRanges(String topic) {
        return rangesByTopic.getOrDefault(topic, List.of());
    }

    /** Returns true if a wait that began at {@link System#nanoTime} {@code startNanos} must end. */
    boolean hasTimedOut(long startNanos) {
        if (System.nanoTime() - startNanos >= options.timeout().toNanos()) {
            timedOut.set(true);
        }
        return timedOut.get();
    }

    /** Returns true if nothing that determines the output of {@code table} has been stored since the snapshot. */
    boolean isInputCurrent(StreamTable table) {
        return store.listOffsets(table.topic()).equals(getRanges(table.topic())) && isCatalogCurrent();
    }

    boolean isCatalogCurrent() {
        Catalog catalog = catalog();
        Catalog latest = catalogReader.get();
        return latest.version() == catalog.version()
                || (latest.streams().equals(catalog.streams())
                        && latest.references().equals(catalog.references())
                        && latest.queries().equals(catalog.queries()));
    }
}
