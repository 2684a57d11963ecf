package io.bullpen.dataflow.source;

import io.bullpen.data.ByteReader;
import io.bullpen.data.ByteSlice;
import io.bullpen.data.ByteWriter;
import io.bullpen.data.Position;
import io.bullpen.data.StringDictionary;
import io.bullpen.data.TypeKind;
import io.bullpen.data.Vector;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;

/**
 * Buffered rows in a temporary file, sorted into event order, so that releasing them needs one block in memory at a
 * time. The file is a cache of the source log, and disappears with the process.
 */
final class SpilledRun implements AutoCloseable {
    private static final int MAX_BLOCK_BYTES = 1 << 18;

    private final FileChannel file;
    private final Deque<Block> blocks = new ArrayDeque<>();
    private long fileBytes;

    private record Block(Position first, int byteCount) {}

    private record RowReference(Position position, RowChunk chunk, int row) {}

    SpilledRun(Path directory, Collection<RowChunk> chunks, int maxBlockRows) throws IOException {
        Path path = Files.createTempFile(Files.createDirectories(directory), "rows", ".spill");
        file = FileChannel.open(
                path, StandardOpenOption.READ, StandardOpenOption.WRITE, StandardOpenOption.DELETE_ON_CLOSE);
        try {
            writeBlocks(sortRows(chunks), maxBlockRows);
            file.position(0);
        } catch (IOException | RuntimeException | Error failure) {
            // An open file would keep the disk full.
            file.close();
            throw failure;
        }
    }

    private static List<RowReference> sortRows(Collection<RowChunk> chunks) {
        List<RowReference> rows = new ArrayList<>();
        for (RowChunk chunk : chunks) {
            for (int row = 0; row < chunk.getRowCount(); row++) {
                rows.add(new RowReference(chunk.getPosition(row), chunk, row));
            }
        }
        rows.removeIf(row -> row.position().timeNanos() < row.chunk().getMinTimeNanos());
        rows.sort(Comparator.comparing(RowReference::position));
        return rows;
    }

    boolean hasBlockBelow(Position end) {
        return !blocks.isEmpty() && end.isAbove(blocks.getFirst().first());
    }

    long getFirstTimeNanos() {
        return blocks.isEmpty() ? Long.MAX_VALUE : blocks.getFirst().first().timeNanos();
    }

    /** Reads the next block into the empty {@code chunk}, and returns it. */
    RowChunk readBlock(RowChunk chunk) {
        ByteReader block;
        try {
            block = new ByteReader(ByteSlice.of(Channels.newInputStream(file)
                    .readNBytes(blocks.removeFirst().byteCount())));
        } catch (IOException failure) {
            throw new UncheckedIOException("cannot read spilled rows", failure);
        }
        while (block.getRemaining() > 0) {
            int remainingBefore = block.getRemaining();
            int row = chunk.getRowCount();
            for (Vector column : chunk.getColumns()) {
                readValue(block, column, row);
            }
            Position position = chunk.getPosition(row);
            chunk.acceptRow(position.timeNanos(), position.sequence(), remainingBefore - block.getRemaining());
        }
        return chunk;
    }

    long getFileBytes() {
        return fileBytes;
    }

    boolean closeIfExhausted() {
        if (blocks.isEmpty()) {
            close();
        }
        return blocks.isEmpty();
    }

    @Override
    public void close() {
        try {
            file.close();
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }

    private void writeBlocks(List<RowReference> rows, int maxBlockRows) throws IOException {
        OutputStream output = Channels.newOutputStream(file);
        ByteWriter block = new ByteWriter();
        int firstIndex = 0;
        for (int index = 0; index < rows.size(); index++) {
            for (Vector column : rows.get(index).chunk().getColumns()) {
                writeValue(block, column, rows.get(index).row());
            }
            if (index + 1 == rows.size()
                    || index + 1 - firstIndex == maxBlockRows
                    || block.getLength() >= MAX_BLOCK_BYTES) {
                output.write(block.getArray(), 0, block.getLength());
                blocks.add(new Block(rows.get(firstIndex).position(), block.getLength()));
                fileBytes += block.getLength();
                block.setLength(0);
                firstIndex = index + 1;
            }
        }
    }

    private static void writeValue(ByteWriter target, Vector column, int row) {
        target.writeByte(column.getMark(row));
        if (column.getMark(row) != Vector.PRESENT) {
            return;
        }
        long word = column.getWords()[row];
        if (column.getType().kind() == TypeKind.VARCHAR) {
            StringDictionary dictionary = column.getDictionary();
            target.writeSlice(new ByteSlice(
                    dictionary.getBytes(), dictionary.getOffset((int) word), dictionary.getLength((int) word)));
        } else {
            target.writeVarint(column.getHighWord(row));
            target.writeVarint(word);
        }
    }

    private static void readValue(ByteReader source, Vector column, int row) {
        column.setMark(row, source.readByte());
        if (column.getMark(row) != Vector.PRESENT) {
            return;
        }
        if (column.getType().kind() == TypeKind.VARCHAR) {
            ByteSlice text = source.readSlice();
            column.getWords()[row] = column.getDictionary().intern(text.array(), text.offset(), text.length());
        } else {
            column.setWide(row, source.readVarint(), source.readVarint());
        }
    }
}
