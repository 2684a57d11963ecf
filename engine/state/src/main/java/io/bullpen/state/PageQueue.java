package io.bullpen.state;

import org.jspecify.annotations.Nullable;

/** A doubly linked list through the pages themselves. The lock of the {@link PageCache} guards it. */
final class PageQueue {
    private @Nullable StatePage first;
    private @Nullable StatePage last;
    private long byteCount;

    long getByteCount() {
        return byteCount;
    }

    void addLast(StatePage page) {
        removePage(page);
        page.queue = this;
        page.previous = last;
        if (last == null) {
            first = page;
        } else {
            last.next = page;
        }
        last = page;
        byteCount += page.capacity;
    }

    @Nullable
    StatePage pollFirst() {
        StatePage page = first;
        if (page != null) {
            removePage(page);
        }
        return page;
    }

    /** Removes {@code page} from its queue, if it is in one. */
    static void removePage(StatePage page) {
        PageQueue queue = page.queue;
        if (queue == null) {
            return;
        }
        if (page.previous == null) {
            queue.first = page.next;
        } else {
            page.previous.next = page.next;
        }
        if (page.next == null) {
            queue.last = page.previous;
        } else {
            page.next.previous = page.previous;
        }
        queue.byteCount -= page.capacity;
        page.queue = null;
        page.previous = null;
        page.next = null;
    }
}
