package io.bullpen.state;

import java.util.concurrent.FutureTask;
import org.jspecify.annotations.Nullable;

/** One page of a {@link StateLog}. Only the thread of its store uses these fields. */
final class LogPage {
    static final long NOT_WRITTEN = -1;

    final StateLog log;
    final long index;

    /** Counts the log, until it discards the page, and each frozen file. */
    int referenceCount = 1;

    /** Is true while only {@link #location} has the bytes. */
    boolean missing;

    PageFile.@Nullable Location location;

    /** Is null while the page is evicted or missing. */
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

    LogPage(StateLog log, long index) {
        this.log = log;
        this.index = index;
    }

    void setLocation(PageFile.@Nullable Location next) {
        if (location != null) {
            location.file().addReferencedBytes(-location.length());
        }
        if (next != null) {
            next.file().addReferencedBytes(next.length());
        }
        location = next;
    }
}
