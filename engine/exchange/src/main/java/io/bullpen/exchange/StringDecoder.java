package io.bullpen.exchange;

import io.bullpen.data.ByteReader;
import io.bullpen.data.ByteSlice;
import io.bullpen.data.StringDictionary;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrays;

/** Translates the channel codes of every {@link StringEncoder} of a column into one dictionary. */
final class StringDecoder {
    private static final int MIN_COMPACTION_BYTES = 1 << 18;

    private final Int2ObjectMap<Channel> channelsBySender = new Int2ObjectOpenHashMap<>();
    private StringDictionary dictionary = new StringDictionary();

    /** The total over all channels. The dictionary also holds strings that channels knew before they restarted. */
    private long knownBytes;

    private static final class Channel {
        /** The dictionary code of each channel code. It is never empty, because marked rows have the channel code 0. */
        int[] codes = {0};

        int codeCount;
        long knownBytes;
    }

    /** Returns the dictionary for a step. It is a new one if most of the previous one can no longer be referenced. */
    StringDictionary startStep() {
        long storedBytes =
                dictionary.getOffset(dictionary.size()) + (long) dictionary.size() * StringEncoder.ENTRY_OVERHEAD_BYTES;
        if (storedBytes > 2 * knownBytes + MIN_COMPACTION_BYTES) {
            StringDictionary compacted = new StringDictionary();
            for (Channel channel : channelsBySender.values()) {
                for (int i = 0; i < channel.codeCount; i++) {
                    channel.codes[i] = compacted.intern(dictionary, channel.codes[i]);
                }
            }
            dictionary = compacted;
        }
        return dictionary;
    }

    /** Reads the new strings of a message, and returns the dictionary code of each channel code. */
    int[] readStrings(int task, ByteReader source) {
        Channel channel = channelsBySender.computeIfAbsent(task, _ -> new Channel());
        int knownCount = source.readVarintAsInt();
        knownBytes -= channel.knownBytes;
        if (knownCount == 0) {
            channel = new Channel();
            channelsBySender.put(task, channel);
        } else if (knownCount != channel.codeCount) {
            throw new IllegalStateException(
                    "task " + task + " has sent " + knownCount + " strings, but " + channel.codeCount + " arrived");
        }
        channel.codeCount += source.readVarintAsInt();
        channel.codes = IntArrays.grow(channel.codes, channel.codeCount);
        for (int i = knownCount; i < channel.codeCount; i++) {
            ByteSlice text = source.readSlice();
            channel.codes[i] = dictionary.intern(text.array(), text.offset(), text.length());
            channel.knownBytes += text.length() + StringEncoder.ENTRY_OVERHEAD_BYTES;
        }
        knownBytes += channel.knownBytes;
        return channel.codes;
    }
}
