package io.bullpen.session;

import io.bullpen.catalog.LeaderEntry;
import io.bullpen.catalog.Namespace;
import io.bullpen.cluster.control.ClusterControl;
import io.bullpen.data.QueryException;
import io.bullpen.data.SqlState;
import io.bullpen.environment.log.LogService;
import io.bullpen.lifecycle.CatalogEditor;
import io.bullpen.lifecycle.lookup.GroupChooser;
import io.bullpen.lifecycle.transaction.SessionUser;
import io.bullpen.session.fanout.ResultFeeds;
import io.bullpen.session.index.Indexes;
import io.bullpen.session.value.ReadBudget;
import java.time.InstantSource;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;

/** The SQL service of one coordinator.  */
public final class SqlEngine implements SqlService {
    private final ClusterControl control;
    private final Namespace namespace;
    private final CatalogEditor editor;
    private final LogService log;
    private final ResultFeeds feeds;
    private final Indexes indexes;
    private final InstantSource clock;
    private final boolean authenticated;
    private final Lock applyLock = new ReentrantLock(true);
    private final ReadBudget readBudget;
    private final ConnectionCounts connections = new ConnectionCounts();

    /** Creates an engine for which every user is an administrator. */
    public SqlEngine(ClusterControl control, LogService log, Namespace namespace, InstantSource clock) {
        this(control, log, namespace, clock, false);
    }

    /** Roles apply if {@code authenticated}, which says that callers check a password before they use a session. */
    public SqlEngine(
            ClusterControl control, LogService log, Namespace namespace, InstantSource clock, boolean authenticated) {
        this(
                control,
                log,
                namespace,
                clock,
                authenticated,
                new ReadBudget((int) (Runtime.getRuntime().maxMemory() >> 20) / 2));
    }

    SqlEngine(
            ClusterControl control,
            LogService log,
            Namespace namespace,
            InstantSource clock,
            boolean authenticated,
            ReadBudget readBudget) {
        this.readBudget = readBudget;
        this.authenticated = authenticated;
        this.control = control;
        this.log = log;
        this.clock = clock;
        this.namespace = namespace;
        this.feeds = new ResultFeeds(control, log, readBudget);
        this.indexes = new Indexes(feeds, namespace);
        this.editor =
                new CatalogEditor(control, log, namespace, clock, Thread::startVirtualThread, GroupChooser.DEFAULT);
    }

    /** Starts to load the indexes before they are read, and to store them while this coordinator leads. */
    public void startIndexes() {
        indexes.start();
    }

    public void stopIndexes() {
        indexes.close();
    }

    @Override
    public SqlSession openSession(String user, Consumer<String> clientNotices) {
        SessionSettings settings = new SessionSettings(user);
        Consumer<String> notices = notice -> {
            if (settings.areNoticesEnabled()) {
                clientNotices.accept(notice);
            }
        };
        SessionUser sessionUser =
                authenticated ? SessionUser.ofAuthenticated(user, control.getCatalog()) : SessionUser.ofTrusted(user);
        WriteCommands writes = new WriteCommands(editor, indexes, sessionUser, notices);
        return new ClientSession(
                control,
                settings,
                new ReadCommands(
                        control,
                        namespace,
                        settings,
                        new SelectCommands(control, log, namespace, clock, readBudget, indexes, notices),
                        new SubscribeCommands(feeds, indexes),
                        indexes),
                writes,
                new ProjectCommands(writes, applyLock, notices),
                new PlanningCommands(control, editor.getSampler()),
                connections,
                notices);
    }

    @Override
    public Optional<String> findForwardingAddress() {
        if (control.isLeader()) {
            return Optional.empty();
        }
        control.getStatus().explainLogOutage().ifPresent(outage -> {
            throw new QueryException(SqlState.CANNOT_CONNECT_NOW, outage);
        });
        LeaderEntry leader = control.findVerifiedLeader().orElse(null);
        if (leader == null) {
            throw new QueryException(
                    SqlState.CANNOT_CONNECT_NOW, "no coordinator leads yet; connect again in a few seconds");
        }
        return Optional.of(leader.sqlAddress());
    }

    @Override
    public boolean servesLocally(Map<String, String> startupSettings) {
        SessionSettings settings = new SessionSettings("");
        try {
            settings.setStartupParameters(startupSettings, _ -> {});
        } catch (QueryException _) {
            // The session reports it, after the authentication.
            return false;
        }
        if (settings.hasLocalReads() && !control.hasLoadedCatalog()) {
            throw new QueryException(
                    SqlState.CANNOT_CONNECT_NOW,
                    "this coordinator has not loaded the catalog yet; connect again in a few seconds");
        }
        return settings.hasLocalReads();
    }

    @Override
    public String getLeaderToken() {
        LeaderEntry leader = control.getCatalog().leader();
        return leader == null ? "" : leader.formatToken();
    }
}
