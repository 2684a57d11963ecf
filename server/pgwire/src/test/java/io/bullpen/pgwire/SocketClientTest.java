package io.bullpen.pgwire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Scanner;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class SocketClientTest {
    private static final String BIND_PORTAL = "Bp" + "\0".repeat(8);

    @AutoClose
    private final TestCoordinator coordinator = new TestCoordinator();

    @Test
    void namesAPortThatIsInUse() {
        InetSocketAddress address = new InetSocketAddress(InetAddress.getLoopbackAddress(), coordinator.getPort());
        assertThatThrownBy(() -> PgServer.start(address, coordinator, null))
                .hasMessageContaining(":" + coordinator.getPort())
                .hasMessageContaining("choose another");
    }

    @ParameterizedTest
    @CsvSource({"Q, 2147483647", "Q, -1", "B, 4", "?, 4"})
    void closesConnectionAfterMalformedMessage(char type, int length) throws Exception {
        try (Socket socket = openSession()) {
            socket.getOutputStream()
                    .write(ByteBuffer.allocate(5)
                            .put((byte) type)
                            .putInt(length)
                            .array());
            assertThat(new String(socket.getInputStream().readAllBytes(), StandardCharsets.ISO_8859_1))
                    .contains("SFATAL", "C08P01");
        }
    }

    @ParameterizedTest
    @CsvSource({"S, 26000", "P, 34000"})
    void reportsUnknownStatementOrPortal(char kind, String expectedState) throws Exception {
        try (Socket socket = openSession()) {
            socket.getOutputStream().write('D');
            sendBody(socket, kind + "missing\0");
            Scanner response = new Scanner(socket.getInputStream(), StandardCharsets.ISO_8859_1);

            assertThat(response.findWithinHorizon("\0C\\w{5}\0", 0)).contains(expectedState);
        }
    }

    @Test
    void stopsReadingTheCursorWhileTheClientDoesNotRead() throws Exception {
        try (Socket socket = openSession()) {
            sendQuery(socket, TestCoordinator.SELECT_UNBOUNDED);
            while (coordinator.producedRowCount.get() == 0
                    || coordinator.cursorThread.get().getState() != Thread.State.WAITING) {
                Thread.sleep(10);
            }
            long blockedRowCount = coordinator.producedRowCount.get();
            socket.getInputStream().skipNBytes(blockedRowCount * 32);
            assertThat(coordinator.producedRowCount).hasValueGreaterThan(blockedRowCount);
        }
        coordinator.closedCursors.acquire();
    }

    @Test
    void disconnectClosesABlockedCursor() throws Exception {
        try (Socket socket = openSession()) {
            sendQuery(socket, TestCoordinator.SELECT_BLOCKED);
            coordinator.blockedCursors.acquire();
        }
        assertThat(coordinator.closedCursors.tryAcquire(1, TimeUnit.MINUTES)).isTrue();
    }

    @Test
    void refusesToContinueAPortalThatHasFailed() throws Exception {
        try (Socket socket = openSession()) {
            sendQuery(socket, "BEGIN; SET statement_timeout = 50");
            sendMessages(socket, "P\0" + TestCoordinator.SELECT_BLOCKED + "\0\0\0", BIND_PORTAL);
            sendMessages(socket, "Ep\0\0\0\0\1", "S", "Ep\0\0\0\0\1", "S", "X");

            assertThat(readStates(socket)).containsExactly("57014", "55000");
        }
    }

    @Test
    void refusesASecondStatementOrPortalWithTheSameName() throws Exception {
        try (Socket socket = openSession()) {
            sendMessages(socket, "Ps\0SELECT 1\0\0\0", "Ps\0SELECT 2\0\0\0", "S");
            sendMessages(socket, "P\0SELECT 1\0\0\0", "P\0SELECT 2\0\0\0", BIND_PORTAL, BIND_PORTAL, "S", "X");

            assertThat(readStates(socket)).containsExactly("42P05", "42P03");
        }
    }

    @Test
    void reportsAFailedTransactionBlock() throws Exception {
        try (Socket socket = openSession()) {
            sendQuery(socket, "BEGIN; SELECT missing");
            sendMessages(socket, "X");
            byte[] response = socket.getInputStream().readAllBytes();

            assertThat((char) response[response.length - 1])
                    .as("last transaction status")
                    .isEqualTo('E');
        }
    }

    private static List<String> readStates(Socket socket) throws IOException {
        return new Scanner(socket.getInputStream(), StandardCharsets.ISO_8859_1)
                .findAll("\0C(\\w{5})\0")
                .map(match -> match.group(1))
                .toList();
    }

    /** The first character of each message is its type. */
    private static void sendMessages(Socket socket, String... messages) throws IOException {
        for (String message : messages) {
            socket.getOutputStream().write(message.charAt(0));
            sendBody(socket, message.substring(1));
        }
    }

    private Socket openSession() throws IOException {
        Socket socket = new Socket(InetAddress.getLoopbackAddress(), coordinator.getPort());
        sendBody(socket, "\0\3\0\0user\0analyst\0\0");
        return socket;
    }

    private static void sendQuery(Socket socket, String sql) throws IOException {
        socket.getOutputStream().write('Q');
        sendBody(socket, sql + "\0");
    }

    private static void sendBody(Socket socket, String body) throws IOException {
        DataOutputStream output = new DataOutputStream(socket.getOutputStream());
        output.writeInt(Integer.BYTES + body.length());
        output.writeBytes(body);
    }

    @Test
    void fetchesOtherColumnsOnlyForAClientThatDescribesThePortal() throws Exception {
        try (Socket socket = openSession()) {
            String bind = "B\0f\0\0\0\0\0\0\0";
            String execute = "E\0\0\0\0\0";
            sendQuery(socket, "DECLARE c CURSOR FOR SELECT 1");
            sendMessages(socket, "Pf\0FETCH c\0\0\0", bind, "DP\0", execute, "S");
            sendQuery(socket, "CLOSE c; DECLARE c CURSOR FOR SELECT 'text'");
            sendMessages(socket, bind, execute, "S", bind, "DP\0", execute, "S", "X");

            assertThat(readStates(socket)).containsExactly("0A000");
        }
    }

    /** pg8000 queues Bind before it reads the answer to Describe, and after an error sends it with its next statement. */
    @ParameterizedTest
    @CsvSource({"SELECT 1, SELECT 1", "BEGIN, ROLLBACK"})
    void runsAStatementThatFollowsTheBindOfAFailedDescription(String firstSql, String nextSql) throws Exception {
        try (Socket socket = openSession()) {
            String bind = "B" + "\0".repeat(8);
            sendQuery(socket, firstSql);
            sendMessages(socket, "P\0SELECT missing\0\0\0", "S", "DS\0", "S", bind, "H");
            sendQuery(socket, nextSql);
            sendMessages(socket, "DSabsent\0", "S", bind, "E\0\0\0\0\0", "S", "X");

            assertThat(readStates(socket)).containsExactly("42703", "26000", "42703");
        }
    }
}
