package io.bullpen.runtime.over.history;

import io.bullpen.data.ByteReader;
import io.bullpen.data.ByteSlice;
import io.bullpen.data.ByteWriter;
import io.bullpen.runtime.over.block.ValueArray;
import io.bullpen.state.StateLog;
import it.unimi.dsi.fastutil.bytes.ByteArrays;
import it.unimi.dsi.fastutil.longs.LongArrays;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.objects.ObjectArrays;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * The sealed chunks of all keys of a history, in the order in which they were sealed. That is about the order in which RANGE
 * frames read and discard them, so evicted pages return in sequence and are freed whole. A key numbers its chunks
 * consecutively, and its <em>directory</em> has the location of each at the index of that number modulo its length.
 *
 * <pre>
 * location: | address: 52 bits | length: 12 bits |    chunk: | low words | high words, if any |, as by ChunkCodec
 * </pre>
 */
final class ChunkLog {
    private static final int LENGTH_BITS = 12;
    private static final int ARRAY_HEADER_BYTES = 16;

    /** Each append inspects this many locations, so the log spans less than twice its live bytes. */
    private static final int INSPECTIONS_PER_APPEND = 16;

    private static final long MIN_RELOCATION_DISTANCE = 1 << 20;
    private static final int PREFETCH_BYTES = 1 << 20;

    private final StateLog log;
    private final ChunkCodec codec = new ChunkCodec();
    private final ByteWriter encoded = new ByteWriter();
    private final BitSet relocatedKeys = new BitSet();
    private byte[] bytes = {};

    /** By key ID. An unused location is 0. */
    private long[] @Nullable [] directories = {};

    private long directoryBytes;
    private long writtenAddress;
    private int inspectedKeyId;
    private int inspectedIndex;
    private long lowestInspectedAddress;

    /** The lowest address that the last whole pass of inspections has found. No pass runs while that is recent enough. */
    private long lowestAddress;

    /** The highest address that has been discarded, after which the next chunks are probably read. */
    private long frontAddress;

    ChunkLog(StateLog log) {
        this.log = log;
    }

    /** Stores the first {@link ChunkCodec#CHUNK_ROWS} of {@code values} after the {@code chunkCount} chunks of a key. */
    void appendChunk(int keyId, int number, int chunkCount, ValueArray values) {
        encoded.setLength(0);
        codec.writeWords(encoded, values.getWords());
        if (values.isWide()) {
            codec.writeWords(encoded, values.getLeadingWords());
        }
        addLocation(keyId, number, chunkCount, appendBytes(encoded.getArray(), encoded.getLength()));
        relocateOldChunks();
    }

    /** Is {@link #appendChunk} for a chunk that is in {@code source}, which may be this object's log. */
    void attachChunk(int keyId, int number, int chunkCount, StateLog source, long location) {
        if (source.equals(log)) {
            addLocation(keyId, number, chunkCount, location);
        } else {
            int length = readBytes(source, location);
            addLocation(keyId, number, chunkCount, appendBytes(bytes, length));
        }
    }

    /** Returns the keys of which a chunk has moved since {@link #markWritten}. */
    BitSet getRelocatedKeys() {
        return relocatedKeys;
    }

    /** Replaces {@code target} by the last locations of a key, which include all that are new since {@link #markWritten}. */
    void listNewLocations(int keyId, int endNumber, int chunkCount, boolean listsAll, LongList target) {
        long[] directory = getDirectory(keyId);
        int count = listsAll ? chunkCount : 0;
        while (count < chunkCount
                && getAddress(directory[(endNumber - count - 1) & (directory.length - 1)]) >= writtenAddress) {
            count++;
        }
        target.clear();
        for (; count > 0; count--) {
            target.add(directory[(endNumber - count) & (directory.length - 1)]);
        }
    }

    void markWritten() {
        writtenAddress = log.getEndAddress();
        relocatedKeys.clear();
    }

    static void discardChunk(StateLog log, long location) {
        log.discardBytes(getAddress(location), getLength(location));
    }

    /** Overwrites the first {@link ChunkCodec#CHUNK_ROWS} of {@code target}, which is wide if any chunk is. */
    void readChunk(int keyId, int number, ValueArray target) {
        long[] directory = getDirectory(keyId);
        int length = readBytes(log, directory[number & (directory.length - 1)]);
        ByteReader source = new ByteReader(new ByteSlice(bytes, 0, length));
        long[] words = target.getWords();
        codec.readWords(source, words);
        if (source.getRemaining() > 0) {
            codec.readWords(source, target.getLeadingWords());
        } else if (target.isWide()) {
            for (int i = 0; i < ChunkCodec.CHUNK_ROWS; i++) {
                target.getLeadingWords()[i] = ValueArray.extendWord(words[i]);
            }
        }
    }

