package io.bullpen.environment.log;

/** One partition of a topic. */
public record LogPartition(String topic, int index) {
    @Override
    public String toString() {
        return topic + "-" + index;
    }
}
