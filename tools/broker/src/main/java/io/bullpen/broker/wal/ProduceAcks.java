package io.bullpen.broker.wal;

import org.apache.kafka.common.requests.ProduceRequest;
import org.apache.kafka.network.Request;

/** Treats {@code acks=1} as {@code acks=all}, which alone waits for the high watermark. */
public final class ProduceAcks {
    private static final PrivateField<ProduceRequest, Short> ACKS = new PrivateField<>(ProduceRequest.class, "acks");
    private static final short ACKS_ALL = -1;

    private ProduceAcks() {}

    public static void upgradeRequest(Request request) {
        if (request.body() instanceof ProduceRequest produce && produce.acks() == 1) {
            ACKS.setValue(produce, ACKS_ALL);
        }
    }
}
