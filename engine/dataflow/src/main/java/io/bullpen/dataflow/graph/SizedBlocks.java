package io.bullpen.dataflow.graph;

import io.bullpen.data.ByteReader;
import io.bullpen.data.ByteSlice;
import io.bullpen.data.ByteWriter;
import java.util.function.Consumer;

/** Blocks with an int32 length prefix, which is filled in afterwards so that the contents are written in place. */
final class SizedBlocks {
    private SizedBlocks() {}

    static void writeBlock(ByteWriter target, Consumer<ByteWriter> contentWriter) {
        target.writeInt(0);
        int start = target.getLength();
        contentWriter.accept(target);
        ByteWriter.putInt(target.getArray(), start - Integer.BYTES, target.getLength() - start);
    }

    static ByteSlice readBlock(ByteReader source) {
        return source.readBytes(source.readInt());
    }
}
