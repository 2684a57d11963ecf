package io.bullpen.data;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/**
 * Assigns dense codes to distinct byte strings. It only grows, so a consumer may cache a result per code for as long
 * as vectors refer to the same instance. A producer bounds its memory by starting a new instance between batches
 * once {@link #isFull} is true.
 */
public final class StringDictionary {
    private static final long BYTES_PER_ENTRY = 16;
    private static final int FULL_BYTE_COUNT = 32 << 20;
    private static final long LONG_STRING_BYTES = 192;
    private static final int FULL_LONG_STRING_BYTES = 1 << 19;
    private static final long MIN_TEXT_LENGTH = 40;
    private static final int UNIQUE_TEXT_BYTES = 3 << 18;

    /** A few frequent strings must not collide, because each collision is a mispredicted branch for many rows. */
    private static final int MIN_SLOT_COUNT = 512;

    private final boolean readOnly;
    private ByteWriter bytes;
    private int[] offsets;
    private long[] hashes;
    /**
     * Open-addressed table in which 0 is an empty slot. The bits that could index the table hold code + 1, and the others are
     * those of the entry's hash, so that a probe rarely reads another entry.
     */
    private int[] slots;

    private int size;
    private int maxLength;
    private Runnable growthListener = () -> {};
    private long internCount;

    /** Keeps the JIT compiler from removing the loads of {@link #prefetchEntries}. */
    long prefetchedBits;

    public StringDictionary() {
        readOnly = false;
        discardEntries();
    }

    private StringDictionary(int byteCapacity) {
        readOnly = false;
        bytes = new ByteWriter(byteCapacity + Long.BYTES);
        offsets = new int[9];
        hashes = new long[0];
        slots = new int[0];
    }

    private StringDictionary(StringDictionary source) {
        readOnly = true;
        advanceSnapshot(source);
    }

    /**
     * Returns an instance in which every {@code intern} adds an entry, without hashing. Equal strings then have different
     * codes, so no operator may see it.
     */
    public static StringDictionary createUnindexed(int byteCapacity) {
        return new StringDictionary(byteCapacity);
    }

    /**
     * Returns a read-only instance with the present entries, whose arrays it shares. Another thread may read it while this instance
     * grows, because no entry ever changes.
     */
    public StringDictionary createSnapshot() {
        return new StringDictionary(this);
    }

    /** Gives this snapshot the entries of {@code source}, which is a later state of the same dictionary. Its codes stay valid. */
    public void advanceSnapshot(StringDictionary source) {
        bytes = source.bytes.createSnapshot();
        offsets = source.offsets;
        hashes = source.hashes;
        slots = source.slots;
        size = source.size;
        maxLength = source.maxLength;
    }

    public boolean isIndexed() {
        return slots.length > 0;
    }

    public int intern(String text) {
        byte[] encoded = text.getBytes(StandardCharsets.UTF_8);
        return intern(encoded, 0, encoded.length);
    }

    public int intern(StringDictionary source, int code) {
        return intern(source.getBytes(), source.getOffset(code), source.getLength(code), source.getHash(code));
    }

    /** Returns the code of the given bytes, and adds them if they are new. */
    public int intern(byte[] source, int offset, int length) {
        return isIndexed()
                ? intern(source, offset, length, Hashing.hashBytes(source, offset, length))
                : appendBytes(source, offset, length);
    }

    /** Is {@link #intern(byte[], int, int)} for bytes whose {@link Hashing#hashBytes} is known. */
    public int intern(byte[] source, int offset, int length, long hash) {
        if (!isIndexed()) {
            return appendBytes(source, offset, length);
        }
        internCount++;
        int code = findCode(source, offset, length, hash);
        return code >= 0 ? code : addEntry(source, offset, length, hash);
    }

