package io.bullpen.pgwire;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.bullpen.data.QueryException;
import io.bullpen.security.Authenticator;
import io.bullpen.security.Credentials;
import io.bullpen.security.CredentialsGenerator;
import io.bullpen.security.ScramExchange;
import io.bullpen.session.StatementMemory;
import io.bullpen.simulation.Fuzzer;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.DecoderException;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ProtocolFuzzTest {
    private static final String STARTUP = "\0\3\0\0user\0analyst\0\0";

    /** Each is a type and a body. The parameters are a text int4, and a binary numeric and timestamp. */
    private static final List<String> MESSAGES = List.of(
            "Ps\0SELECT $1, $2, $3\0\0\3\0\0\0\27\0\0\6\244\0\0\4\132",
            "Bp\0s\0\0\3\0\0\0\1\0\1\0\3\0\0\0\2" + "42" + "\0\0\0\12\0\1\0\0\0\0\0\2\0\7"
                    + "\0\0\0\10\0\0\1\0\0\0\0\0\0\1\0\1",
            "DPp\0",
            "Ep\0\0\0\0\1",
            "CSs\0",
            "S",
            "QSHOW TABLES\0");

    @Test
    void splitsOrRejectsMutatedStreams() throws Exception {
        new Fuzzer(3_000, 16 << 20).runTarget(List.of(encodeSession(STARTUP, MESSAGES)), input -> {
            StatementMemory memory = new StatementMemory();
            FrameDecoder decoder = new FrameDecoder(memory);
            decoder.allowLargeMessages();
            var channel = new EmbeddedChannel(new EncryptionNegotiator(null), decoder);
            try (memory) {
                return channel.writeInbound(Unpooled.wrappedBuffer(input));
            } catch (DecoderException failure) {
                assertThat(failure).hasCauseInstanceOf(QueryException.class);
                return false;
            } finally {
                channel.finishAndReleaseAll();
            }
        });
    }

    @Test
    void answersMutatedMessagesWithoutInternalError() throws Exception {
        try (TestCoordinator coordinator = new TestCoordinator()) {
            createFuzzer(STARTUP)
                    .runTarget(
                            List.of(STARTUP.getBytes(ISO_8859_1)),
                            input -> runSession(coordinator, new String(input, ISO_8859_1), List.of()));
            for (String message : MESSAGES) {
                createFuzzer(message).runTarget(List.of(message.getBytes(ISO_8859_1)), input -> {
                    List<String> mutated = new ArrayList<>(MESSAGES);
                    mutated.set(MESSAGES.indexOf(message), new String(input, ISO_8859_1));
                    return input.length > 0 && runSession(coordinator, STARTUP, mutated);
                });
            }
        }
    }

    @Test
    void authenticatesNoMutatedScramExchange(@TempDir Path directory) throws Exception {
        var authenticator =
                new Authenticator(CredentialsGenerator.createDirectory(directory, List.of()), _ -> Optional.empty());
        String sample = "n,,n=,r=abc|c=biws,NONCE,p=" + "A".repeat(43) + "=";

        new Fuzzer(3_000, 16 << 20).runTarget(List.of(sample.getBytes(ISO_8859_1)), input -> {
            List<String> messages = List.of(new String(input, ISO_8859_1).split("\\|", 2));
            try {
                ScramExchange exchange = authenticator.startExchange(Credentials.ADMINISTRATOR, messages.getFirst());
                String nonceField = exchange.formatChallenge().replaceFirst(",.*", "");
                assertThat(exchange.verifyResponse(messages.getLast().replace("NONCE", nonceField)))
                        .isEmpty();
                return true;
            } catch (QueryException _) {
                return false;
            }
        });
    }

    private static Fuzzer createFuzzer(String message) {
        return new Fuzzer(10 * message.length(), 128 << 20);
    }

    private static boolean runSession(TestCoordinator coordinator, String startup, List<String> messages)
            throws IOException {
        try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), coordinator.getPort())) {
            socket.getOutputStream().write(encodeSession(startup, messages));
            String response = new String(socket.getInputStream().readAllBytes(), ISO_8859_1);
            // A session whose thread died would end in neither ReadyForQuery nor an error.
            assertThat(response)
                    .containsPattern("(Z\0\0\0\5I|\0M[^\0]+\0(P[0-9]+\0)?\0)\\z")
                    .doesNotContain("CXX000");
            return !response.contains("SERROR") && !response.contains("SFATAL");
        }
    }

    private static byte[] encodeSession(String startup, List<String> messages) {
        return Stream.concat(messages.stream(), Stream.of("S", "X"))
                .map(message -> message.charAt(0) + prependLength(message.substring(1)))
                .collect(Collectors.joining("", prependLength(startup), ""))
                .getBytes(ISO_8859_1);
    }

    private static String prependLength(String body) {
        byte[] length = ByteBuffer.allocate(Integer.BYTES)
                .putInt(Integer.BYTES + body.length())
                .array();
        return new String(length, ISO_8859_1) + body;
    }
}
