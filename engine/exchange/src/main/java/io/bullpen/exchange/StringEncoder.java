package io.bullpen.exchange;

import io.bullpen.data.ByteWriter;
import io.bullpen.data.Prefetcher;
import io.bullpen.data.StringDictionary;
import io.bullpen.data.Vector;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Replaces the strings of a column by <em>channel codes</em>, which number the strings that one task has received.
 *
 * <pre>
 * | known string count: varint | new string count: varint | for each new string: length: varint, bytes | channel codes |
 * </pre>
 *
 * <p>A channel restarts with no known strings when the input dictionary is replaced, or when it exceeds its share of
 * {@link #MAX_KNOWN_BYTES}. That bounds the memory on both sides, and costs only sending strings again.
 */
final class StringEncoder {
    /** The memory that is attributed to a known string in addition to its bytes. */
    static final int ENTRY_OVERHEAD_BYTES = 32;

    private static final int MAX_KNOWN_BYTES = 64 << 20;

    private final Int2ObjectMap<Channel> channelsByReceiver = new Int2ObjectOpenHashMap<>();
    private final int taskCount;
    private final int maxChannelBytes;
    private final IntArrayList newCodes = new IntArrayList();

    private StringDictionary dictionary = new StringDictionary();

    private int lastChannelId;
    private int[] rowCodes = {};

    /** The cache of all channels if the column is the routing key, whose values each use one channel. Otherwise null. */
    private @Nullable CodeCache sharedCache;

    /** For low dictionary codes, the ID of the last channel that used each and its code there. It saves most hash lookups. */
    private static final class CodeCache {
        /** Bounds the memory of a channel that knows few of the dictionary's strings. */
        private static final int MAX_SLOTS_PER_STRING = 4;

        long[] uses = {};
        long stringCount;

        void storeUse(int code, long use) {
            if (code <= MAX_SLOTS_PER_STRING * stringCount) {
                uses = LongArrays.grow(uses, code + 1);
                uses[code] = use;
            }
        }
    }

    private static final class Channel {
        final int id;
        final Int2IntOpenHashMap codes = new Int2IntOpenHashMap();
        final CodeCache cache;
        long knownBytes;

        Channel(int id, CodeCache cache) {
            this.cache = cache;
            this.id = id;
        }
    }

    StringEncoder(int taskCount, boolean routingKey) {
        sharedCache = routingKey ? new CodeCache() : null;
        this.taskCount = taskCount;
        maxChannelBytes = MAX_KNOWN_BYTES / taskCount;
    }

    /** Takes the first {@code count} of {@code order} as the rows for all tasks together. */
    void gatherCodes(Vector rows, int[] order, int count) {
        if (!rows.getDictionary().equals(dictionary)) {
            replaceDictionary(rows.getDictionary());
        }
        rowCodes = IntArrays.grow(rowCodes, count, 0);
        long[] words = rows.getWords();
        for (int i = 0; i < count; i++) {
            rowCodes[i] = (int) words[order[i]];
        }
        if (sharedCache != null) {
            Prefetcher.prefetchTable(sharedCache.uses, sharedCache.uses.length, count);
        }
    }

    /** Writes the range {@code [start, end)} of the gathered rows, after those of its strings that are new to {@code task}. */
    void writeStrings(int task, byte @Nullable [] marks, int start, int end, ByteWriter target) {
        Channel channel = channelsByReceiver.get(task);
        if (channel == null
                || channel.knownBytes > maxChannelBytes
                || StringDictionary.hasEnoughLongStrings(
                        channel.codes.size() * taskCount, channel.knownBytes * taskCount)) {
            channel = new Channel(++lastChannelId, sharedCache == null ? new CodeCache() : sharedCache);
            channelsByReceiver.put(task, channel);
        }
        target.writeVarint(channel.codes.size());
        newCodes.clear();
        if (marks == null || replaceMarkedCodes(rowCodes, marks, start, end)) {
            translateCodes(channel, start, end);
        } else {
            Arrays.fill(rowCodes, start, end, 0);
        }
        target.writeVarint(newCodes.size());
        for (int i = 0; i < newCodes.size(); i++) {
            int code = newCodes.getInt(i);
            target.writeVarint(dictionary.getLength(code));
            target.writeBytes(dictionary.getBytes(), dictionary.getOffset(code), dictionary.getLength(code));
            channel.knownBytes += dictionary.getLength(code) + ENTRY_OVERHEAD_BYTES;
        }
        WordCodec.writeCodes(target, rowCodes, start, end, channel.codes.size());
    }

    private void translateCodes(Channel channel, int start, int end) {
        long[] uses = channel.cache.uses;
        int[] codes = rowCodes;
        for (int row = start; row < end; row++) {
            long use = codes[row] < uses.length ? uses[codes[row]] : 0;
            codes[row] = (int) (use >>> Integer.SIZE) == channel.id ? (int) use : assignCode(channel, codes[row]);
        }
    }

    /** Gives marked rows the code of a present row, without a branch per row. Returns false if no row is present. */
    private static boolean replaceMarkedCodes(int[] codes, byte[] marks, int start, int end) {
        int presentRow = start;
        while (marks[presentRow] != Vector.PRESENT) {
            if (++presentRow == end) {
                return false;
            }
        }
        int presentCode = codes[presentRow];
        for (int row = start; row < end; row++) {
            codes[row] ^= (codes[row] ^ presentCode) & (-marks[row] >> 31);
        }
        return true;
    }

    private int assignCode(Channel channel, int code) {
        int nextCode = channel.codes.size();
        int channelCode = channel.codes.getOrDefault(code, nextCode);
        if (channelCode == nextCode) {
            channel.codes.put(code, channelCode);
            newCodes.add(code);
            channel.cache.stringCount++;
        }
        channel.cache.storeUse(code, ((long) channel.id << Integer.SIZE) + channelCode);
        return channelCode;
    }

    private void replaceDictionary(StringDictionary replacement) {
        dictionary = replacement;
        sharedCache = sharedCache == null ? null : new CodeCache();
        lastChannelId = 0;
        channelsByReceiver.clear();
    }
}
