package io.bullpen.kafka;

import io.bullpen.environment.log.LogPartition;
import io.bullpen.environment.log.PartitionFetch;
import io.bullpen.kafka.client.MonotonicTime;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.apache.kafka.clients.CommonClientConfigs;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.utils.Timer;

/**
 * The followers in a reader's rack to which the leaders have referred it. A follower can lag without an error, so the
 * reader asks the leaders again periodically, and reads only from them for a while after any failure.
 */
final class ReadReplicas {
    private static final int SUSPENSION_MILLIS = 30_000;

    private final String rack;
    private final Map<LogPartition, Node> followers = new HashMap<>();
    private final Timer suspension = MonotonicTime.INSTANCE.timer(0);

    /** Without {@code client.rack} in {@code clientProperties}, no leader names a follower. */
    ReadReplicas(Map<String, ?> clientProperties) {
        rack = Objects.toString(clientProperties.get(CommonClientConfigs.CLIENT_RACK_CONFIG), "");
    }

    /** Returns the rack for the next request. Only source readers tolerate a lag, and they read most of the bytes. */
    String chooseRack(List<PartitionFetch> fetches) {
        suspension.update();
        if (suspension.isExpired() && fetches.stream().allMatch(PartitionFetch::requiresAllRecords)) {
            return rack;
        }
        clearFollowers();
        return "";
    }

    Optional<Node> findFollower(LogPartition partition) {
        return Optional.ofNullable(followers.get(partition));
    }

    void setFollower(LogPartition partition, Node follower) {
        followers.put(partition, follower);
    }

    void clearFollowers() {
        followers.clear();
    }

    void onFailure() {
        clearFollowers();
        suspension.updateAndReset(SUSPENSION_MILLIS);
    }
}
