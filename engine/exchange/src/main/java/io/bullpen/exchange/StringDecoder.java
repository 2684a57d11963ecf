package io.bullpen.exchange;

import io.bullpen.data.ByteReader;
import io.bullpen.data.ByteSlice;
import io.bullpen.data.StringDictionary;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import org.jspecify.annotations.Nullable;

/** Collects the strings that the {@link StringEncoder}s of all tasks send for a column in one dictionary. */
final class StringDecoder {
    private static final int MIN_COMPACTION_BYTES = 1 << 18;

    private final Int2ObjectMap<Epoch> latestEpochsBySender = new Int2ObjectOpenHashMap<>();
    private StringDictionary dictionary = new StringDictionary();

    /** The total over the latest epochs. The dictionary also holds the strings of earlier ones. */
    private long knownBytes;

    private boolean hasEarlierEpochs;

    private static final class Epoch {
        final int number;
        final CodeMap codes = new CodeMap();
        long knownBytes;

        /** The sender's preceding epoch, while the rows of the current step can refer to it. */
        @Nullable
        Epoch previous;

        Epoch(int number, @Nullable Epoch previous) {
            this.number = number;
            this.previous = previous;
        }
    }

    StringDictionary getDictionary() {
        return dictionary;
    }

    /** Precedes the frames of a step. It replaces the dictionary if most of its strings can no longer be referenced. */
    void beginStep() {
        if (!hasEarlierEpochs) {
            return;
        }
        hasEarlierEpochs = false;
        latestEpochsBySender.values().forEach(epoch -> epoch.previous = null);
        long storedBytes =
                dictionary.getOffset(dictionary.size()) + (long) dictionary.size() * StringEncoder.ENTRY_OVERHEAD_BYTES;
        if (storedBytes > 2 * knownBytes + MIN_COMPACTION_BYTES) {
            StringDictionary compacted = new StringDictionary();
            for (Epoch epoch : latestEpochsBySender.values()) {
                epoch.codes.replaceReceiverCodes(code -> compacted.intern(dictionary, code));
            }
            dictionary = compacted;
        }
    }

    /** Reads a frame of {@code sender}, after its column index. */
    void readStrings(int sender, ByteReader frame) {
        int number = frame.readVarintAsInt();
        Epoch epoch = latestEpochsBySender.get(sender);
        if (epoch == null || epoch.number != number) {
            hasEarlierEpochs |= epoch != null;
            knownBytes -= epoch == null ? 0 : epoch.knownBytes;
            epoch = new Epoch(number, epoch);
            latestEpochsBySender.put(sender, epoch);
        }
        while (frame.getRemaining() > 0) {
            int code = frame.readVarintAsInt();
            ByteSlice text = frame.readSlice();
            epoch.codes.putCode(code, dictionary.intern(text.array(), text.offset(), text.length()));
            epoch.knownBytes += text.length() + StringEncoder.ENTRY_OVERHEAD_BYTES;
            knownBytes += text.length() + StringEncoder.ENTRY_OVERHEAD_BYTES;
        }
    }

    /** Returns the codes of the rows that {@code sender} sent with the {@link StringEncoder#getState} {@code state}. */
    CodeMap findCodes(int sender, long state) {
        Epoch epoch = latestEpochsBySender.get(sender);
        while (epoch != null && epoch.number != (int) (state >> Integer.SIZE)) {
            epoch = epoch.previous;
        }
        CodeMap codes = epoch == null ? new CodeMap() : epoch.codes;
        if (codes.size() < (int) state) {
            throw new IllegalStateException(
                    "task " + sender + " has sent " + (int) state + " strings, but " + codes.size() + " arrived");
        }
        return codes;
    }
}
