package io.bullpen.kafka.client;

import java.util.Objects;
import org.apache.kafka.clients.ClientResponse;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.errors.DisconnectException;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.FetchRequest;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/** A request to one broker and, after {@link BrokerClient#executeCalls}, its outcome. */
public final class BrokerCall {
    private static final Logger LOG = LoggerFactory.getLogger(BrokerCall.class);
    private static final int MIN_LOGGED_LATENCY_MILLIS = 150;

    private final Node broker;
    private final AbstractRequest.Builder<?> request;
    private final int connectionIndex;
    private @Nullable AbstractResponse response;
    private @Nullable RuntimeException failure;

    public BrokerCall(Node broker, AbstractRequest.Builder<?> request) {
        this(broker, request, 0);
    }

    /** Calls with different values of {@code connectionIndex} have separate connections, and so no order. */
    public BrokerCall(Node broker, AbstractRequest.Builder<?> request, int connectionIndex) {
        this.connectionIndex = connectionIndex;
        this.broker = broker;
        this.request = request;
    }

    /** Returns the response, or throws the reason why there is none. */
    public <R extends AbstractResponse> R getResponse(Class<R> type) {
        if (failure != null) {
            throw failure;
        }
        return type.cast(Objects.requireNonNull(response));
    }

    Node getBroker() {
        return broker;
    }

    /** Returns how long the request asks the broker to wait for records. */
    int getRequestedWaitMillis() {
        return request instanceof FetchRequest.SimpleBuilder fetch
                ? fetch.build(fetch.latestAllowedVersion()).maxWait()
                : 0;
    }

    int getConnectionIndex() {
        return connectionIndex;
    }

    String getAddress() {
        return formatAddress(broker);
    }

    static String formatAddress(Node broker) {
        return broker.host() + ":" + broker.port();
    }

    AbstractRequest.Builder<?> getRequest() {
        return request;
    }

    public boolean hasResponse() {
        return response != null;
    }

    boolean isDone() {
        return response != null || failure != null;
    }

    boolean isSlow() {
        return failure instanceof SlowResponseException;
    }

    /** {@code canWaitLonger} is true if a retry would have a longer timeout. */
    void onResponse(ClientResponse outcome, boolean canWaitLonger) {
        if (outcome.hasResponse()) {
            response = outcome.responseBody();
            long latencyMillis = outcome.requestLatencyMs();
            if (latencyMillis > MIN_LOGGED_LATENCY_MILLIS) {
                LOG.atLevel(latencyMillis > BrokerClient.PROBE_DELAY_MILLIS ? Level.INFO : Level.DEBUG)
                        .log(
                                "The Kafka broker at {} answered {} after {} ms",
                                getAddress(),
                                request.apiKey(),
                                latencyMillis);
            }
        } else if (outcome.wasTimedOut() && canWaitLonger) {
            failure = new SlowResponseException("the Kafka broker at %s did not answer within %d ms"
                    .formatted(getAddress(), outcome.requestLatencyMs()));
        } else {
            onFailure(outcome.versionMismatch());
        }
    }

    /** Without a {@code permanentCause}, the failure can be retried. */
    void onFailure(@Nullable RuntimeException permanentCause) {
        failure = permanentCause != null
                ? permanentCause
                : new DisconnectException("the Kafka broker at %s does not answer".formatted(getAddress()));
    }
}
