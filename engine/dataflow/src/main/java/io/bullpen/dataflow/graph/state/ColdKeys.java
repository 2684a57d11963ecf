package io.bullpen.dataflow.graph.state;

import io.bullpen.data.ByteSlice;
import io.bullpen.data.ByteWriter;
import io.bullpen.data.Hashing;
import io.bullpen.data.Vector;
import io.bullpen.dataflow.memory.Page;
import io.bullpen.dataflow.memory.PageStore;
import io.bullpen.runtime.StatefulOperator;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The evicted keys of one operator, in pages. A key is either in the operator or in one page. Keys with equal hashes are
 * loaded together, so keys are never compared.
 *
 * <p>Pages keep the operator's order of keys, which is that of their first rows. Exchanges sort by that order too, so the keys of
 * a page have similar frequencies, and return in the same batch.
 */
public final class ColdKeys {
    public static final StatefulOperator.KeyFilter ALL_KEYS =
            (_, keyCount) -> IntStream.range(0, keyCount).toArray();

    /** Loading one key decodes its whole page, and each page costs {@link #PAGE_OVERHEAD_BYTES} of memory. */
    private static final int MAX_PAGE_KEYS = 24;

    private static final int TARGET_PAGE_BYTES = 16 << 10;
    private static final long PAGE_OVERHEAD_BYTES = 100;

    /** A key needs at most about this many times its stored bytes in an operator. */
    private static final long MAX_EXPANSION = 32;

    private final PageStore store;

    /** By page number. The numbers of dropped pages are used again. */
    private final List<@Nullable ColdPage> pages = new ArrayList<>();

    private final BitSet liveNumbers = new BitSet();
    private ColdKeyIndex index = new ColdKeyIndex();
    private long pageBytes;
    private long residentBytes;

    /** No page has an earlier pending result. */
    private long firstPendingNanos = Long.MAX_VALUE;

    ColdKeys(PageStore store) {
        this.store = store;
    }

    boolean isEmpty() {
        return liveNumbers.isEmpty();
    }

    long getPageBytes() {
        return pageBytes;
    }

    /** Returns an estimate of the memory that all keys would need in an operator. */
    long getResidentBytes() {
        return residentBytes;
    }

    long getIndexBytes() {
        return index.getRetainedBytes() + pages.size() * PAGE_OVERHEAD_BYTES;
    }

    IntStream streamPageNumbers() {
        return liveNumbers.stream();
    }

    ColdPage getPage(int number) {
        return Objects.requireNonNull(pages.get(number));
    }

    /**
     * Adds the keys at {@code indexes}, which took {@code operatorBytes} of memory, and returns an estimate of the memory
     * of the largest page.
     */
    long addKeys(StatefulOperator.KeyList keys, int[] indexes, long operatorBytes, long evictionNanos) {
        long[] entries = hashKeys(keys, indexes);
        List<Page> written = new ArrayList<>();
        IntArrayList keyCounts = new IntArrayList();
        LongArrayList pendingNanos = new LongArrayList();
        ByteWriter buffer = new ByteWriter();
        long writtenBytes = 0;
        for (int start = 0, keyCount = 1; start < entries.length; ) {
            int[] pageIndexes = new int[Math.min(keyCount, entries.length - start)];
            for (int i = 0; i < pageIndexes.length; i++) {
                pageIndexes[i] = (int) entries[start++];
            }
            buffer.setLength(0);
            keys.writeSnapshot(buffer, pageIndexes);
            written.add(store.addColdPage(buffer.toSlice()));
            keyCounts.add(pageIndexes.length);
            pendingNanos.add(keys.getPendingNanos(pageIndexes));
            writtenBytes += buffer.getLength();
            keyCount = Math.clamp(
                    (long) keyCount * TARGET_PAGE_BYTES / buffer.getLength(), 1, Math.min(2 * keyCount, MAX_PAGE_KEYS));
        }
        BitSet earlierNumbers = (BitSet) liveNumbers.clone();
        long largestBytes = 0;
        for (int i = 0, next = 0, number = 0; i < written.size(); i++) {
            long estimate = (long) ((double) operatorBytes * written.get(i).getLength() / writtenBytes);
            estimate = Math.min(estimate, MAX_EXPANSION * written.get(i).getLength());
            largestBytes = Math.max(largestBytes, estimate);
            number = liveNumbers.nextClearBit(number);
            addPage(
                    number,
                    new ColdPage(
                            written.get(i), keyCounts.getInt(i), estimate, evictionNanos, pendingNanos.getLong(i)));
            for (int end = next + keyCounts.getInt(i); next < end; next++) {
                entries[next] = ColdKeyIndex.packPair(ColdKeyIndex.getHigh(entries[next]), number);
            }
        }
        Arrays.sort(entries);
        index.addEntries(entries, earlierNumbers::get);
        return largestBytes;
    }

