package io.bullpen.limits.layout;

import java.io.IOException;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.StandardOpenOption;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.SplittableRandom;

/**
 * Compares layouts for one task's mutable record per key. Each step updates two words of each of its keys, in the order of their
 * IDs. Arguments: layout (flat, cow or log), Zipf exponent, record bytes, page bytes, and the ratio of state to memory.
 */
public final class LayoutComparison {
    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final int KEY_COUNT = 625_000;
    private static final int STEP_EVENTS = 62_500;
    private static final int STEPS_PER_CHECKPOINT = 20;
    private static final int WARM_UP_CHECKPOINTS = 6;
    private static final int TIMED_CHECKPOINTS = 6;

    private LayoutComparison() {}

    /** Counts the bytes that checkpoints upload and the disk transfers. */
    private abstract static class Layout {
        final int recordBytes;
        final int pageBytes;
        final FileChannel file = FileChannel.open(
                Files.createTempFile("layout", ".pages"),
                StandardOpenOption.READ,
                StandardOpenOption.WRITE,
                StandardOpenOption.DELETE_ON_CLOSE);
        long uploadedBytes;
        long readCount;
        long writtenBytes;

        Layout(int recordBytes, int pageBytes) throws IOException {
            this.recordBytes = recordBytes;
            this.pageBytes = pageBytes;
        }

        abstract void updateRecord(int key) throws IOException;

        void takeCheckpoint() {}

        /** A record has its key, a count and a ring. */
        final void updateWords(byte[] page, int offset) {
            long count = (long) LONGS.get(page, offset + 8) + 1;
            LONGS.set(page, offset + 8, count);
            LONGS.set(page, offset + (((int) count * 8 & (recordBytes - 1)) | 16), count);
        }

        final void readBytes(long position, byte[] target, int offset, int length) throws IOException {
            readCount++;
            file.read(ByteBuffer.wrap(target, offset, length), position);
        }

        final void writePage(long position, byte[] page) throws IOException {
            writtenBytes += page.length;
            file.write(ByteBuffer.wrap(page), position);
        }
    }

    private static final class Flat extends Layout {
        private final byte[] records = new byte[KEY_COUNT * recordBytes];

        Flat(int recordBytes) throws IOException {
            super(recordBytes, 0);
        }

        @Override
        void updateRecord(int key) {
            updateWords(records, key * recordBytes);
        }
    }

    /** A fixed address per key. A page is copied at its first change after a checkpoint, and evicted by the clock algorithm. */
    private static final class CopyOnWrite extends Layout {
        private final int pageShift = Integer.numberOfTrailingZeros(pageBytes);
        private final byte[][] pages = new byte[Math.ceilDiv(KEY_COUNT * recordBytes, pageBytes)][];
        private final boolean[] changed = new boolean[pages.length];
        private final boolean[] referenced = new boolean[pages.length];
        private byte[] spareFrame = new byte[pageBytes];
        private int freeFrameCount;
        private int clockIndex;

        CopyOnWrite(int recordBytes, int pageBytes, double ratio) throws IOException {
            super(recordBytes, pageBytes);
            freeFrameCount = (int) (pages.length / ratio);
        }

        @Override
        void updateRecord(int key) throws IOException {
            int index = key * recordBytes >> pageShift;
            if (pages[index] == null) {
                pages[index] = freeFrameCount-- > 0 ? new byte[pageBytes] : evictPage();
                readBytes((long) index << pageShift, pages[index], 0, pageBytes);
            } else if (!changed[index]) {
                byte[] frozen = pages[index];
                System.arraycopy(frozen, 0, spareFrame, 0, pageBytes);
                pages[index] = spareFrame;
                spareFrame = frozen;
            }
            changed[index] = true;
            referenced[index] = true;
            updateWords(pages[index], key * recordBytes & (pageBytes - 1));
        }

        @Override
        void takeCheckpoint() {
            for (boolean pageChanged : changed) {
                uploadedBytes += pageChanged ? pageBytes : 0;
            }
            Arrays.fill(changed, false);
        }

        private byte[] evictPage() throws IOException {
            while (pages[clockIndex] == null || referenced[clockIndex]) {
                referenced[clockIndex] = false;
                clockIndex = (clockIndex + 1) % pages.length;
            }
            byte[] frame = pages[clockIndex];
            pages[clockIndex] = null;
            writePage((long) clockIndex << pageShift, frame);
            return frame;
        }
    }

    /**
     * An address per key in an append-only log. A record changes in place above the last checkpoint, and otherwise moves to the
     * end. The oldest pages are evicted, and their live records move once the log has twice the size of the state.
     */
    private static final class HybridLog extends Layout {
        private final int pageShift = Integer.numberOfTrailingZeros(pageBytes);
        private final long maxLogBytes = 2L * KEY_COUNT * recordBytes;
        private final byte[][] pages = new byte[Integer.highestOneBit((int) (maxLogBytes >> pageShift)) * 4][];
        private final long[] addresses = new long[KEY_COUNT];
        private final Deque<byte[]> freeFrames = new ArrayDeque<>();
        private final byte[] cleanedPage = new byte[pageBytes];
        private final long memoryBytes;
        private long startAddress;
        private long residentAddress;
        private long frozenAddress;
        private long endAddress;

        HybridLog(int recordBytes, int pageBytes, double ratio) throws IOException {
            super(recordBytes, pageBytes);
            memoryBytes = (long) (KEY_COUNT * recordBytes / ratio);
            byte[] record = new byte[recordBytes];
            for (int key = 0; key < KEY_COUNT; key++) {
                LONGS.set(record, 0, (long) key);
                System.arraycopy(record, 0, reserveRecord(key), getOffset(addresses[key]), recordBytes);
            }
        }

