package io.bullpen.environment.log;

import java.util.List;

/**
 * The identity and size of a topic.
 *
 * @param id differs after the topic is deleted and created again
 * @param logAppendTime true if the broker assigns record timestamps
 * @param compacted true if the broker removes a record when a later one has its key
 * @param retentionMillis the age at which the broker may delete a record, or -1 for no limit
 * @param retentionBytes the size of its successors in a partition at which the broker may delete a record, or -1 for no limit
 * @param missingSafeguards the settings, as {@code name=value}, without which a failure can lose acknowledged records
 * @param inSync true if every partition has the in-sync replicas that it needs to accept records
 * @param underReplicated true if a replica of some partition is not in sync
 * @param leaderIds the broker that leads each partition, or -1 if none does
 */
public record TopicDescription(
        String id,
        int partitionCount,
        boolean logAppendTime,
        boolean compacted,
        long retentionMillis,
        long retentionBytes,
        List<String> missingSafeguards,
        boolean inSync,
        boolean underReplicated,
        List<Integer> leaderIds) {}
