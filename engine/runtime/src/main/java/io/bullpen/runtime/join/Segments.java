package io.bullpen.runtime.join;

import io.bullpen.state.EntryLog;
import io.bullpen.state.Memory;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The index by time of a {@link RowLog}. A segment has the rows of one step, so their times ascend, except that a restore appends
 * those of several sources. Only the segments that live until a checkpoint are written to pages.
 */
final class Segments {
    private static final int STORED_BYTES = 4 * Long.BYTES;
    private static final int HEAP_BYTES = 56;

    private final EntryLog log;

    // The first of these two has the older segments.
    private final Deque<Segment> stored = new ArrayDeque<>();
    private final Deque<Segment> unstored = new ArrayDeque<>();

    private long firstPosition;
    private long endPosition;
    private long openMinNanos = Long.MAX_VALUE;
    private long openMaxNanos = Long.MIN_VALUE;
    private long lastMinNanos = Long.MIN_VALUE;

    /** The position from which {@link Segment#minNanos} ascends. */
    private long orderedPosition;

    /** Every segment that begins at or before this time has been reached, if it ends at or before {@link #reachedPosition}. */
    private long reachedNanos = Long.MIN_VALUE;

    private long reachedPosition;

    /** The chunks between two positions, and the inclusive bounds of their times. */
    record Segment(long start, long end, long minNanos, long maxNanos) {}

    Segments(EntryLog log, long chunksEndPosition) {
        this.log = log;
        for (long position = log.getFirstPosition();
                position < log.getEndPosition();
                position = log.getNextPosition(position, STORED_BYTES)) {
            long[] words = new long[STORED_BYTES / Long.BYTES];
            Memory.readLongs(log.getAddress(position), words, 0, words.length);
            addSegment(stored, new Segment(words[0], words[1], words[2], words[3]));
        }
        endPosition = chunksEndPosition;
        firstPosition = stored.isEmpty() ? endPosition : stored.getFirst().start();
    }

    /** Returns the position below which all chunks have expired. */
    long getFirstPosition() {
        return firstPosition;
    }

    /** Returns the position at which the open segment begins. */
    long getEndPosition() {
        return endPosition;
    }

    long getHeapBytes() {
        return (long) HEAP_BYTES * (stored.size() + unstored.size());
    }

    long getReachedNanos() {
        return endPosition == reachedPosition ? reachedNanos : Long.MIN_VALUE;
    }

    /** Continues after a restore of what {@link #getReachedNanos} returned. */
    void restoreReachedNanos(long timeNanos) {
        reachedNanos = timeNanos;
        reachedPosition = endPosition;
    }

    @Nullable
    Segment findOldest() {
        return stored.isEmpty() ? unstored.peekFirst() : stored.getFirst();
    }

    Segment removeOldest() {
        if (!stored.isEmpty()) {
            log.discardBefore(log.getNextPosition(log.getFirstPosition(), STORED_BYTES));
        }
        Segment oldest = (stored.isEmpty() ? unstored : stored).removeFirst();
        firstPosition = oldest.end();
        return oldest;
    }

    void extendOpenSegment(long minNanos, long maxNanos) {
        openMinNanos = Math.min(openMinNanos, minNanos);
        openMaxNanos = Math.max(openMaxNanos, maxNanos);
    }

    void closeSegment(long chunksEndPosition) {
        if (chunksEndPosition > endPosition) {
            addSegment(unstored, new Segment(endPosition, chunksEndPosition, openMinNanos, openMaxNanos));
            endPosition = chunksEndPosition;
            openMinNanos = Long.MAX_VALUE;
            openMaxNanos = Long.MIN_VALUE;
        }
    }

    /** Writes the new segments to pages. */
    void flushSegments() {
        while (!unstored.isEmpty()) {
            Segment segment = unstored.removeFirst();
            long[] words = {segment.start(), segment.end(), segment.minNanos(), segment.maxNanos()};
            Memory.writeLongs(words, 0, log.getAddress(log.appendEntry(STORED_BYTES)), words.length);
            stored.addLast(segment);
        }
    }

    /** Visits the segments that may have a row from {@code firstNanos} to {@code lastNanos}, oldest first. */
    void visitOverlapping(long firstNanos, long lastNanos, Consumer<Segment> visitor) {
        for (Deque<Segment> part : List.of(stored, unstored)) {
            for (Segment segment : part) {
                if (segment.minNanos() > lastNanos && segment.start() >= orderedPosition) {
                    return;
                }
                if (segment.minNanos() <= lastNanos && segment.maxNanos() >= firstNanos) {
                    visitor.accept(segment);
                }
            }
        }
    }

    /** Visits the segments that begin at or before {@code timeNanos}, and that no earlier call has visited. */
    void visitNewlyReached(long timeNanos, Consumer<Segment> visitor) {
        visitOverlapping(Long.MIN_VALUE, timeNanos, segment -> {
            if (segment.minNanos() > reachedNanos || segment.end() > reachedPosition) {
                visitor.accept(segment);
            }
        });
        restoreReachedNanos(timeNanos);
    }

    private void addSegment(Deque<Segment> target, Segment segment) {
        orderedPosition = segment.minNanos() < lastMinNanos ? segment.start() : orderedPosition;
        lastMinNanos = segment.minNanos();
        target.addLast(segment);
    }
}
