package io.bullpen.state;

import java.util.concurrent.FutureTask;
import org.jspecify.annotations.Nullable;

/** One page of a {@link StateLog}. Only the thread of its store uses these fields. */
final class LogPage {
    static final long NOT_WRITTEN = -1;

    final StateLog log;

    /** Is null while the page is evicted. */
    byte @Nullable [] frame;

    long fileOffset = NOT_WRITTEN;

    /** The bytes that have been appended and not discarded. */
    int liveBytes;

    /** Yields the file offset of a page that is being written. */
    @Nullable
    FutureTask<Long> write;

    /** Fills the frames of a batch of pages. */
    @Nullable
    FutureTask<?> load;

    LogPage(StateLog log) {
        this.log = log;
    }
}
