package io.bullpen.session.status;

import org.jspecify.annotations.Nullable;

/**
 * Something that delays output, removes rows from it or reduces the cluster's capacity.
 *
 * @param remedy SQL that runs as it is, and whose effect the end of {@code description} states
 */
public record Problem(String description, @Nullable String remedy) {
    Problem(String description) {
        this(description, null);
    }

    public String formatText() {
        return remedy == null ? description : description + ": " + remedy;
    }
}
