package io.bullpen.cluster.protocol;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.CatalogLog;
import io.bullpen.catalog.LeaderEntry;
import io.bullpen.environment.Scope;
import java.util.Optional;

/**
 * Establishes that the catalog's leader belongs to this node's cluster. A copy of a cluster has every stored ID of the
 * original, and its catalog names the original's leader. So a node trusts a leader only once it has read a transaction
 * that was written after its own start, and asks for one until then. The first transaction of a copy names its own leader.
 */
public final class LeaderVerifier {
    private static final int RETRY_MILLIS = 200;

    private final NodeEnvironment environment;
    private final CatalogLog catalogLog;
    private final Scope scope;
    private volatile long initialVersion = Long.MAX_VALUE;

    public LeaderVerifier(NodeEnvironment environment, CatalogLog catalogLog, Scope scope) {
        this.environment = environment;
        this.catalogLog = catalogLog;
        this.scope = scope;
    }

    /** Runs on the thread of the scope, after the catalog log has started. */
    public void start() {
        scope.whenDone(
                catalogLog.readToEnd(),
                catalog -> {
                    initialVersion = catalog.version();
                    requestTransaction();
                },
                _ -> scope.schedule(RETRY_MILLIS, this::start));
    }

    /** Returns true once the catalog has every transaction that preceded {@link #start}. Any thread may call it. */
    public boolean hasLoadedCatalog() {
        return catalogLog.getCatalog().version() >= initialVersion;
    }

    /** Returns the catalog's leader if it is verified. Any thread may call it. */
    public Optional<LeaderEntry> findLeader() {
        Catalog catalog = catalogLog.getCatalog();
        return catalog.version() > initialVersion ? Optional.ofNullable(catalog.leader()) : Optional.empty();
    }

    /** Drops {@code message} unless the leader is verified. Any thread may call it. */
    public void sendToLeader(NodeMessage message) {
        findLeader().ifPresent(leader -> environment.sendToLeader(leader, message));
    }

    private void requestTransaction() {
        Catalog catalog = catalogLog.getCatalog();
        LeaderEntry leader = catalog.leader();
        if (catalog.version() == initialVersion && leader != null) {
            environment.sendToLeader(leader, new NodeMessage.TransactionRequest(initialVersion));
            scope.schedule(RETRY_MILLIS, this::requestTransaction);
        }
    }
}
