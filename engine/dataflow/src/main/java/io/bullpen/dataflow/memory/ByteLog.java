package io.bullpen.dataflow.memory;

import io.bullpen.data.ByteSlice;
import io.bullpen.state.EntryLog;
import io.bullpen.state.Memory;
import io.bullpen.state.StateSpace;
import io.bullpen.state.StateStore;

/** Byte sequences in the pages of a {@link StateStore}, off the heap and evictable. */
public final class ByteLog {
    /** Entries of this size fill pages of the usual size, whose frames are reused. */
    private static final int PART_BYTES = 8192;

    private final StateSpace space;
    private final EntryLog log;

    /** Where the log has the parts of a sequence. */
    public static final class Entry {
        private final long[] positions;
        private final int length;

        private Entry(int length) {
            this.length = length;
            positions = new long[Math.ceilDiv(length, PART_BYTES)];
        }

        private int getPartBytes(int part) {
            return Math.min(PART_BYTES, length - part * PART_BYTES);
        }
    }

    public ByteLog(StateStore store) {
        space = store.createSpace();
        log = space.openLog("bytes");
        space.abandonAddresses();
    }

    public Entry appendBytes(ByteSlice bytes) {
        try {
            var entry = new Entry(bytes.length());
            for (int part = 0; part < entry.positions.length; part++) {
                entry.positions[part] = log.appendEntry(entry.getPartBytes(part));
                Memory.writeBytes(
                        bytes.array(),
                        bytes.offset() + part * PART_BYTES,
                        log.getAddress(entry.positions[part]),
                        entry.getPartBytes(part));
            }
            space.releaseAddresses();
            return entry;
        } finally {
            space.abandonAddresses();
        }
    }

    public ByteSlice readBytes(Entry entry) {
        byte[] bytes = new byte[entry.length];
        try {
            for (int part = 0; part < entry.positions.length; part++) {
                Memory.readBytes(
                        log.getAddress(entry.positions[part]), bytes, part * PART_BYTES, entry.getPartBytes(part));
            }
            space.releaseAddresses();
            return ByteSlice.of(bytes);
        } finally {
            space.abandonAddresses();
        }
    }

    public void discardEntry(Entry entry) {
        try {
            for (int part = 0; part < entry.positions.length; part++) {
                log.discardEntry(entry.positions[part], entry.getPartBytes(part));
            }
        } finally {
            space.abandonAddresses();
        }
    }

    public long getAllocatedBytes() {
        return log.getAllocatedBytes();
    }
}
