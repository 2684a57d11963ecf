package io.bullpen.broker.wal;

import kafka.network.RequestChannel;
import kafka.server.ApiRequestHandler;
import kafka.server.KafkaRequestHandlerPool;
import kafka.server.KafkaRequestHandlerPoolFactory;
import org.apache.kafka.common.requests.ProduceRequest;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.network.Request;
import org.apache.kafka.server.common.RequestLocal;

/** Creates request handlers that treat {@code acks=1} as {@code acks=all}, which alone waits for the high watermark. */
public final class AcksUpgradingPoolFactory extends KafkaRequestHandlerPoolFactory {
    private static final PrivateField<ProduceRequest, Short> ACKS = new PrivateField<>(ProduceRequest.class, "acks");
    private static final short ACKS_ALL = -1;

    private record Handler(ApiRequestHandler delegate) implements ApiRequestHandler {
        @Override
        public void handle(Request request, RequestLocal requestLocal) {
            if (request.body() instanceof ProduceRequest produce && produce.acks() == 1) {
                ACKS.setValue(produce, ACKS_ALL);
            }
            delegate.handle(request, requestLocal);
        }

        @Override
        public void tryCompleteActions() {
            delegate.tryCompleteActions();
        }
    }

    @Override
    public KafkaRequestHandlerPool createPool(
            int brokerId,
            RequestChannel channel,
            ApiRequestHandler handler,
            Time time,
            int threadCount,
            String nodeName) {
        return super.createPool(brokerId, channel, new Handler(handler), time, threadCount, nodeName);
    }
}
