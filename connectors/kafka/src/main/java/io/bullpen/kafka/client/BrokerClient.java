package io.bullpen.kafka.client;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import org.apache.kafka.clients.ApiVersions;
import org.apache.kafka.clients.BootstrapConfiguration;
import org.apache.kafka.clients.ClientResponse;
import org.apache.kafka.clients.ClientUtils;
import org.apache.kafka.clients.ManualMetadataUpdater;
import org.apache.kafka.clients.MetadataRecoveryStrategy;
import org.apache.kafka.clients.NetworkClient;
import org.apache.kafka.clients.admin.AdminClientConfig;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.memory.MemoryPool;
import org.apache.kafka.common.metrics.Metrics;
import org.apache.kafka.common.network.NetworkReceive;
import org.apache.kafka.common.network.Selector;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.common.utils.Timer;
import org.apache.kafka.common.utils.internals.LogContext;

/** Blocking requests to brokers, with the configured TLS and SASL. Owned by one thread. */
public final class BrokerClient implements AutoCloseable {
    /** The first timeout of a request. It doubles after each expiry, because a retry adds to a busy broker's load. */
    public static final int REQUEST_TIMEOUT_MILLIS = 10_000;

    /** While a call takes longer than this, {@link BrokerHealth} finds out whether its broker has failed. */
    public static final int PROBE_DELAY_MILLIS = 1500;

    private static final int MAX_TIMEOUT_DOUBLINGS = 2;
    private static final int MIN_VERSION_TIMEOUT_MILLIS = 5000;
    private static final int TIMEOUT_CHECK_MILLIS = 100;

    /** It is above zero because refused fetches count towards a request quota. */
    private static final int MAX_PRIORITY_BACKOFF_MILLIS = 1000;

    private final Metrics metrics = new Metrics();
    private final ApiVersions apiVersions = new ApiVersions();
    private final Map<String, Node> connectionsByAddress = new HashMap<>();
    private final Set<Node> establishedConnections = new HashSet<>();
    private final ThrottleTracker throttle = new ThrottleTracker();
    private final BrokerHealth health;
    private final NetworkClient network;
    private final int firstTimeoutMillis;
    private int timeoutDoublingCount;
    private long connectionCount;
    private volatile boolean cancelled;
    private boolean fetchPriority;

    public BrokerClient(AdminClientConfig configuration, BrokerHealth health, MemoryPool responseMemory) {
        this.health = health;
        firstTimeoutMillis = configuration.getInt(AdminClientConfig.REQUEST_TIMEOUT_MS_CONFIG);
        LogContext logContext = new LogContext();
        Selector selector = new Selector(
                NetworkReceive.UNLIMITED,
                Selector.NO_IDLE_TIMEOUT_MS,
                metrics,
                MonotonicTime.INSTANCE,
                "bullpen",
                Map.of(),
                /* metricsPerConnection= */ false,
                /* recordTimePerConnection= */ false,
                ClientUtils.createChannelBuilder(configuration, Time.SYSTEM, logContext),
                responseMemory,
                logContext);
        network = new NetworkClient(
                selector,
                new ManualMetadataUpdater(),
                configuration.getString(AdminClientConfig.CLIENT_ID_CONFIG),
                /* maxInFlightRequestsPerConnection= */ Integer.MAX_VALUE,
                configuration.getLong(AdminClientConfig.RECONNECT_BACKOFF_MS_CONFIG),
                configuration.getLong(AdminClientConfig.RECONNECT_BACKOFF_MAX_MS_CONFIG),
                configuration.getInt(AdminClientConfig.SEND_BUFFER_CONFIG),
                configuration.getInt(AdminClientConfig.RECEIVE_BUFFER_CONFIG),
                // Only the exchange of versions on a new connection has this timeout.
                /* defaultRequestTimeoutMs= */ Math.max(MIN_VERSION_TIMEOUT_MILLIS, firstTimeoutMillis / 2),
                configuration.getLong(AdminClientConfig.SOCKET_CONNECTION_SETUP_TIMEOUT_MS_CONFIG),
                configuration.getLong(AdminClientConfig.SOCKET_CONNECTION_SETUP_TIMEOUT_MAX_MS_CONFIG),
                MonotonicTime.INSTANCE,
                /* discoverBrokerVersions= */ true,
                apiVersions,
                logContext,
                MetadataRecoveryStrategy.NONE,
                BootstrapConfiguration.DISABLED,
                /* metadataClusterCheckEnable= */ false);
    }

