package io.bullpen.broker;

import kafka.network.RequestChannel;
import kafka.server.ApiRequestHandler;
import kafka.server.KafkaRequestHandlerPool;
import kafka.server.KafkaRequestHandlerPoolFactory;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.network.Request;
import org.apache.kafka.server.common.RequestLocal;

/** Creates request handlers that pass each request of the broker role to an interceptor first. */
final class InterceptingPoolFactory extends KafkaRequestHandlerPoolFactory {
    private final Interceptor interceptor;

    /** Is called by all handler threads. */
    interface Interceptor {
        /** Returns true if {@code request} is to be handled now. Otherwise it sends it to {@code channel} later. */
        boolean admitRequest(Request request, RequestChannel channel);
    }

    private record Handler(Interceptor interceptor, RequestChannel channel, ApiRequestHandler delegate)
            implements ApiRequestHandler {
        @Override
        public void handle(Request request, RequestLocal requestLocal) {
            if (interceptor.admitRequest(request, channel)) {
                delegate.handle(request, requestLocal);
            }
        }

        @Override
        public void tryCompleteActions() {
            delegate.tryCompleteActions();
        }
    }

    InterceptingPoolFactory(Interceptor interceptor) {
        this.interceptor = interceptor;
    }

    @Override
    public KafkaRequestHandlerPool createPool(
            int brokerId,
            RequestChannel channel,
            ApiRequestHandler handler,
            Time time,
            int threadCount,
            String nodeName) {
        // The controllers replicate their one partition with the same requests.
        ApiRequestHandler intercepted =
                nodeName.equals("broker") ? new Handler(interceptor, channel, handler) : handler;
        return super.createPool(brokerId, channel, intercepted, time, threadCount, nodeName);
    }
}
