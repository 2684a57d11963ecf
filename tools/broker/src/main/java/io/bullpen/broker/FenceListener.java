package io.bullpen.broker;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.image.MetadataDelta;
import org.apache.kafka.image.MetadataImage;
import org.apache.kafka.image.loader.LoaderManifest;
import org.apache.kafka.image.loader.MetadataLoader;
import org.apache.kafka.image.publisher.MetadataPublisher;
import org.apache.kafka.metadata.BrokerRegistration;

/**
 * Delays a broker's start until the controller has fenced its previous process, so that it starts as leader of nothing.
 *
 * <p>After a crash of the whole quorum, Kafka would start each broker with the roles that it had before. As transaction
 * coordinator, it then sends the markers of a commit that only its own log contains, until it learns of its successor.
 * The successor aborts that transaction in the remaining partitions, so results are committed without their position.
 */
record FenceListener(int brokerId, CompletableFuture<Void> fenced) implements MetadataPublisher {
    static void waitUntilFenced(MetadataLoader loader, int brokerId) {
        FenceListener listener = new FenceListener(brokerId, new CompletableFuture<>());
        loader.installPublishers(List.of(listener)).join();
        listener.fenced.join();
        loader.removeAndClosePublisher(listener).join();
    }

    @Override
    public String name() {
        return "FenceListener";
    }

    @Override
    public void onMetadataUpdate(MetadataDelta delta, MetadataImage image, LoaderManifest manifest) {
        BrokerRegistration registration = image.cluster().broker(brokerId);
        if (registration == null || registration.fenced()) {
            fenced.complete(null);
        }
    }
}
