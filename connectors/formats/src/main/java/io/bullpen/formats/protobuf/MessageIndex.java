package io.bullpen.formats.protobuf;

import com.google.protobuf.Descriptors.FieldDescriptor;
import io.bullpen.formats.InvalidRecordException;
import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.Arrays;

/**
 * The last wire value of each needed tag of a message. Fields come in any order and a later one replaces an earlier
 * one, so a message is first indexed, and only then converted.
 */
final class MessageIndex {
    private static final int ABSENT = 0;
    /** Receives the fields that nobody needs, which saves a branch. */
    private static final int IGNORED_SLOT = 0;

    private final WireCursor cursor = new WireCursor();
    private final int[] slotsBySmallTag = new int[256];
    private final Int2IntMap slotsByTag = new Int2IntOpenHashMap();
    private long[] values = new long[1];
    /** Where each slot's value lies in the source, or {@link #ABSENT}. */
    private int[] positions = new int[1];

    private long range;
    private boolean repeatsField;

    static int getTag(FieldDescriptor field) {
        return getTag(field.getNumber(), field.getLiteType().getWireType());
    }

    static int getTag(int number, int wireType) {
        return (number << 3) | wireType;
    }

    /** Returns the slot of {@code tag}. */
    int addTag(int tag) {
        int slot = slotsByTag.computeIfAbsent(tag, (int _) -> values.length);
        values = new long[slotsByTag.size() + 1];
        positions = new int[values.length];
        if (tag >= 0 && tag < slotsBySmallTag.length) {
            slotsBySmallTag[tag] = slot;
        }
        return slot;
    }

    void scanMessage(byte[] source, long messageRange) throws InvalidRecordException {
        range = messageRange;
        Arrays.fill(positions, ABSENT);
        cursor.openRange(source, messageRange);
        int earlierPositions = ABSENT;
        while (cursor.hasRemaining()) {
            int tag = cursor.readTag();
            int slot = tag >= 0 && tag < slotsBySmallTag.length ? slotsBySmallTag[tag] : slotsByTag.get(tag);
            earlierPositions |= slot == IGNORED_SLOT ? ABSENT : positions[slot];
            positions[slot] = cursor.getIndex();
            values[slot] = cursor.readValue(tag);
        }
        repeatsField = earlierPositions != ABSENT;
    }

    long getRange() {
        return range;
    }

    /** Returns false if each needed tag occurs at most once. */
    boolean repeatsField() {
        return repeatsField;
    }

    boolean hasValue(int slot) {
        return positions[slot] != ABSENT;
    }

    /** Returns true if none of {@code rivalSlots} has a later value than {@code slot}. */
    boolean isLatest(int slot, int[] rivalSlots) {
        for (int rival : rivalSlots) {
            if (positions[rival] > positions[slot]) {
                return false;
            }
        }
        return true;
    }

    /** Returns 0, which is also the empty range, if the slot has no value. */
    long getValue(int slot) {
        return hasValue(slot) ? values[slot] : 0;
    }
}
