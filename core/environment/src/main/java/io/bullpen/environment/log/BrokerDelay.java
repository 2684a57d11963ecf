package io.bullpen.environment.log;

/** The longest time for which the broker at {@code address} has recently delayed a fetch or a write. */
public record BrokerDelay(String address, long delayMillis) {}
