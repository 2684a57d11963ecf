package io.bullpen.dataflow.memory;

import io.bullpen.data.ByteSlice;
import io.bullpen.data.ByteWriter;
import io.bullpen.state.PageFile;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.function.Consumer;

/** A byte sequence of any length, which consists of pages and holds a reference to each. It can name {@link PageFile}s. */
public final class PageList {
    private final List<Page> pages = new ArrayList<>();
    private final LongArrayList startOffsets = new LongArrayList();
    private final SequencedSet<PageFile> pageFiles = new LinkedHashSet<>();
    private long length;
    private int releasedCount;

    /** Returns a list with one page that belongs to no account. */
    public static PageList of(ByteSlice bytes) {
        PageList list = new PageList();
        list.addPage(Page.of(bytes));
        return list;
    }

    /** Appends {@code page}, and takes over the caller's reference. */
    public void addPage(Page page) {
        if (page.getLength() == 0) {
            page.release();
            return;
        }
        pages.add(page);
        startOffsets.add(length);
        length += page.getLength();
    }

    /** Appends the pages of {@code other}, which must not be used afterwards. */
    public void addPages(PageList other) {
        other.pages.forEach(this::addPage);
        pageFiles.addAll(other.pageFiles);
    }

    /** Notes that the bytes name {@code files}, which must be stored with them. */
    public void addPageFiles(List<PageFile> files) {
        pageFiles.addAll(files);
    }

    public List<PageFile> listPageFiles() {
        return List.copyOf(pageFiles);
    }

    public long getLength() {
        return length;
    }

    /** Returns {@code maxLength} bytes from {@code offset} on, or fewer at the end. */
    public ByteSlice readBytes(long offset, int maxLength) {
        int byteCount = (int) Math.min(maxLength, length - offset);
        if (byteCount == 0) {
            return ByteSlice.EMPTY;
        }
        int index = findPage(offset);
        ByteSlice part = readPart(index, offset, byteCount);
        if (part.length() == byteCount) {
            return part;
        }
        ByteWriter bytes = new ByteWriter(byteCount);
        bytes.writeBytes(part.array(), part.offset(), part.length());
        while (bytes.getLength() < byteCount) {
            part = readPart(++index, offset + bytes.getLength(), byteCount - bytes.getLength());
            bytes.writeBytes(part.array(), part.offset(), part.length());
        }
        return bytes.toSlice();
    }

    /** Passes each page that has one of the {@code byteCount} bytes from {@code offset} on to {@code action}. */
    public void forEachPage(long offset, long byteCount, Consumer<Page> action) {
        for (int index = findPage(offset);
                byteCount > 0 && index < pages.size() && startOffsets.getLong(index) < offset + byteCount;
                index++) {
            action.accept(pages.get(index));
        }
    }

    /** Releases the pages that end at or before {@code offset}. */
    public void releaseBefore(long offset) {
        while (releasedCount < pages.size()
                && startOffsets.getLong(releasedCount)
                                + pages.get(releasedCount).getLength()
                        <= offset) {
            pages.get(releasedCount++).release();
        }
    }

    public void release() {
        releaseBefore(length);
        pageFiles.forEach(PageFile::releasePages);
    }

    private int findPage(long offset) {
        int found = Arrays.binarySearch(startOffsets.elements(), 0, pages.size(), offset);
        return found >= 0 ? found : -found - 2;
    }

    private ByteSlice readPart(int index, long offset, int maxLength) {
        int start = (int) (offset - startOffsets.getLong(index));
        return pages.get(index)
                .readBytes(start, Math.min(maxLength, pages.get(index).getLength() - start));
    }
}