    /**
     * Loads what the first two probes for each of {@code count} hashes read, in short loops whose cache misses overlap.
     * Overwrites two elements of {@code scratch} per hash.
     */
    public void prefetchEntries(long[] probeHashes, int count, int[] scratch) {
        int mask = slots.length - 1;
        int lastCode = Math.max(size - 1, 0);
        for (int i = 0; i < count; i++) {
            int hash = (int) probeHashes[i];
            // The slots of a snapshot can also hold the codes of later strings.
            scratch[2 * i] = Math.clamp(findCandidate(hash & mask, hash), 0, lastCode);
            scratch[2 * i + 1] = Math.clamp(findCandidate((hash + 1) & mask, hash), 0, lastCode);
        }
        long bits = 0;
        for (int i = 0; i < 2 * count; i++) {
            bits |= hashes[scratch[i]];
            scratch[i] = offsets[scratch[i]];
        }
        for (int i = 0; maxLength >= Long.BYTES && i < 2 * count; i++) {
            bits += getBytes()[scratch[i]];
        }
        prefetchedBits = bits;
    }

    /**
     * Writes the hashes of {@code codes} in [start, end) to the start of {@code target}, and loads their bytes into the cache. A negative
     * code stands for 0.
     */
    public void readHashes(long[] codes, int start, int end, long[] target) {
        long bits = 0;
        for (int i = start; i < end; i++) {
            int code = Math.max(0, (int) codes[i]);
            target[i - start] = getHash(code);
            bits += getBytes()[offsets[code]];
        }
        prefetchedBits = bits;
    }

    /** Returns the code of the given bytes, or -1 if they are absent. */
    public int findCode(byte[] source, int offset, int length) {
        return findCode(source, offset, length, Hashing.hashBytes(source, offset, length));
    }

    /** Is {@link #findCode(byte[], int, int)} for the entry {@code code} of {@code source}. */
    public int findCode(StringDictionary source, int code) {
        return findCode(source.getBytes(), source.getOffset(code), source.getLength(code), source.getHash(code));
    }

    /** The slots of a snapshot also list later entries. */
    public int findCode(byte[] source, int offset, int length, long hash) {
        int mask = slots.length - 1;
        for (int slot = (int) hash & mask; slots[slot] != 0; slot = (slot + 1) & mask) {
            int code = findCandidate(slot, (int) hash);
            if (code >= 0 && code < size && hashes[code] == hash && hasBytes(code, source, offset, length)) {
                return code;
            }
        }
        return -1;
    }

    /** Returns the code in {@code slot}, or -1 if the slot is empty or its bits differ from those of {@code hash}. */
    private int findCandidate(int slot, int hash) {
        int entry = slots[slot] ^ (hash & -slots.length);
        return (entry & -slots.length) == 0 ? entry - 1 : -1;
    }

    /** Compares an entry whose hash matches. The hash is injective on strings of one length below a word. */
    private boolean hasBytes(int code, byte[] source, int offset, int length) {
        return length < Long.BYTES
                ? getLength(code) == length
                : Arrays.equals(getBytes(), offsets[code], offsets[code + 1], source, offset, offset + length);
    }

    private int addEntry(byte[] source, int offset, int length, long hash) {
        if (readOnly) {
            throw new IllegalStateException("cannot add a string of %d bytes to a snapshot".formatted(length));
        }
        if (size == hashes.length) {
            grow();
        }
        hashes[size] = hash;
        insertCode(size);
        return appendBytes(source, offset, length);
    }

    /** Adds to an unindexed instance the string in the first {@code length} bytes of two little-endian words, and returns its code. */
    public int appendWords(long firstWord, long secondWord, int length) {
        int start = bytes.getLength();
        if (size + 1 == offsets.length || start > getBytes().length - 3 * Long.BYTES) {
            reserveEntry(2 * Long.BYTES);
        }
        ByteWriter.putLong(getBytes(), start, firstWord);
        ByteWriter.putLong(getBytes(), start + Long.BYTES, secondWord);
        bytes.setLength(start + length);
        offsets[size + 1] = start + length;
        maxLength = Math.max(maxLength, length);
        return size++;
    }

