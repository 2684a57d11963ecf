package io.bullpen.cluster.membership;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.CatalogChange;
import io.bullpen.catalog.Generation;
import io.bullpen.cluster.protocol.NodeMessage;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Finds the queries that caused the failures of a generation, so that the next one runs without them. */
public interface QueryIsolator {
    /** Returns what computes the changes that fail those queries from the latest catalog. */
    CompletableFuture<Function<Catalog, List<CatalogChange>>> prepareIsolation(
            Catalog catalog,
            int dataflowId,
            Generation.Recovery recovery,
            List<NodeMessage.GenerationFailure> failures);
}