    /** Sends {@code calls}, pipelined and in order for each connection, and returns when each has an outcome. */
    public void executeCalls(List<BrokerCall> calls) {
        Map<Node, Deque<BrokerCall>> unsentCalls = new LinkedHashMap<>();
        for (BrokerCall call : calls) {
            unsentCalls
                    .computeIfAbsent(findConnection(call), _ -> new ArrayDeque<>())
                    .add(call);
        }
        long startMillis = MonotonicTime.INSTANCE.hiResClockMs();
        List<BrokerCall> waitingCalls = new ArrayList<>(calls);
        while (true) {
            checkOpen();
            long now = MonotonicTime.INSTANCE.milliseconds();
            long timeoutMillis = TIMEOUT_CHECK_MILLIS;
            for (var entry : unsentCalls.entrySet()) {
                if (health.isRemoved(entry.getKey())) {
                    abandonCalls(entry.getKey(), entry.getValue());
                }
                timeoutMillis = Math.min(timeoutMillis, sendCalls(entry.getKey(), entry.getValue(), now));
            }
            recordWaits(waitingCalls, startMillis);
            if (calls.stream().allMatch(BrokerCall::isDone)) {
                calls.forEach(health::recordOutcome);
                timeoutDoublingCount += calls.stream().anyMatch(BrokerCall::isSlow) ? 1 : 0;
                return;
            }
            if (MonotonicTime.INSTANCE.hiResClockMs() - startMillis > PROBE_DELAY_MILLIS && !throttle.isThrottled()) {
                health.probeBrokers();
            }
            network.poll(timeoutMillis, now);
        }
    }

    public <R extends AbstractResponse> R executeCall(
            Node broker, AbstractRequest.Builder<?> request, Class<R> responseType) {
        BrokerCall call = new BrokerCall(broker, request);
        executeCalls(List.of(call));
        return call.getResponse(responseType);
    }

    /** Returns the cluster's level of a feature as the connected brokers report it, or 0. */
    public int getFeatureLevel(String feature) {
        Map<String, Short> levels = apiVersions.getFinalizedFeaturesInfo().finalizedFeatures;
        return levels == null ? 0 : levels.getOrDefault(feature, (short) 0);
    }

    /** Returns true if every connected broker supports at least {@code version} of {@code request}. */
    public boolean supportsVersion(ApiKeys request, int version) {
        return connectionsByAddress.values().stream()
                .map(connection -> apiVersions.get(connection.idString()))
                .filter(Objects::nonNull)
                .map(versions -> versions.apiVersion(request))
                .allMatch(range -> range != null && range.maxVersion() >= version);
    }

    /** Returns the number of connections that it has established, including those that replaced a lost one. */
    public long getConnectionCount() {
        return connectionCount;
    }

    public ThrottleTracker getThrottle() {
        return throttle;
    }

    /** Returns true if a quota has ever delayed a write of this process. */
    public boolean hasWriteQuota() {
        return health.hasThrottled(ApiKeys.PRODUCE);
    }

    /** Returns when no quota delays the next write. */
    public void awaitWriteQuota() {
        sleepUnlessCancelled(throttle.getWriteDelayMillis());
    }

    /** Makes fetches yield less to other readers under a quota. Call it before the first operation. */
    public void prioritizeFetches() {
        fetchPriority = true;
    }

    boolean hasFetchPriority() {
        return fetchPriority;
    }

    /** Waits before a fetch, as if a quota had delayed it, for as long as the process backs off from a request quota. */
    void awaitRequestQuota() {
        // Without jitter, one reader could always arrive just after the others have used the quota.
        int backoffMillis = (int) (Math.min(
                        health.getFetchBackoffMillis(), fetchPriority ? MAX_PRIORITY_BACKOFF_MILLIS : Integer.MAX_VALUE)
                * ThreadLocalRandom.current().nextDouble(0.5, 1.5));
        if (backoffMillis > 0) {
            throttle.recordDelay(ApiKeys.FETCH, backoffMillis);
            sleepUnlessCancelled(backoffMillis);
        }
    }

