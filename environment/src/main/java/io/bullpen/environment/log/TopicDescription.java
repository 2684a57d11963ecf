package io.bullpen.environment.log;

/**
 * The identity and size of a topic.
 *
 * @param id differs after the topic is deleted and created again
 * @param logAppendTime true if the broker assigns record timestamps
 */
public record TopicDescription(String id, int partitionCount, boolean logAppendTime) {}