    /**
     * Moves the keys of the first {@code rowCount} rows to {@code target}, one page at a time. Before that, it passes an
     * estimate of each key's memory to {@code reserver}.
     */
    void loadKeys(Vector[] keys, int rowCount, Consumer<LongSummaryStatistics> reserver, PageConsumer target) {
        long[] hashes = new long[rowCount];
        Hashing.hashRows(keys, rowCount, hashes);
        LongArrayList requests = new LongArrayList();
        for (int row = 0; row < rowCount; row++) {
            if (row == 0 || hashes[row] != hashes[row - 1]) {
                index.removeEntries((int) hashes[row], requests);
            }
        }
        long[] sorted = requests.longStream()
                .filter(request -> liveNumbers.get(ColdKeyIndex.getHigh(request)))
                .sorted()
                .toArray();
        reserver.accept(Arrays.stream(sorted)
                .mapToObj(request -> getPage(ColdKeyIndex.getHigh(request)))
                .mapToLong(page -> page.getResidentBytes() / page.getKeyCount())
                .summaryStatistics());
        for (int start = 0, end = 0; start < sorted.length; start = end) {
            int number = ColdKeyIndex.getHigh(sorted[start]);
            while (end < sorted.length && ColdKeyIndex.getHigh(sorted[end]) == number) {
                end++;
            }
            loadPage(
                    number,
                    Arrays.stream(sorted, start, end)
                            .mapToInt(request -> (int) request)
                            .toArray(),
                    target);
        }
    }

    /** Moves all keys to {@code target}, one page at a time. */
    void drainPages(PageConsumer target) {
        drainPages(Integer.MAX_VALUE, target);
    }

    void drainPages(int maxPageCount, PageConsumer target) {
        for (int number : streamPageNumbers().limit(maxPageCount).toArray()) {
            drainPage(number, target);
        }
    }

    /** Returns the pages that have a result before {@code timeNanos}, which the caller must drain. */
    int[] takePendingPageNumbers(long timeNanos) {
        if (firstPendingNanos >= timeNanos) {
            return IntArrays.EMPTY_ARRAY;
        }
        firstPendingNanos = streamPageNumbers()
                .mapToLong(number -> getPage(number).getPendingNanos())
                .filter(nanos -> nanos >= timeNanos)
                .reduce(Long.MAX_VALUE, Math::min);
        return streamPageNumbers()
                .filter(number -> getPage(number).getPendingNanos() < timeNanos)
                .toArray();
    }

    /** Forgets the keys that were evicted at or before {@code timeNanos}. */
    void dropPagesUntil(long timeNanos) {
        for (int number : streamPageNumbers().toArray()) {
            if (getPage(number).getEvictionNanos() <= timeNanos) {
                dropPage(number);
            }
        }
    }

    /** Returns the pair (hash, index) of each key. */
    private static long[] hashKeys(StatefulOperator.KeyList keys, int[] indexes) {
        long[] entries = new long[indexes.length];
        long[] hashes = new long[Math.min(indexes.length, Vector.BATCH_CAPACITY)];
        for (int start = 0; start < indexes.length; start += hashes.length) {
            int[] batch = Arrays.copyOfRange(indexes, start, Math.min(start + hashes.length, indexes.length));
            Hashing.hashRows(keys.gatherKeys(batch), batch.length, hashes);
            for (int i = 0; i < batch.length; i++) {
                entries[start + i] = ColdKeyIndex.packPair((int) hashes[i], batch[i]);
            }
        }
        return entries;
    }

    /** A page that would be half empty is loaded whole. The next eviction packs those keys densely again. */
    private void loadPage(int number, int[] hashes, PageConsumer target) {
        ColdPage page = getPage(number);
        if (2 * (page.getRemovedHashes().length + hashes.length) >= page.getKeyCount()) {
            drainPage(number, target);
            return;
        }
        Arrays.sort(hashes);
        page.removeHashes(hashes);
        target.restorePage(
                page.getBytes().readBytes(),
                ColdPage.filterByHash(ALL_KEYS, hash -> Arrays.binarySearch(hashes, hash) >= 0));
    }

    void drainPage(int number, PageConsumer target) {
        ColdPage page = getPage(number);
        ByteSlice snapshot = page.getBytes().readBytes();
        dropPage(number);
        target.restorePage(snapshot, ColdPage.excludeHashes(ALL_KEYS, page.getRemovedHashes()));
    }

    private void addPage(int number, ColdPage page) {
        if (number == pages.size()) {
            pages.add(page);
        } else {
            pages.set(number, page);
        }
        liveNumbers.set(number);
        firstPendingNanos = Math.min(firstPendingNanos, page.getPendingNanos());
        pageBytes += page.getBytes().getLength();
        residentBytes += page.getResidentBytes();
    }

    private void dropPage(int number) {
        ColdPage page = getPage(number);
        pages.set(number, null);
        liveNumbers.clear(number);
        pageBytes -= page.getBytes().getLength();
        residentBytes -= page.getResidentBytes();
        page.getBytes().release();
        if (isEmpty()) {
            pages.clear();
            index = new ColdKeyIndex();
        }
    }

    /** Receives evicted keys. It must not add keys to the instance that calls it. */
    @FunctionalInterface
    interface PageConsumer {
        void restorePage(ByteSlice snapshot, StatefulOperator.KeyFilter filter);
    }
}
