package io.bullpen.session.change;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.CatalogChange;
import io.bullpen.catalog.Namespace;
import io.bullpen.cluster.coordinator.ClusterControl;
import io.bullpen.data.QueryException;
import io.bullpen.data.SqlState;
import io.bullpen.environment.log.LogService;
import io.bullpen.session.lookup.CatalogLookup;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BiFunction;
import java.util.function.Consumer;

/**
 * What one statement needs to compute and record its change.
 *
 * @param catalog the catalog when the statement started; only the coordinator's own changes can follow it
 * @param executor runs work that is too long for the threads of the coordinator and the log
 * @param notices receives messages for the user, on any thread
 */
record ChangeContext(
        ClusterControl control,
        LogService log,
        Namespace namespace,
        InstantSource clock,
        Executor executor,
        Catalog catalog,
        Consumer<String> notices) {

    long getNowNanos() {
        return Duration.between(Instant.EPOCH, clock.instant()).toNanos();
    }

    /** Records changes that affect no result. */
    CompletableFuture<Catalog> recordChanges(List<CatalogChange> changes) {
        return recordAtCut(new ClusterControl.Hold.Nothing(), (_, _) -> CompletableFuture.completedFuture(changes));
    }

    /** Holds one dataflow, and records what {@code update} computes from the latest catalog and the earliest cut. */
    CompletableFuture<Catalog> recordAtCut(int dataflowId, BiFunction<Catalog, Long, List<CatalogChange>> update) {
        return recordAtCut(
                new ClusterControl.Hold.Steps(dataflow -> dataflow.id() == dataflowId),
                (latest, earliestCutNanos) ->
                        CompletableFuture.completedFuture(update.apply(latest, earliestCutNanos)));
    }

    /** Runs {@code update}, unless the definitions that the statement was validated against have changed. */
    CompletableFuture<Catalog> recordAtCut(ClusterControl.Hold hold, ClusterControl.Update update) {
        return control.updateCatalog(hold, (latest, earliestCutNanos) -> {
            if (latest.nextId() != catalog.nextId()
                    || !latest.references().equals(catalog.references())
                    || !CatalogLookup.listTables(latest).equals(CatalogLookup.listTables(catalog))
                    || !CatalogLookup.listCurrentQueries(latest).equals(CatalogLookup.listCurrentQueries(catalog))) {
                throw new QueryException(
                        SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                        "the catalog changed during the statement; run it again");
            }
            return update.computeChanges(latest, earliestCutNanos);
        });
    }

    /** Completes a statement that {@code IF EXISTS} or {@code IF NOT EXISTS} makes a no-op. */
    CompletableFuture<Catalog> skipStatement(String reason) {
        notices.accept(reason + ", skipping");
        return CompletableFuture.completedFuture(catalog);
    }
}
