package io.bullpen.dataflow.memory;

import io.bullpen.data.ArrayPool;
import io.bullpen.data.ByteSlice;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/** Immutable bytes in memory or on disk. They are freed when the last reference is released, or with their store. */
public abstract class Page {
    private final int length;
    private final AtomicInteger referenceCount = new AtomicInteger(1);

    Page(int length) {
        this.length = length;
    }

    /** Returns a page for {@code bytes} that belongs to no account. */
    public static Page of(ByteSlice bytes) {
        return new MemoryPage(bytes, ArrayPool.NONE, () -> {});
    }

    public final int getLength() {
        return length;
    }

    /** Returns the contents, which the caller must neither change nor use after the release. */
    public final ByteSlice readBytes() {
        return readBytes(0, length);
    }

    /** Returns the contents, which stay valid, and releases the caller's reference. */
    public ByteSlice takeBytes() {
        ByteSlice bytes = readBytes();
        release();
        return bytes;
    }

    /** Returns a page with the same bytes that holds no reference. It is valid for as long as the caller keeps its own. */
    public final Page createView() {
        return createView(() -> {});
    }

    /** Is {@link #createView()} with a listener for the release of the view. */
    final Page createView(Runnable freeListener) {
        Page owner = this;
        return new Page(length) {
            @Override
            public ByteSlice takeBytes() {
                ByteSlice bytes = owner.retain().takeBytes();
                release();
                return bytes;
            }

            @Override
            ByteSlice readBytes(int start, int byteCount) {
                return owner.readBytes(start, byteCount);
            }

            @Override
            void freeBytes() {
                freeListener.run();
            }
        };
    }

    /** Adds a reference, and returns this page. */
    public final Page retain() {
        referenceCount.incrementAndGet();
        return this;
    }

    public final void release() {
        if (referenceCount.decrementAndGet() == 0) {
            freeBytes();
        }
    }

    abstract ByteSlice readBytes(int start, int byteCount);

    abstract void freeBytes();

    static final class MemoryPage extends Page {
        private final Runnable freeListener;
        private @Nullable ByteSlice bytes;

        private volatile ArrayPool pool;

        MemoryPage(ByteSlice bytes, ArrayPool pool, Runnable freeListener) {
            super(bytes.length());
            this.pool = pool;
            this.bytes = bytes;
            this.freeListener = freeListener;
        }

        @Override
        public ByteSlice takeBytes() {
            pool = ArrayPool.NONE;
            return super.takeBytes();
        }

        @Override
        ByteSlice readBytes(int start, int byteCount) {
            Objects.requireNonNull(bytes, "the page has been released");
            return new ByteSlice(bytes.array(), bytes.offset() + start, byteCount);
        }

        @Override
        void freeBytes() {
            pool.releaseArray(Objects.requireNonNull(bytes).array());
            bytes = null;
            freeListener.run();
        }
    }
}
