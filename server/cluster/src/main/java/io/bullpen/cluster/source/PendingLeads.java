package io.bullpen.cluster.source;

import io.bullpen.catalog.ClockLead;
import io.bullpen.catalog.ClockLeads;
import io.bullpen.catalog.LeadPolicy;
import io.bullpen.catalog.StreamEntry;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;

/** The clock leads that searches of one stream have found, and that the catalog lacks. {@link LeadPolicy} bounds their number. */
final class PendingLeads {
    private final Map<Integer, ClockLeads> leadsByPartition = new TreeMap<>();
    private final Map<Integer, Long> lastMillisByPartition = new HashMap<>();

    /** Adds the lead that the policy chooses for the {@code observed} records. */
    void addObservation(StreamEntry stream, ClockLead observed, long nowMillis) {
        Long lastMillis = lastMillisByPartition.put(observed.partition(), nowMillis);
        addLead(new LeadPolicy(applyTo(stream), observed.partition())
                .chooseLead(
                        observed,
                        observed.offsets().end(),
                        lastMillis == null ? Long.MAX_VALUE : nowMillis - lastMillis));
    }

    void addLead(ClockLead lead) {
        leadsByPartition.put(
                lead.partition(),
                leadsByPartition
                        .getOrDefault(lead.partition(), new ClockLeads(lead.partition(), 0, List.of()))
                        .withIncreases(lead));
    }

    List<ClockLead> listLeads() {
        return leadsByPartition.values().stream()
                .flatMap(leads -> leads.leads().stream())
                .toList();
    }

    void removeLeads(Predicate<ClockLead> selector) {
        List<ClockLead> remaining = new ArrayList<>(listLeads());
        remaining.removeIf(selector);
        leadsByPartition.clear();
        remaining.forEach(this::addLead);
    }

    /** Returns {@code stream} as it will be with these leads. */
    StreamEntry applyTo(StreamEntry stream) {
        return stream.withClockLeads(listIncreases(stream, _ -> true), Map.of());
    }

    /** Returns the parts of the selected leads that exceed those of {@code stream}. */
    List<ClockLead> listIncreases(StreamEntry stream, Predicate<ClockLead> selector) {
        return listLeads().stream()
                .filter(selector)
                .flatMap(lead -> stream.getClockLeads(lead.partition()).listIncreases(lead).stream())
                .toList();
    }
}
