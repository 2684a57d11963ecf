package io.bullpen.pgwire;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The sizes assume the test JVM's heap of 1 GiB. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class LargeMessageTest {
    private static final String SUCCESS = "";
    private static final String LIMIT_EXCEEDED = "54000";
    private static final String SMALL_QUERY = "SELECT 1\0";

    @AutoClose
    private final TestCoordinator coordinator = new TestCoordinator();

    private final List<Socket> sockets = new ArrayList<>();

    /** Waits for the ends of the sessions, because all tests of this JVM share one budget. */
    @AfterEach
    void closeSessions() throws IOException {
        for (Socket socket : sockets) {
            try (socket) {
                socket.shutdownOutput();
                socket.getInputStream().readAllBytes();
            }
        }
    }

    @Test
    void refusesScriptWithTooManyStatements() throws IOException {
        Socket socket = openSession();

        assertThat(sendRequest(socket, 'Q', "SELECT missing;" + "SELECT 1;".repeat(1_500_000) + "\0"))
                .isEqualTo(LIMIT_EXCEEDED);
        assertThat(sendRequest(socket, 'Q', SMALL_QUERY)).isEqualTo(SUCCESS);
    }

    @Test
    void refusesParseWithTooManyPlaceholders() throws IOException {
        assertThat(sendRequest(openSession(), 'P', "\0" + "SET a = $1;".repeat(800_000) + "\0\0\0"))
                .isEqualTo(LIMIT_EXCEEDED);
    }

    @Test
    void limitsPreparedStatementsOfAllSessionsUntilTheyAreReleased() throws IOException {
        String parse = "large\0SELECT 1 --" + "x".repeat(20 << 20) + "\0\0\0";
        while (sendRequest(openSession(), 'P', parse).equals(SUCCESS)) {
            assertThat(sockets).hasSizeLessThan(10);
        }
        assertThat(sendRequest(sockets.getLast(), 'Q', SMALL_QUERY)).isEqualTo(SUCCESS);

        sendRequest(sockets.getFirst(), 'Q', "DEALLOCATE ALL\0");

        assertThat(sendRequest(sockets.getLast(), 'P', parse)).isEqualTo(SUCCESS);
    }

    @Test
    void limitsPortalsUntilTheirTransactionEnds() throws IOException {
        Socket socket = openSession();
        sendRequest(socket, 'Q', "BEGIN\0");
        sendRequest(socket, 'P', "large\0SET application_name = '%s'\0\0\0".formatted("x".repeat(1_000_000)));
        String bind = "\0large\0" + "\0".repeat(6);
        for (int index = 0; sendRequest(socket, 'B', index + bind).equals(SUCCESS); index++) {
            assertThat(index).isLessThan(200);
        }

        assertThat(sendRequest(socket, 'Q', "COMMIT\0")).isEqualTo(SUCCESS);

        assertThat(sendRequest(socket, 'B', bind)).isEqualTo(SUCCESS);
    }

    @Test
    void limitsMessagesThatAreStillArriving() throws IOException {
        for (int count = 0; count < 40; count++) {
            DataOutputStream output = new DataOutputStream(openSession().getOutputStream());
            output.write('Q');
            output.writeInt(4 << 20);
        }
        Socket socket = openSession();

        assertThat(sendRequest(socket, 'Q', " ".repeat(8 << 20) + SMALL_QUERY)).isEqualTo(LIMIT_EXCEEDED);
        assertThat(sendRequest(socket, 'Q', SMALL_QUERY)).isEqualTo(SUCCESS);
    }

    private Socket openSession() throws IOException {
        Socket socket = new Socket(InetAddress.getLoopbackAddress(), coordinator.getPort());
        socket.setTcpNoDelay(true);
        sockets.add(socket);
        sendBody(socket, "\0\3\0\0user\0analyst\0\0");
        readErrorState(socket);
        return socket;
    }

    private static String sendRequest(Socket socket, char type, String body) throws IOException {
        socket.getOutputStream().write(type);
        sendBody(socket, body);
        if (type != 'Q') {
            socket.getOutputStream().write('S');
            sendBody(socket, "");
        }
        return readErrorState(socket);
    }

    private static void sendBody(Socket socket, String body) throws IOException {
        DataOutputStream output = new DataOutputStream(socket.getOutputStream());
        output.writeInt(Integer.BYTES + body.length());
        output.write(body.getBytes(StandardCharsets.UTF_8));
    }

    /** Reads up to ReadyForQuery, and returns the SQLSTATE of an error, or {@link #SUCCESS}. */
    private static String readErrorState(Socket socket) throws IOException {
        DataInputStream input = new DataInputStream(socket.getInputStream());
        String state = SUCCESS;
        for (int type = 0; type != 'Z'; ) {
            type = input.readByte();
            String body = new String(input.readNBytes(input.readInt() - Integer.BYTES), StandardCharsets.UTF_8);
            if (type == 'E') {
                state = body.replaceFirst("(?s).*?\0C(\\w{5})\0.*", "$1");
            }
        }
        return state;
    }
}
