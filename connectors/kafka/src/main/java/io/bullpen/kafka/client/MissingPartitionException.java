package io.bullpen.kafka.client;

import org.apache.kafka.common.errors.RetriableException;

/** A broker's metadata lacks a partition. It may be out of date, so {@link RetryPolicy} asks again before it believes it. */
public final class MissingPartitionException extends RetriableException {
    private final String topic;

    public MissingPartitionException(String topic, String message) {
        super(message);
        this.topic = topic;
    }

    String getTopic() {
        return topic;
    }
}
