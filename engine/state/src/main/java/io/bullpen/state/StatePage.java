package io.bullpen.state;

import io.bullpen.data.ByteSlice;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A block of a {@link PagedStructure}, with the same bytes in a frame, in the spill file and in a checkpoint. While it is
 * <em>mapped</em>, its structure may have the address of its frame. Its lock guards where the bytes are, and precedes that of the cache.
 */
final class StatePage {
    private static final long NO_FRAME = 0;
    private static final long NOT_WRITTEN = -1;

    final PagedStructure owner;
    final long index;
    final int capacity;

    /** The bytes in use. Only the thread that uses the space changes this and the next six fields. */
    int length;

    int liveBytes;

    /** Is true once a checkpoint has the page. Its first {@link #length} bytes then never change. */
    boolean frozen;

    /** The records that the current batch reads from the disk. */
    int batchReadCount;

    /** The reads of single records in the {@linkplain PageCache#getEpoch epoch} {@link #readEpoch}. */
    private int recordReadCount;

    private int readEpoch;

    final PageLayout layout = new PageLayout();

    // The lock of the cache guards these three.
    @Nullable
    PageQueue queue;

    @Nullable
    StatePage previous;

    @Nullable
    StatePage next;

    /** Counts the structure, each frozen file and each transfer. */
    private int referenceCount = 1;

    private volatile long frame = NO_FRAME;
    private long spillOffset = NOT_WRITTEN;
    private int spillLength;
    private boolean mapped;

    /** Counts the mappings for writing, so that a write of older contents is discarded. */
    private int version;

    private volatile boolean missing;
    private volatile PageFile.@Nullable Location location;

    /** Creates a page that has no frame until it is mapped. */
    StatePage(PagedStructure owner, long index, int minCapacity) {
        this.owner = owner;
        this.index = index;
        capacity = FrameAllocator.computeFrameBytes(minCapacity);
    }

    boolean isResident() {
        return frame != NO_FRAME;
    }

    /** Counts a read of one record from the disk, and returns how many there were in the time for which a loaded page would stay. */
    int countRecordRead() {
        int epoch = getCache().getEpoch();
        recordReadCount = epoch == readEpoch ? recordReadCount + 1 : 1;
        readEpoch = epoch;
        return recordReadCount;
    }

    /** Adds a record or an entry at {@link #length}. */
    void appendEntry(int byteCount) {
        length += byteCount;
        liveBytes += byteCount;
        if (owner.space.stored) {
            layout.addEntry(byteCount);
        }
    }

    /** Notes that an entry will never be read again, so that it need not be uploaded. */
    void noteDiscardedEntry(int offset, int byteCount) {
        if (!frozen && owner.space.stored) {
            layout.discardEntry(offset, byteCount);
        }
    }

    /** Returns true while only the file of a checkpoint has the bytes. */
    boolean isMissing() {
        return missing;
    }

    PageFile.@Nullable Location getLocation() {
        return location;
    }

    synchronized void setLocation(PageFile.@Nullable Location newLocation) {
        PageFile.Location oldLocation = location;
        if (oldLocation != null) {
            oldLocation.file().addReferencedBytes(-oldLocation.length());
        }
        if (newLocation != null) {
            newLocation.file().addReferencedBytes(newLocation.length());
        }
        location = newLocation;
    }

    /** Makes this a page of a restored structure, whose bytes are at {@code stored}. */
    void markMissing(PageFile.Location stored) {
        length = stored.length();
        frozen = true;
        missing = true;
        setLocation(stored);
        stored.file().addMissingPage(this);
    }

    /** Gives a missing page its bytes from the {@code contents} of its file. */
    synchronized void fill(ByteSlice contents) {
        if (missing) {
            PageFile.Location stored = Objects.requireNonNull(location);
            long address = getStore().allocateFrame(capacity);
            Memory.writeBytes(contents.array(), contents.offset() + stored.offset(), address, stored.length());
            frame = address;
            clearMissing();
            getCache().deactivatePage(this);
        }
    }

    /** Returns the address of the frame, which stays valid until {@link #unmap}. It blocks if the page must be loaded. */
    long map(boolean writable) {
        fetchIfMissing();
        synchronized (this) {
            loadFrame();
            if (writable) {
                version++;
                freeSpillCopy();
            }
            if (!mapped) {
                mapped = true;
                getCache().activatePage(this);
            }
            return frame;
        }
    }

    /** Lets the page be evicted. Its structure has forgotten the address. */
    synchronized void unmap() {
        if (mapped) {
            mapped = false;
            getCache().deactivatePage(this);
        }
    }

