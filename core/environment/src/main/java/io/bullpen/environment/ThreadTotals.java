package io.bullpen.environment;

import org.jspecify.annotations.Nullable;

/**
 * The time that threads with one {@code name}, apart from its numbers, have used since the start of the process.
 *
 * @param busyMillis the time for which they had an action, or null if they are not metered
 */
public record ThreadTotals(
        String name, long cpuMillis, @Nullable Long busyMillis) {}
