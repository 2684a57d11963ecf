package io.bullpen.exchange;

import io.bullpen.data.ByteWriter;
import io.bullpen.data.StringDictionary;
import io.bullpen.data.Vector;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Replaces the strings of a column by <em>channel codes</em>, which number the strings that one task has received.
 *
 * <pre>
 * | known string count: varint | new string count: varint | for each new string: length: varint, bytes |
 * </pre>
 *
 * <p>A channel restarts with no known strings when the input dictionary is replaced, or when it exceeds its share of
 * {@link #MAX_KNOWN_BYTES}. That bounds the memory on both sides, and costs only sending strings again.
 */
final class StringEncoder {
    /** The memory that is attributed to a known string in addition to its bytes. */
    static final int ENTRY_OVERHEAD_BYTES = 32;

    private static final int MAX_KNOWN_BYTES = 64 << 20;

    private final @Nullable Channel[] channels;
    private final IntArrayList newCodes = new IntArrayList();

    /** The dictionary of the buffered rows. It is the input's own, unless that was replaced within the step. */
    private StringDictionary dictionary = new StringDictionary();

    private boolean ownsDictionary;
    private int lastChannelId;

    /**
     * For each dictionary code, the ID of the last channel that used it and its code there. A routing key uses one
     * channel, and other strings tend to repeat within a message, so most rows need no hash lookup.
     */
    private long[] recentUses = {};

    private static final class Channel {
        final int id;
        final Int2IntOpenHashMap codes = new Int2IntOpenHashMap();
        long knownBytes;

        Channel(int id) {
            this.id = id;
        }
    }

    StringEncoder(int taskCount) {
        channels = new Channel[taskCount];
    }

    /** Gives all {@code rows} one dictionary, after those from {@code firstRow} arrived with codes of {@code source}. */
    void unifyDictionary(Vector rows, int firstRow, int endRow, StringDictionary source) {
        if (source.equals(dictionary)) {
            return;
        }
        if (firstRow == 0) {
            replaceDictionary(source);
            ownsDictionary = false;
            return;
        }
        if (!ownsDictionary) {
            StringDictionary previous = dictionary;
            replaceDictionary(new StringDictionary());
            ownsDictionary = true;
            internRows(rows, 0, firstRow, previous);
        }
        internRows(rows, firstRow, endRow, source);
    }

    /** Replaces the words of {@code rows} by channel codes, and writes the strings that are new to {@code task}. */
    void encodeStrings(int task, Vector rows, int rowCount, ByteWriter target) {
        Channel channel = channels[task];
        if (channel == null || channel.knownBytes > MAX_KNOWN_BYTES / channels.length) {
            channel = new Channel(++lastChannelId);
            channels[task] = channel;
        }
        target.writeVarint(channel.codes.size());
        newCodes.clear();
        translateCodes(channel, rows, rowCount);
        target.writeVarint(newCodes.size());
        for (int i = 0; i < newCodes.size(); i++) {
            int code = newCodes.getInt(i);
            target.writeVarint(dictionary.getLength(code));
            target.writeBytes(dictionary.getBytes(), dictionary.getOffset(code), dictionary.getLength(code));
            channel.knownBytes += dictionary.getLength(code) + ENTRY_OVERHEAD_BYTES;
        }
    }

    private void translateCodes(Channel channel, Vector rows, int rowCount) {
        recentUses = LongArrays.grow(recentUses, dictionary.size());
        long[] uses = recentUses;
        long[] words = rows.getWords();
        byte[] marks = rows.hasMarks() ? rows.useMarks() : null;
        for (int row = 0; row < rowCount; row++) {
            if (marks != null && marks[row] != Vector.PRESENT) {
                words[row] = 0;
            } else {
                long use = uses[(int) words[row]];
                words[row] =
                        (int) (use >>> Integer.SIZE) == channel.id ? (int) use : assignCode(channel, (int) words[row]);
            }
        }
    }

    private int assignCode(Channel channel, int code) {
        int nextCode = channel.codes.size();
        int channelCode = channel.codes.getOrDefault(code, nextCode);
        if (channelCode == nextCode) {
            channel.codes.put(code, channelCode);
            newCodes.add(code);
        }
        recentUses[code] = ((long) channel.id << Integer.SIZE) + channelCode;
        return channelCode;
    }

    private void replaceDictionary(StringDictionary replacement) {
        dictionary = replacement;
        recentUses = new long[0];
        lastChannelId = 0;
        Arrays.fill(channels, null);
    }

    private void internRows(Vector rows, int firstRow, int endRow, StringDictionary source) {
        long[] words = rows.getWords();
        for (int row = firstRow; row < endRow; row++) {
            if (rows.getMark(row) == Vector.PRESENT) {
                words[row] = dictionary.intern(source, (int) words[row]);
            }
        }
    }
}
