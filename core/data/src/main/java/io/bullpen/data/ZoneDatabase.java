package io.bullpen.data;

import java.time.DayOfWeek;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.Month;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.zone.ZoneOffsetTransition;
import java.time.zone.ZoneOffsetTransitionRule;
import java.time.zone.ZoneRules;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.threeten.bp.Instant;
import org.threeten.bp.zone.ZoneRulesProvider;

/**
 * The time zone rules that the release contains. Those of the JDK differ between nodes and change with its updates, whereas every
 * task and every replay must compute the same results.
 */
public final class ZoneDatabase {
    private static final Map<String, ZoneRules> RULES_BY_ZONE = new ConcurrentHashMap<>();

    private static final String VERSION_SUFFIX = "@2026e";

    /**
     * The zones whose current rules differ from 2026a. Release 0.2.0 stored plain IDs and took the JDK's rules, which its plans keep in
     * these zones, because their checkpoints and committed results depend on them.
     */
    private static final Set<String> REVISED_ZONES = Set.of(
            "Africa/Casablanca",
            "Africa/El_Aaiun",
            "America/Edmonton",
            "America/Inuvik",
            "America/Rainy_River",
            "America/Vancouver",
            "America/Winnipeg",
            "America/Yellowknife",
            "Canada/Central",
            "Canada/Mountain",
            "Canada/Pacific");

    private ZoneDatabase() {}

    /** Returns the ID by which a new plan selects this release's rules for {@code zone}. */
    public static String qualifyId(String zone) {
        return REVISED_ZONES.contains(zone) ? zone + VERSION_SUFFIX : zone;
    }

    /** Throws a {@link java.time.DateTimeException} if {@code zone} does not exist. */
    public static ZoneRules getRules(String zone) {
        return RULES_BY_ZONE.computeIfAbsent(zone, ZoneDatabase::loadRules);
    }

    /** Returns the ID under which plans store {@code zone}, and fails like {@link #getRules}. */
    public static String normalizeId(String zone) {
        return isListed(zone) ? zone : ZoneId.of(zone).getId();
    }

    private static boolean isListed(String zone) {
        return ZoneRulesProvider.getAvailableZoneIds().contains(removeVersion(zone));
    }

    private static String removeVersion(String zone) {
        return zone.endsWith(VERSION_SUFFIX) ? zone.substring(0, zone.length() - VERSION_SUFFIX.length()) : zone;
    }

    private static ZoneRules loadRules(String zone) {
        if (!isListed(zone) || REVISED_ZONES.contains(zone)) {
            // Offsets, and the JDK's own SystemV zones, have rules that never change.
            return ZoneId.of(zone).getRules();
        }
        var rules = ZoneRulesProvider.getRules(removeVersion(zone), false);
        List<ZoneOffsetTransition> transitions = rules.getTransitions().stream()
                .map(change -> {
                    ZoneOffset before = convertOffset(change.getOffsetBefore());
                    return ZoneOffsetTransition.of(
                            LocalDateTime.ofEpochSecond(change.toEpochSecond(), 0, before),
                            before,
                            convertOffset(change.getOffsetAfter()));
                })
                .toList();
        ZoneOffset first = transitions.isEmpty()
                ? convertOffset(rules.getOffset(Instant.EPOCH))
                : transitions.getFirst().getOffsetBefore();
        return ZoneRules.of(
                first,
                first,
                List.of(),
                transitions,
                rules.getTransitionRules().stream()
                        .map(ZoneDatabase::convertRule)
                        .toList());
    }

    private static ZoneOffsetTransitionRule convertRule(org.threeten.bp.zone.ZoneOffsetTransitionRule rule) {
        return ZoneOffsetTransitionRule.of(
                Month.of(rule.getMonth().getValue()),
                rule.getDayOfMonthIndicator(),
                rule.getDayOfWeek() == null
                        ? null
                        : DayOfWeek.of(rule.getDayOfWeek().getValue()),
                LocalTime.ofSecondOfDay(rule.getLocalTime().toSecondOfDay()),
                rule.isMidnightEndOfDay(),
                ZoneOffsetTransitionRule.TimeDefinition.valueOf(
                        rule.getTimeDefinition().name()),
                convertOffset(rule.getStandardOffset()),
                convertOffset(rule.getOffsetBefore()),
                convertOffset(rule.getOffsetAfter()));
    }

    private static ZoneOffset convertOffset(org.threeten.bp.ZoneOffset offset) {
        return ZoneOffset.ofTotalSeconds(offset.getTotalSeconds());
    }
}