    private int appendBytes(byte[] source, int offset, int length) {
        reserveEntry(length);
        bytes.writeBytes(source, offset, length);
        offsets[size + 1] = bytes.getLength();
        maxLength = Math.max(maxLength, length);
        return size++;
    }

    private void reserveEntry(int length) {
        if (size + 1 == offsets.length) {
            offsets = Arrays.copyOf(offsets, size * 2 + 1);
        }
        int capacity = getBytes().length;
        bytes.reserve(length + Long.BYTES);
        if (getBytes().length != capacity) {
            growthListener.run();
        }
    }

    /** Frees the entries of a dictionary whose codes are no longer used. Idle vectors and caches may still refer to it. */
    public void discardEntries() {
        bytes = new ByteWriter();
        offsets = new int[9];
        hashes = new long[8];
        slots = new int[MIN_SLOT_COUNT];
        size = 0;
    }

    public int size() {
        return size;
    }

    public int getMaxLength() {
        return maxLength;
    }

    public boolean isFull() {
        return exceeds(FULL_BYTE_COUNT) || hasEnoughLongStrings(size, bytes.getLength());
    }

    /**
     * Returns true if the entries are longer than identifiers, and have repeated so rarely that a {@linkplain #isFull full}
     * dictionary would hold only part of their population. A producer then does better with a small one that stays in the cache.
     */
    public boolean holdsUniqueText() {
        return isIndexed()
                && bytes.getLength() >= Math.max(UNIQUE_TEXT_BYTES, size * MIN_TEXT_LENGTH)
                && (internCount - size) * (2 * FULL_BYTE_COUNT / UNIQUE_TEXT_BYTES) < size;
    }

    /** Returns true if a cache of {@code count} strings should start again. Long strings rarely repeat, so it keeps few. */
    public static boolean hasEnoughLongStrings(int count, long byteCount) {
        return byteCount >= FULL_LONG_STRING_BYTES && byteCount >= count * LONG_STRING_BYTES;
    }

    /** Returns true if the strings, or the arrays with an element per entry, have reached about {@code byteCount}. */
    public boolean exceeds(long byteCount) {
        return Math.max(size * BYTES_PER_ENTRY, bytes.getLength()) >= byteCount;
    }

    /** Sets the action that follows each growth of the array of entries. It may throw. */
    public void setGrowthListener(Runnable listener) {
        growthListener = listener;
    }

    public long getRetainedBytes() {
        return getBytes().length
                + ((long) offsets.length + slots.length) * Integer.BYTES
                + (long) hashes.length * Long.BYTES;
    }

    /** Returns the array that holds all entries, followed by at least 8 readable bytes. Adding an entry may replace it. */
    public byte[] getBytes() {
        return bytes.getArray();
    }

    /** Returns the offset of each entry in {@link #getBytes}, followed by the end of the last. Adding an entry may replace it. */
    public int[] getOffsets() {
        return offsets;
    }

    public int getOffset(int code) {
        return offsets[code];
    }

    public int getLength(int code) {
        return offsets[code + 1] - offsets[code];
    }

    /** Returns {@link Hashing#hashBytes} of the entry. */
    public long getHash(int code) {
        return isIndexed() ? hashes[code] : Hashing.hashBytes(getBytes(), getOffset(code), getLength(code));
    }

    public String getString(int code) {
        return new String(getBytes(), getOffset(code), getLength(code), StandardCharsets.UTF_8);
    }

    private void grow() {
        hashes = Arrays.copyOf(hashes, size * 2);
        slots = new int[Math.max(MIN_SLOT_COUNT, size * 4)];
        for (int code = 0; code < size; code++) {
            insertCode(code);
        }
    }

    private void insertCode(int code) {
        int mask = slots.length - 1;
        int slot = (int) hashes[code] & mask;
        while (slots[slot] != 0) {
            slot = (slot + 1) & mask;
        }
        slots[slot] = ((int) hashes[code] & ~mask) | (code + 1);
    }
}