    public boolean isRequestQuotaExceeded() {
        return health.isRequestQuotaExceeded();
    }

    void resetTimeout() {
        timeoutDoublingCount = 0;
    }

    /** Makes the current and all later calls throw, and sends no more bytes. Any thread may call it. */
    public void cancelCalls() {
        cancelled = true;
        network.wakeup();
    }

    @Override
    public void close() {
        network.close();
        metrics.close();
    }

    /** Removes the calls that have ended, whose brokers are not the cause of any later wait. */
    private void recordWaits(List<BrokerCall> waitingCalls, long startMillis) {
        long nowMillis = MonotonicTime.INSTANCE.hiResClockMs();
        for (BrokerCall call : waitingCalls) {
            if (call.isDone() || nowMillis - startMillis >= TIMEOUT_CHECK_MILLIS) {
                health.getDelays()
                        .recordWait(
                                call.getAddress(),
                                call.getRequest().apiKey(),
                                nowMillis - startMillis - call.getRequestedWaitMillis(),
                                nowMillis);
            }
        }
        waitingCalls.removeIf(BrokerCall::isDone);
    }

    private void sleepUnlessCancelled(long durationMillis) {
        Timer timer = MonotonicTime.INSTANCE.timer(durationMillis);
        while (timer.notExpired()) {
            checkOpen();
            timer.sleep(TIMEOUT_CHECK_MILLIS);
        }
    }

    private void checkOpen() {
        if (cancelled) {
            throw new IllegalStateException("the client is closed");
        }
    }

    boolean isFetchQuotaExceeded() {
        return health.isFetchQuotaExceeded();
    }

    private void onResponse(BrokerCall call, ClientResponse outcome) {
        call.onResponse(outcome, timeoutDoublingCount < MAX_TIMEOUT_DOUBLINGS);
        int delayMillis = outcome.hasResponse() ? outcome.responseBody().throttleTimeMs() : 0;
        if (delayMillis > 0) {
            throttle.recordDelay(call.getRequest().apiKey(), delayMillis);
            health.recordThrottle(call, delayMillis);
        }
    }

    /**
     * Connections are identified by address, so the one to a bootstrap server also serves that broker's partitions.
     * Records are sent on their own connection, because their quota delays every request on it.
     */
    private Node findConnection(BrokerCall call) {
        int nextId = connectionsByAddress.size();
        return connectionsByAddress.computeIfAbsent(
                call.getAddress() + (call.getRequest().apiKey() == ApiKeys.PRODUCE ? "/produce" : "") + "/"
                        + call.getConnectionIndex(),
                _ -> new Node(nextId, call.getBroker().host(), call.getBroker().port()));
    }

    private void abandonCalls(Node connection, Deque<BrokerCall> unsentCalls) {
        if (network.hasInFlightRequests(connection.idString())) {
            network.disconnect(connection.idString());
        }
        unsentCalls.forEach(call -> call.onFailure(null));
        unsentCalls.clear();
        // The broker may have returned.
        health.probeBrokers();
    }

    /** Sends what the connection accepts, and returns the time in milliseconds until a quota allows more. */
    private long sendCalls(Node connection, Deque<BrokerCall> calls, long now) {
        while (!calls.isEmpty()) {
            if (network.connectionFailed(connection)) {
                establishedConnections.remove(connection);
            }
            if (network.ready(connection, now)) {
                connectionCount += establishedConnections.add(connection) ? 1 : 0;
                BrokerCall call = calls.remove();
                network.send(
                        network.newClientRequest(
                                connection.idString(),
                                call.getRequest(),
                                now,
                                true,
                                firstTimeoutMillis << timeoutDoublingCount,
                                outcome -> onResponse(call, outcome)),
                        now);
            } else if (network.connectionFailed(connection)) {
                calls.remove().onFailure(network.authenticationException(connection));
            } else {
                long throttleMillis = network.throttleDelayMs(connection, now);
                return throttleMillis > 0 ? throttleMillis : Long.MAX_VALUE;
            }
        }
        return Long.MAX_VALUE;
    }
}
