package io.bullpen.benchmark.subscribers;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.SocketChannel;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.TimeUnit;

/** Serves a share of the subscribers on one thread, and reconnects those that fail. */
final class SubscriberLoop implements Runnable {
    private static final int RECONNECT_MILLIS = 100;

    /** Bounds the time for which connecting delays the rows of the others. */
    private static final int CONNECTIONS_PER_ROUND = 50;

    private final List<InetSocketAddress> addresses;
    private final Queue<Subscriber> disconnected;
    private final Map<String, Integer> failureCounts;
    private volatile boolean stopped;

    SubscriberLoop(
            List<InetSocketAddress> addresses, List<Subscriber> subscribers, Map<String, Integer> failureCounts) {
        this.addresses = addresses;
        this.disconnected = new ArrayDeque<>(subscribers);
        this.failureCounts = failureCounts;
    }

    void stop() {
        stopped = true;
    }

    @Override
    public void run() {
        try (Selector selector = Selector.open()) {
            for (long connectedNanos = 0; !stopped; selector.select(this::receiveMessages, RECONNECT_MILLIS)) {
                if (System.nanoTime() - connectedNanos >= TimeUnit.MILLISECONDS.toNanos(RECONNECT_MILLIS) / 4) {
                    connectedNanos = System.nanoTime();
                    connectSubscribers(selector);
                }
            }
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }

    private void connectSubscribers(Selector selector) {
        for (int count = Math.min(CONNECTIONS_PER_ROUND, disconnected.size()); count > 0; count--) {
            Subscriber subscriber = disconnected.remove();
            try {
                subscriber.connect(addresses, selector);
            } catch (IOException failure) {
                recordFailure(subscriber, failure);
            }
        }
    }

    private void receiveMessages(SelectionKey key) {
        Subscriber subscriber = (Subscriber) key.attachment();
        try {
            subscriber.receiveMessages((SocketChannel) key.channel());
        } catch (IOException failure) {
            recordFailure(subscriber, failure);
            try {
                key.channel().close();
            } catch (IOException closeFailure) {
                throw new UncheckedIOException(closeFailure);
            }
        }
    }

    private void recordFailure(Subscriber subscriber, IOException failure) {
        failureCounts.merge(String.valueOf(failure.getMessage()), 1, Integer::sum);
        disconnected.add(subscriber);
    }
}
