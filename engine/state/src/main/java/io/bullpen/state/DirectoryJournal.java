package io.bullpen.state;

import io.bullpen.data.ByteReader;
import io.bullpen.data.ByteSlice;
import io.bullpen.data.ByteWriter;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.BitSet;

/**
 * The stored form of a {@link RecordDirectory}: a log of its changes. They are appended in small batches as they occur, so a
 * checkpoint has only the last batch to add. Once most of the log is superseded, each batch also repeats some unchanged words.
 * When that pass has reached the last ID, the log before it is discarded.
 *
 * <pre>
 * entry: | length of the rest: int32 | word count | differences of the IDs | sizes / 8 | for each record: gap since the last one / 8 |
 * </pre>
 *
 * All but the length are varints. Changed records are usually adjacent, so their gaps are 0.
 */
final class DirectoryJournal {
    private static final int MAX_BATCH_SIZE = 512;

    /** A pass repeats this many words for each changed one. */
    private static final int REPEATED_WORDS_PER_CHANGE = 2;

    private static final int VISITED_IDS_PER_WORD = 16;

    /** A pass starts once the log has this many bytes per record, which is about 2.5 times what a word takes. */
    private static final int MAX_BYTES_PER_RECORD = 14;

    private static final int MIN_SUPERSEDED_BYTES = 256;
    private static final int NO_PASS = -1;

    private final RecordDirectory directory;
    private final EntryLog log;

    /** The IDs whose words the log has yet to get. One may repeat. */
    private final IntArrayList changedIds = new IntArrayList(0);

    /** The IDs whose words have been appended since the start of the pass. */
    private BitSet appendedIds = new BitSet(0);

    /** The changes since the last checkpoint. */
    private long changeCount;

    private int nextPassId = NO_PASS;
    private long passStartPosition;

    DirectoryJournal(RecordDirectory directory, EntryLog log) {
        this.directory = directory;
        this.log = log;
    }

    /** Gives the directory the words of the log. */
    void readWords() {
        ByteWriter buffer = new ByteWriter();
        for (long position = log.getFirstPosition(); position != log.getEndPosition(); ) {
            long address = log.getAddress(position);
            int length = Memory.getInt(address);
            Memory.readBytes(address + Integer.BYTES, buffer.reserve(length + Long.BYTES), 0, length);
            readBatch(new ByteReader(new ByteSlice(buffer.getArray(), 0, length)));
            position = log.getNextPosition(position, Integer.BYTES + length);
        }
    }

    /** Follows a change of the word of {@code id}. */
    void addChange(int id) {
        changeCount++;
        if (changedIds.isEmpty() || changedIds.topInt() != id) {
            changedIds.add(id);
        }
        if (changedIds.size() >= MAX_BATCH_SIZE) {
            appendChanges();
        }
    }

    /** Brings the log up to date. A small directory that has mostly changed replaces it, so that a restore needs no older file. */
    void finishCheckpoint() {
        if (changeCount == 0) {
            return;
        }
        if (directory.getCapacity() <= 2 * MAX_BATCH_SIZE && 2 * changeCount >= directory.countWords()) {
            log.discardBefore(log.getEndPosition());
            changedIds.clear();
            appendedIds.clear();
            nextPassId = 0;
            listUnchangedIds(directory.getCapacity());
            nextPassId = NO_PASS;
            appendBatch();
        } else if (!changedIds.isEmpty()) {
            appendChanges();
        }
        changeCount = 0;
    }

    private void appendChanges() {
        if (nextPassId == NO_PASS
                && log.getLiveBytes() > MIN_SUPERSEDED_BYTES + (long) MAX_BYTES_PER_RECORD * directory.countWords()) {
            nextPassId = 0;
            passStartPosition = log.getEndPosition();
        }
        if (nextPassId != NO_PASS) {
            changedIds.forEach(appendedIds::set);
            listUnchangedIds(REPEATED_WORDS_PER_CHANGE * changedIds.size());
        }
        appendBatch();
        if (nextPassId >= directory.getCapacity()) {
            log.discardBefore(passStartPosition);
            nextPassId = NO_PASS;
            appendedIds = new BitSet(0);
        }
    }

    private void listUnchangedIds(int maxCount) {
        int sizeLimit = changedIds.size() + maxCount;
        int idLimit = Math.min(directory.getCapacity(), nextPassId + maxCount * VISITED_IDS_PER_WORD);
        for (; nextPassId < idLimit && changedIds.size() < sizeLimit; nextPassId++) {
            if (directory.getWord(nextPassId) != 0 && !appendedIds.get(nextPassId)) {
                changedIds.add(nextPassId);
            }
        }
    }

    private void appendBatch() {
        int count = changedIds.size();
        int[] ids = changedIds.elements();
        long[] words = new long[count];
        ByteWriter batch = new ByteWriter(Long.BYTES * (count + 2));
        batch.writeVarint(count);
        for (int i = 0; i < count; i++) {
            words[i] = directory.getWord(ids[i]);
            batch.writeVarint(ids[i] - (i == 0 ? 0 : ids[i - 1]));
        }
        for (long word : words) {
            batch.writeVarint(RecordDirectory.getSize(word) / Long.BYTES);
        }
        long end = 0;
        for (long word : words) {
            if (word != 0) {
                long position = RecordDirectory.getPosition(word);
                batch.writeVarint((position - end) / Long.BYTES);
                end = position + RecordDirectory.getSize(word);
            }
        }
        long address = log.getAddress(log.appendEntry(Integer.BYTES + batch.getLength()));
        Memory.putInt(address, batch.getLength());
        Memory.writeBytes(batch.getArray(), 0, address + Integer.BYTES, batch.getLength());
        changedIds.clear();
    }

    private void readBatch(ByteReader batch) {
        int[] ids = new int[batch.readVarintAsInt()];
        int[] sizes = new int[ids.length];
        for (int i = 0; i < ids.length; i++) {
            ids[i] = batch.readVarintAsInt() + (i == 0 ? 0 : ids[i - 1]);
        }
        for (int i = 0; i < ids.length; i++) {
            sizes[i] = batch.readVarintAsInt() * Long.BYTES;
        }
        long bits = 0;
        for (int id : ids) {
            bits += directory.getWord(id);
        }
        Memory.consumeBits(bits);
        long end = 0;
        for (int i = 0; i < ids.length; i++) {
            if (sizes[i] == 0) {
                directory.putWord(ids[i], 0);
            } else {
                long position = end + batch.readVarint() * Long.BYTES;
                directory.putWord(ids[i], RecordDirectory.toWord(position, sizes[i]));
                end = position + sizes[i];
            }
        }
    }
}
