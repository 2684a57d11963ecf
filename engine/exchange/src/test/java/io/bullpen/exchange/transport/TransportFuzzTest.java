package io.bullpen.exchange.transport;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.bullpen.data.ByteSlice;
import io.bullpen.environment.Transport;
import io.bullpen.simulation.Fuzzer;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;

class TransportFuzzTest {
    private static final TransportSettings SETTINGS =
            new TransportSettings("", 0, "", Duration.ofMinutes(10), 64 << 10, null);

    @Test
    void deliversOrClosesOnMutatedFrames() throws Exception {
        ByteBuffer stream = ByteBuffer.allocate(Protocol.HANDSHAKE_BYTES + 20)
                .putInt(Protocol.MAGIC)
                .putInt(Protocol.VERSION)
                .putLong(7)
                .putLong(1);
        stream.putInt(Protocol.PING).putInt(Long.BYTES).putLong(42).putInt(0);

        new Fuzzer(3_000, 16 << 20).runTarget(List.of(stream.array()), TransportFuzzTest::receiveBytes);
    }

    @Test
    void allocatesFrameAsItsBytesArrive() {
        var threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
        TransportSettings settings = TransportSettings.of("localhost", 0, "localhost", null);
        var channel = new EmbeddedChannel(new InboundConnection(settings, _ -> new InboundLink(null)));
        long initialBytes = threads.getCurrentThreadAllocatedBytes();

        channel.writeInbound(Unpooled.buffer()
                .writeInt(Protocol.MAGIC)
                .writeInt(Protocol.VERSION)
                .writeLong(7)
                .writeLong(1)
                .writeInt(256 << 20)
                .writeZero(2 << 20));

        assertThat(channel.isActive()).isTrue();
        assertThat(threads.getCurrentThreadAllocatedBytes() - initialBytes).isLessThan(64 << 20);
        channel.finishAndReleaseAll();
    }

    private static boolean receiveBytes(byte[] input) {
        List<String> messages = receiveMessages(input, input.length);
        assertThat(receiveMessages(input, 1)).isEqualTo(messages);
        assertThat(messages).allMatch(HexFormat.of().formatHex(input)::contains);
        return !messages.isEmpty();
    }

    private static List<String> receiveMessages(byte[] input, int bytesPerRead) {
        List<String> messages = new ArrayList<>();
        Transport.Listener listener = new Transport.Listener() {
            @Override
            public void onMessage(ByteSlice message) {
                messages.add(HexFormat.of().formatHex(message.array()));
            }

            @Override
            public void onLinkFailure(String address) {}
        };
        var channel = new EmbeddedChannel(new InboundConnection(SETTINGS, _ -> new InboundLink(listener)));
        for (int offset = 0; offset < input.length && channel.isActive(); offset += bytesPerRead) {
            channel.writeInbound(Unpooled.copiedBuffer(input, offset, bytesPerRead));
        }
        channel.finishAndReleaseAll();
        return messages;
    }
}
