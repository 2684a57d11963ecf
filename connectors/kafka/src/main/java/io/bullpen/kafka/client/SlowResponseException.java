package io.bullpen.kafka.client;

import org.apache.kafka.common.errors.RetriableException;

/** A broker accepted a request and did not answer in time. The next attempt has a longer timeout. */
final class SlowResponseException extends RetriableException {
    SlowResponseException(String message) {
        super(message);
    }
}