    /** Keeps the last {@code keptCount} of the {@code chunkCount} chunks of a key, which precede {@code endNumber}. */
    void discardChunks(int keyId, int endNumber, int chunkCount, int keptCount) {
        long[] directory = getDirectory(keyId);
        for (int distance = chunkCount; distance > keptCount; distance--) {
            int index = (endNumber - distance) & (directory.length - 1);
            frontAddress = Math.max(frontAddress, getAddress(directory[index]));
            discardChunk(log, directory[index]);
            directory[index] = 0;
        }
        if (keptCount <= directory.length / 4) {
            resizeDirectory(keyId, 2 * Integer.highestOneBit(keptCount), endNumber, keptCount);
        }
    }

    /** Starts to load the evicted pages that the next step probably reads. */
    void prefetchFront() {
        if (frontAddress > 0) {
            log.prefetchBytes(frontAddress, frontAddress + PREFETCH_BYTES);
        }
    }

    StateLog getLog() {
        return log;
    }

    long getDirectoryBytes() {
        return directoryBytes + (long) directories.length * Integer.BYTES;
    }

    private long[] getDirectory(int keyId) {
        long[] directory = keyId < directories.length ? directories[keyId] : null;
        return directory != null ? directory : LongArrays.EMPTY_ARRAY;
    }

    private void addLocation(int keyId, int number, int chunkCount, long location) {
        long[] directory = getDirectory(keyId);
        if (chunkCount == directory.length) {
            directory = resizeDirectory(keyId, Math.max(2, 2 * chunkCount), number, chunkCount);
        }
        directory[number & (directory.length - 1)] = location;
    }

    private long[] resizeDirectory(int keyId, int length, int endNumber, int chunkCount) {
        long[] previous = getDirectory(keyId);
        long[] directory = length == 0 ? LongArrays.EMPTY_ARRAY : new long[length];
        for (int number = endNumber - chunkCount; number != endNumber; number++) {
            directory[number & (length - 1)] = previous[number & (previous.length - 1)];
        }
        directories = ObjectArrays.grow(directories, keyId + 1);
        directories[keyId] = directory;
        directoryBytes += measureDirectory(directory) - measureDirectory(previous);
        return directory;
    }

    /** Moves chunks to the end that have outlived most of their neighbors, because each would keep a whole page. */
    private void relocateOldChunks() {
        long minAddress = log.getEndAddress() - log.getLiveBytes() * 3 / 2 - MIN_RELOCATION_DISTANCE;
        for (int i = 0; i < INSPECTIONS_PER_APPEND && minAddress > lowestAddress; i++) {
            long[] directory = getDirectory(inspectedKeyId);
            if (++inspectedIndex >= directory.length) {
                inspectedKeyId = inspectedKeyId + 1 < directories.length ? inspectedKeyId + 1 : 0;
                inspectedIndex = -1;
                if (inspectedKeyId == 0) {
                    lowestAddress = lowestInspectedAddress;
                    lowestInspectedAddress = log.getEndAddress();
                }
                continue;
            }
            long location = directory[inspectedIndex];
            if (location != 0 && getAddress(location) < minAddress) {
                int length = readBytes(log, location);
                directory[inspectedIndex] = appendBytes(bytes, length);
                discardChunk(log, location);
                relocatedKeys.set(inspectedKeyId);
            } else if (location != 0) {
                lowestInspectedAddress = Math.min(lowestInspectedAddress, getAddress(location));
            }
        }
    }

    private long appendBytes(byte[] source, int length) {
        return (log.appendBytes(source, 0, length) << LENGTH_BITS) | length;
    }

    /** Copies a chunk to {@code bytes}, and returns its length. */
    private int readBytes(StateLog source, long location) {
        int length = getLength(location);
        bytes = ByteArrays.grow(bytes, length + ChunkCodec.PADDING_BYTES, 0);
        source.readBytes(getAddress(location), bytes, 0, length);
        return length;
    }

    private static long getAddress(long location) {
        return location >>> LENGTH_BITS;
    }

    private static int getLength(long location) {
        return (int) location & ((1 << LENGTH_BITS) - 1);
    }

    private static long measureDirectory(long[] directory) {
        return directory.length == 0 ? 0 : ARRAY_HEADER_BYTES + (long) directory.length * Long.BYTES;
    }
}