    /** Loads an evicted page without mapping it. */
    synchronized void load() {
        if (frame == NO_FRAME && spillOffset != NOT_WRITTEN) {
            loadFrame();
            getCache().deactivatePage(this);
        }
    }

    /** Copies bytes to {@code targetAddress}, from the frame or else from the disk. It does not count as a use. */
    void copyBytes(int offset, long targetAddress, int byteCount) {
        fetchIfMissing();
        synchronized (this) {
            if (frame == NO_FRAME) {
                readSpillCopy(offset, Memory.wrapBytes(targetAddress, byteCount));
            } else {
                Memory.copyBytes(frame + offset, targetAddress, byteCount);
            }
        }
    }

    /** Is {@link #copyBytes(int, long, int)} for an array. */
    void copyBytes(int offset, ByteSlice target) {
        fetchIfMissing();
        synchronized (this) {
            if (frame == NO_FRAME) {
                readSpillCopy(offset, ByteBuffer.wrap(target.array(), target.offset(), target.length()));
            } else {
                Memory.readBytes(frame + offset, target.array(), target.offset(), target.length());
            }
        }
    }

    /** Makes a frozen page changeable and returns true, unless an upload has yet to read it. The page is not missing. */
    synchronized boolean tryThaw() {
        if (referenceCount == 1) {
            frozen = false;
            setLocation(null);
        }
        return !frozen;
    }

    /** Frees the frame, at once if the disk has the bytes, and otherwise after a write in the background. */
    void evict() {
        long address;
        int byteCount;
        int writtenVersion;
        synchronized (this) {
            if (mapped || frame == NO_FRAME) {
                return;
            }
            if (spillOffset != NOT_WRITTEN || length == 0) {
                freeFrame();
                return;
            }
            referenceCount++;
            address = frame;
            byteCount = length;
            writtenVersion = version;
        }
        SpillFile file = getStore().getFile();
        getCache().startWrite(file.getDisk(), capacity, () -> {
            long offset = NOT_WRITTEN;
            try {
                offset = file.writeBytes(Memory.wrapBytes(address, byteCount));
            } catch (IOException failure) {
                if (!getStore().isClosed()) {
                    throw failure;
                }
            } finally {
                finishWrite(offset, byteCount, writtenVersion);
            }
        });
    }

    synchronized void retain() {
        referenceCount++;
    }

    /** Removes a reference, and frees the page with the last. */
    synchronized void release() {
        if (--referenceCount == 0) {
            mapped = false;
            if (missing) {
                clearMissing();
            }
            setLocation(null);
            freeFrame();
            freeSpillCopy();
        }
    }

    private synchronized void finishWrite(long offset, int byteCount, int writtenVersion) {
        if (offset != NOT_WRITTEN && writtenVersion == version && spillOffset == NOT_WRITTEN) {
            spillOffset = offset;
            spillLength = byteCount;
            if (!mapped) {
                freeFrame();
            }
        } else if (offset != NOT_WRITTEN) {
            getStore().getFile().freeBytes(offset, byteCount);
        } else if (!mapped && frame != NO_FRAME) {
            getCache().deactivatePage(this);
        }
        release();
    }

    private void fetchIfMissing() {
        PageFile.Location stored = location;
        if (missing && stored != null) {
            stored.file().fetchPages();
        }
    }

    private void clearMissing() {
        missing = false;
        Objects.requireNonNull(location).file().removeMissingPage();
    }

    private void loadFrame() {
        if (frame != NO_FRAME) {
            return;
        }
        long address = getStore().allocateFrame(capacity);
        try {
            if (spillOffset != NOT_WRITTEN) {
                readSpillCopy(0, Memory.wrapBytes(address, spillLength));
            }
        } catch (UncheckedIOException failure) {
            getStore().freeFrame(address);
            throw failure;
        }
        frame = address;
    }

    private void readSpillCopy(int offset, ByteBuffer target) {
        SpillFile file = getStore().getFile();
        try {
            file.readBytes(spillOffset + offset, target);
        } catch (IOException failure) {
            throw new UncheckedIOException(
                    "cannot read a page in " + file.getDisk().getDirectory(), failure);
        }
    }

    private void freeFrame() {
        if (frame != NO_FRAME) {
            getCache().removePage(this);
            getStore().freeFrame(frame);
            frame = NO_FRAME;
        }
    }

    private void freeSpillCopy() {
        if (spillOffset != NOT_WRITTEN) {
            getStore().getFile().freeBytes(spillOffset, spillLength);
            spillOffset = NOT_WRITTEN;
        }
    }

    private StateStore getStore() {
        return owner.space.store;
    }

    private PageCache getCache() {
        return getStore().getCache();
    }
}
