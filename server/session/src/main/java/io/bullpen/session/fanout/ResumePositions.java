package io.bullpen.session.fanout;

import io.bullpen.data.QueryException;
import io.bullpen.data.SqlState;
import io.bullpen.environment.log.OffsetRange;
import io.bullpen.session.read.Topic;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.regex.Pattern;

/**
 * The text form of a subscription's progress: a hash of the topic ID, then the next offset of each partition. The hash
 * keeps a position of a dropped query from being applied to a new query of the same name.
 */
final class ResumePositions {
    private static final Pattern POSITION = Pattern.compile("[0-9a-f]{8}(?:-[0-9]{1,18})++");

    private static final int TYPICAL_OFFSET_LENGTH = 12;

    private final Topic topic;
    private final String prefix;

    /** {@code schemaVersion} changes when the earlier records of {@code topic} become unreadable. A {@code firstVersionId} of 0 gives the prefix of earlier releases. */
    ResumePositions(Topic topic, int schemaVersion, int firstVersionId) {
        this.topic = topic;
        this.prefix = HexFormat.of()
                .toHexDigits(
                        firstVersionId == 0
                                ? Objects.hash(topic.id(), schemaVersion)
                                : Objects.hash(firstVersionId, topic.id(), schemaVersion));
    }

    String formatPosition(long[] offsets) {
        StringBuilder text = new StringBuilder(prefix.length() + TYPICAL_OFFSET_LENGTH * offsets.length).append(prefix);
        for (long offset : offsets) {
            text.append('-').append(offset);
        }
        return text.toString();
    }

    /** Returns true if a subscription to this topic and schema version has returned {@code position}. */
    boolean hasCurrentPrefix(String position) {
        return position.startsWith(prefix);
    }

    /** Returns the first offset to read in each partition. */
    long[] parseOffsets(String position) {
        if (!POSITION.matcher(position).matches()) {
            throw createError(position, "is not a value of the last column of SUBSCRIBE");
        }
        List<Long> offsets = Arrays.stream(position.split("-", -1))
                .skip(1)
                .map(Long::valueOf)
                .toList();
        if (!hasCurrentPrefix(position) || offsets.size() != topic.offsets().size()) {
            throw createError(position, "belongs to another query, or to a dropped query of this name");
        }
        for (int partition = 0; partition < offsets.size(); partition++) {
            OffsetRange retained = topic.offsets().get(partition);
            if (offsets.get(partition) < retained.start() || offsets.get(partition) > retained.end()) {
                throw createError(
                        position,
                        "is outside the retained offsets %d to %d of partition %d"
                                .formatted(retained.start(), retained.end(), partition));
            }
        }
        return offsets.stream().mapToLong(Long::longValue).toArray();
    }

    private static QueryException createError(String position, String problem) {
        return new QueryException(
                SqlState.INVALID_PARAMETER_VALUE,
                "position '%s' %s; use FROM EARLIEST or FROM LATEST".formatted(position, problem));
    }
}
