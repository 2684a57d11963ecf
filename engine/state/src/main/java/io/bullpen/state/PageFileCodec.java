package io.bullpen.state;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.util.Native;
import io.bullpen.data.ByteReader;
import io.bullpen.data.ByteSlice;
import io.bullpen.data.ByteWriter;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * Compresses the pages of a {@link PageFile}. It omits discarded entries, and codes the others as {@link ByteColumns} where many are
 * alike. Zstandard gets the remaining entries and the headers of the columns. See journal/checkpoint-compression.md.
 *
 * <pre>
 * file:    | end of the padding: int32 | planes of each matrix | padding | length of the body: varint | the body, in Zstandard frames |
 * body:    | length of the entry list: varint | entry list | rows or headers of each matrix, in the order of their first entries |
 * entries: | for each page: number of its structure: varint | size of each entry, negative if it is discarded: varint | 0 |
 * </pre>
 */
public final class PageFileCodec {
    private static final int COMPRESSION_LEVEL = 1;

    /** No garbage collection can begin while Zstandard uses an array, so one call takes only about a millisecond. */
    private static final int FRAME_BYTES = 1 << 19;

    /** Larger entries share a matrix only if their sizes are equal. Most have columns of their own. */
    private static final int MAX_PADDED_BYTES = 2048;

    /** A tile of larger entries would exceed the second cache. */
    private static final int MAX_TRANSPOSED_BYTES = 16 << 10;

    /** Shorter columns would gain less than their descriptions take. */
    private static final int MIN_ROW_COUNT = 48;

    /** Sizes share a matrix if this many of their leading bits are equal. */
    private static final int SIZE_CLASS_BITS = 3;

    private final Long2ObjectMap<ByteColumns> matricesByClass = new Long2ObjectOpenHashMap<>();

    /** The first has the entries that are never transposed. */
    private final List<ByteColumns> matrices = new ArrayList<>(List.of(new ByteColumns()));

    private final ByteWriter entryList = new ByteWriter();
    private int length;

    PageFileCodec() {}

    /** Loads the native code of Zstandard. It is unpacked to the temporary directory, or if that forbids execution, to {@code fallbackDirectory}. */
    public static void loadLibrary(Path fallbackDirectory) {
        try {
            Native.load();
        } catch (LinkageError _) {
            Native.load(fallbackDirectory.toFile());
        }
    }

    /** Returns the pages of what {@link PageFile#takeCompressedBytes} has returned. Discarded entries are zeros. */
    public static ByteSlice decompressPages(ByteSlice compressed) {
        ByteReader file = new ByteReader(compressed);
        ByteReader planes = new ByteReader(file.readBytes(file.readInt() - Integer.BYTES));
        byte[] body = new byte[file.readVarintAsInt()];
        ByteSlice frame = file.readBytes(file.getRemaining());
        Zstd.decompressByteArray(body, 0, body.length, frame.array(), frame.offset(), frame.length());

        ByteReader source = new ByteReader(ByteSlice.of(body));
        PageFileCodec codec = new PageFileCodec();
        for (ByteReader entries = new ByteReader(source.readSlice()); entries.getRemaining() > 0; ) {
            int structureNumber = entries.readVarintAsInt();
            for (int size = entries.readVarintAsInt(); size != 0; size = entries.readVarintAsInt()) {
                codec.addEntry(structureNumber, size);
            }
        }
        byte[] pages = new byte[codec.length];
        ColumnTile tile = new ColumnTile();
        for (ByteColumns matrix : codec.matrices) {
            if (codec.isTransposed(matrix)) {
                matrix.readColumns(pages, tile, source, planes);
            } else {
                matrix.readRows(source, pages);
            }
        }
        return ByteSlice.of(pages);
    }

    /** Describes the next {@code pageLength} bytes. Pages with one {@code structureNumber} have similar entries. */
    void addPage(int structureNumber, int pageLength, PageLayout layout) {
        entryList.writeVarint(structureNumber);
        layout.visitEntries(pageLength, (_, byteCount, discarded) -> {
            entryList.writeVarint(discarded ? -byteCount : byteCount);
            addEntry(structureNumber, discarded ? -byteCount : byteCount);
        });
        entryList.writeVarint(0);
    }

    /** {@code pages} has the bytes of all added pages. */
    ByteSlice compressPages(byte[] pages) {
        ByteWriter body = new ByteWriter(entryList.getLength() + length / 16);
        ByteWriter file = new ByteWriter(length / 2);
        ColumnTile tile = new ColumnTile();
        body.writeSlice(entryList.toSlice());
        file.writeInt(0);
        for (ByteColumns matrix : matrices) {
            if (isTransposed(matrix)) {
                matrix.writeColumns(pages, tile, body, file);
            } else {
                matrix.writeRows(pages, body);
            }
        }
        if (file.getLength() > Integer.BYTES) {
            file.writeBytes(new byte[BitPlanes.PADDING_BYTES], 0, BitPlanes.PADDING_BYTES);
        }
        ByteWriter.putInt(file.getArray(), 0, file.getLength());
        compressBody(body, file);
        return file.toSlice();
    }

    private static void compressBody(ByteWriter body, ByteWriter file) {
        file.writeVarint(body.getLength());
        try (ZstdCompressCtx context = new ZstdCompressCtx().setLevel(COMPRESSION_LEVEL)) {
            for (int start = 0; start < body.getLength(); start += FRAME_BYTES) {
                int byteCount = Math.min(FRAME_BYTES, body.getLength() - start);
                int maxBytes = (int) Zstd.compressBound(byteCount);
                byte[] bytes = file.reserve(maxBytes);
                int end = file.getLength();
                file.setLength(
                        end + context.compressByteArray(bytes, end, maxBytes, body.getArray(), start, byteCount));
            }
        }
    }

    private void addEntry(int structureNumber, int signedSize) {
        if (signedSize > MAX_TRANSPOSED_BYTES || (signedSize > 0 && signedSize % Long.BYTES != 0)) {
            matrices.getFirst().addEntry(length, signedSize);
        } else if (signedSize > 0) {
            int sizeClass = signedSize > MAX_PADDED_BYTES
                    ? signedSize
                    : signedSize & -(Integer.highestOneBit(signedSize) >> (SIZE_CLASS_BITS - 1));
            long matrixKey = (long) structureNumber << Integer.SIZE | sizeClass;
            ByteColumns matrix = matricesByClass.get(matrixKey);
            if (matrix == null) {
                matrix = new ByteColumns();
                matricesByClass.put(matrixKey, matrix);
                matrices.add(matrix);
            }
            matrix.addEntry(length, signedSize);
        }
        length += Math.abs(signedSize);
    }

    private boolean isTransposed(ByteColumns matrix) {
        return matrix != matrices.getFirst() && matrix.countEntries() >= MIN_ROW_COUNT;
    }
}
