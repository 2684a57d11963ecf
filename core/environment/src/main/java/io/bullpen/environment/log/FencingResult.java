package io.bullpen.environment.log;

import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * The topics in which {@link LogService#fenceWriters} could not settle a writer's last transaction.
 *
 * @param unavailableTopics those that lack the replicas to store its end, which the log stores when they return
 * @param unverifiedTopics those in which a transaction may be split, and that deny access or whose retention may have removed a part of it
 */
public record FencingResult(Set<String> unavailableTopics, Set<String> unverifiedTopics) {
    public static final FencingResult COMPLETE = new FencingResult(Set.of(), Set.of());

    public static FencingResult mergeResults(List<FencingResult> results) {
        FencingResult merged = new FencingResult(new HashSet<>(), new HashSet<>());
        for (FencingResult result : results) {
            merged.unavailableTopics.addAll(result.unavailableTopics);
            merged.unverifiedTopics.addAll(result.unverifiedTopics);
        }
        return merged;
    }
}