        @Override
        void updateRecord(int key) throws IOException {
            if (addresses[key] < Math.max(frozenAddress, residentAddress)) {
                long previous = addresses[key];
                copyBytes(previous, reserveRecord(key), getOffset(addresses[key]), recordBytes);
                while (endAddress - startAddress > maxLogBytes) {
                    cleanPage();
                }
            }
            updateWords(pages[getSlot(addresses[key])], getOffset(addresses[key]));
        }

        @Override
        void takeCheckpoint() {
            uploadedBytes += endAddress - frozenAddress;
            frozenAddress = endAddress;
        }

        private void cleanPage() throws IOException {
            copyBytes(startAddress, cleanedPage, 0, pageBytes);
            for (int offset = 0; offset < pageBytes; offset += recordBytes) {
                int key = (int) (long) LONGS.get(cleanedPage, offset);
                if (addresses[key] == startAddress + offset) {
                    System.arraycopy(cleanedPage, offset, reserveRecord(key), getOffset(addresses[key]), recordBytes);
                }
            }
            startAddress += pageBytes;
            if (residentAddress < startAddress) {
                releaseOldestFrame();
            }
        }

        private byte[] reserveRecord(int key) throws IOException {
            if (getOffset(endAddress) == 0) {
                if (endAddress - residentAddress >= memoryBytes) {
                    writePage(getFilePosition(residentAddress), pages[getSlot(residentAddress)]);
                    releaseOldestFrame();
                }
                pages[getSlot(endAddress)] = freeFrames.isEmpty() ? new byte[pageBytes] : freeFrames.pop();
            }
            addresses[key] = endAddress;
            endAddress += recordBytes;
            return pages[getSlot(addresses[key])];
        }

        private void releaseOldestFrame() {
            freeFrames.push(pages[getSlot(residentAddress)]);
            residentAddress += pageBytes;
        }

        private void copyBytes(long address, byte[] target, int offset, int length) throws IOException {
            if (address < residentAddress) {
                readBytes(getFilePosition(address), target, offset, length);
            } else {
                System.arraycopy(pages[getSlot(address)], getOffset(address), target, offset, length);
            }
        }

        private long getFilePosition(long address) {
            return address % (((maxLogBytes >> pageShift) + 256) << pageShift);
        }

        private int getSlot(long address) {
            return (int) (address >> pageShift) & (pages.length - 1);
        }

        private int getOffset(long address) {
            return (int) address & (pageBytes - 1);
        }
    }

    public static void main(String[] arguments) throws IOException {
        int recordBytes = Integer.parseInt(arguments[2]);
        int pageBytes = Integer.parseInt(arguments[3]);
        double ratio = Double.parseDouble(arguments[4]);
        Layout layout = switch (arguments[0]) {
            case "flat" -> new Flat(recordBytes);
            case "cow" -> new CopyOnWrite(recordBytes, pageBytes, ratio);
            default -> new HybridLog(recordBytes, pageBytes, ratio);
        };
        KeySource keys = new KeySource(Double.parseDouble(arguments[1]));
        runCheckpoints(layout, keys, WARM_UP_CHECKPOINTS);
        layout.uploadedBytes = 0;
        layout.readCount = 0;
        layout.writtenBytes = 0;
        double elapsedNanos = runCheckpoints(layout, keys, TIMED_CHECKPOINTS);
        double eventCount = (double) TIMED_CHECKPOINTS * STEPS_PER_CHECKPOINT * STEP_EVENTS;
        System.out.printf(
                "%s: %.0f ns, %.0f uploaded bytes, %.3f reads and %.0f written bytes per event%n",
                String.join(" ", arguments),
                elapsedNanos / eventCount,
                layout.uploadedBytes / eventCount,
                layout.readCount / eventCount,
                layout.writtenBytes / eventCount);
    }

    /** Returns the nanoseconds of the updates. */
    private static long runCheckpoints(Layout layout, KeySource keys, int checkpointCount) throws IOException {
        long elapsedNanos = 0;
        for (int step = 1; step <= checkpointCount * STEPS_PER_CHECKPOINT; step++) {
            int[] stepKeys = keys.drawStep();
            long startNanos = System.nanoTime();
            for (int key : stepKeys) {
                layout.updateRecord(key);
            }
            if (step % STEPS_PER_CHECKPOINT == 0) {
                layout.takeCheckpoint();
            }
            elapsedNanos += System.nanoTime() - startNanos;
        }
        return elapsedNanos;
    }

    /** Numbers keys by their first event, as operators do, so that frequent keys tend to be adjacent. */
    private static final class KeySource {
        private final SplittableRandom random = new SplittableRandom(1);
        private final double[] cumulativeWeights = new double[KEY_COUNT];
        private final int[] idsByRank = new int[KEY_COUNT];
        private int idCount;

        KeySource(double exponent) {
            Arrays.setAll(cumulativeWeights, rank -> Math.pow(rank + 1, -exponent));
            Arrays.parallelPrefix(cumulativeWeights, Double::sum);
            Arrays.fill(idsByRank, -1);
        }

        /** Returns the distinct keys of a step, in ascending order. */
        int[] drawStep() {
            return random.doubles(STEP_EVENTS, 0, cumulativeWeights[KEY_COUNT - 1])
                    .mapToInt(weight -> getId(Math.abs(Arrays.binarySearch(cumulativeWeights, weight) + 1)))
                    .sorted()
                    .distinct()
                    .toArray();
        }

        private int getId(int rank) {
            if (idsByRank[rank] < 0) {
                idsByRank[rank] = idCount++;
            }
            return idsByRank[rank];
        }
    }
}
