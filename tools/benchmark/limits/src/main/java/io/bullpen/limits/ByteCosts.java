package io.bullpen.limits;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.SplittableRandom;
import java.util.zip.CRC32C;
import net.jpountz.lz4.LZ4Factory;
import org.openjdk.jmh.annotations.Benchmark;
import org.openjdk.jmh.annotations.OperationsPerInvocation;
import org.openjdk.jmh.annotations.Setup;

/**
 * The time per uncompressed byte of Kafka records that resemble moving averages. The blocks take turns, because the branch
 * predictor would learn a single one.
 */
@OperationsPerInvocation(ByteCosts.BLOCK_BYTES)
public class ByteCosts extends UnitCost {
    static final int BLOCK_BYTES = 64 << 10;
    private static final int BLOCK_COUNT = 64;
    private static final int MAX_RECORD_BYTES = 64;
    private static final int MEAN_ROWS_PER_SYMBOL = 5;
    private static final long START_MICROS = 1_800_000_000_000_000L;

    private final LZ4Factory lz4 = LZ4Factory.nativeInstance();
    private final CRC32C checksum = new CRC32C();
    private final byte[][] blocks = new byte[BLOCK_COUNT][];
    private final byte[][] compressedBlocks = new byte[BLOCK_COUNT][];
    private final byte[] target = new byte[2 * BLOCK_BYTES];
    private int blockIndex;

    @Setup
    public void createBlocks() {
        for (int index = 0; index < BLOCK_COUNT; index++) {
            blocks[index] = encodeRecords(new SplittableRandom(index));
            compressedBlocks[index] = lz4.fastCompressor().compress(blocks[index], 0, BLOCK_BYTES);
        }
    }

    @Benchmark
    public int compressLz4() {
        return lz4.fastCompressor().compress(blocks[advanceBlock()], 0, BLOCK_BYTES, target, 0);
    }

    @Benchmark
    public int decompressLz4() {
        return lz4.safeDecompressor().decompress(compressedBlocks[advanceBlock()], target);
    }

    @Benchmark
    public long computeCrc32c() {
        checksum.update(blocks[advanceBlock()], 0, BLOCK_BYTES);
        return checksum.getValue();
    }

    private int advanceBlock() {
        blockIndex = (blockIndex + 1) % BLOCK_COUNT;
        return blockIndex;
    }

    /** Each record has a symbol as its key, and the symbol, a time, a price and an average as its Avro value. */
    private static byte[] encodeRecords(SplittableRandom random) {
        ByteBuffer block = ByteBuffer.allocate(BLOCK_BYTES + MAX_RECORD_BYTES);
        String symbol = "";
        long timeMicros = 0;
        long price = 0;
        for (int offset = 0; block.position() < BLOCK_BYTES; offset++) {
            if (offset == 0 || random.nextInt(MEAN_ROWS_PER_SYMBOL) == 0) {
                symbol = Integer.toString(random.nextInt(50_000, 90_000), Character.MAX_RADIX);
                timeMicros = START_MICROS;
                price = ValueCosts.drawPrice(random);
            }
            timeMicros += random.nextInt(20_000);
            price += random.nextInt(-200, 201);
            ByteBuffer value = ByteBuffer.allocate(MAX_RECORD_BYTES);
            putField(value, StandardCharsets.UTF_8.encode(symbol));
            putVarint(value, timeMicros);
            putVarint(value, price);
            putVarint(value, price * 100 + random.nextInt(20_000));

            ByteBuffer record = ByteBuffer.allocate(MAX_RECORD_BYTES).putShort((short) 0);
            putVarint(record, offset);
            putField(record, StandardCharsets.UTF_8.encode(symbol));
            putField(record, value.flip());
            putField(block, record.put((byte) 0).flip());
        }
        return block.array();
    }

    private static void putField(ByteBuffer target, ByteBuffer content) {
        putVarint(target, content.remaining());
        target.put(content);
    }

    private static void putVarint(ByteBuffer target, long value) {
        target.position(ValueCosts.writeVarint(target.array(), target.position(), value));
    }
}
