package io.bullpen.generator.options;

import java.util.Arrays;
import java.util.List;
import java.util.Locale;

/** How trades are assigned to partitions. */
public enum Layout {
    /** A uniformly random partition. */
    SCATTERED,
    /** The partition that Kafka's Java client chooses for the symbol, or for the key column of another schema. */
    KEYED,
    /** The partitions are assigned to the venues in turn, and a trade goes to a random one of its venue. */
    BY_VENUE,
    /** Partition 0 for half of the trades, and a uniformly random partition for the others. */
    UNEVEN;

    /** Returns the layout whose {@link #toString} is {@code text}, ignoring case. */
    public static Layout parse(String text) {
        return Arrays.stream(values())
                .filter(layout -> layout.toString().equalsIgnoreCase(text))
                .findFirst()
                .orElseThrow(() -> new IllegalArgumentException(
                        "Unknown layout \"%s\"; use one of %s".formatted(text, List.of(values()))));
    }

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }
}
