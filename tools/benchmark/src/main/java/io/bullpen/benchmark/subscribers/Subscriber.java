package io.bullpen.benchmark.subscribers;

import java.io.EOFException;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.SocketChannel;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;

/** One connection that receives a subscription in the COPY format, and continues from its last position when it fails. */
final class Subscriber {
    private static final int PROTOCOL_VERSION = 3 << 16;

    private final List<String> symbols;
    private final ByteBuffer input = ByteBuffer.allocate(16 << 10);
    private final List<Arrival> arrivals = new ArrayList<>();
    private volatile boolean subscribed;
    private int attemptCount;
    private String position = "latest";

    /** {@code bytes} are whole messages. They are parsed only after the run, so that the client adds little delay. */
    private record Arrival(long nanos, byte[] bytes) {}

    /** The fields of one row, and the {@link System#nanoTime} at which it arrived. */
    record Row(String[] fields, long nanos) {}

    Subscriber(List<String> symbols) {
        this.symbols = symbols;
    }

    List<String> getSymbols() {
        return symbols;
    }

    boolean isSubscribed() {
        return subscribed;
    }

    /** Connects to the next of {@code addresses}, and sends the start-up message. */
    void connect(List<InetSocketAddress> addresses, Selector selector) throws IOException {
        listRows().reversed().stream()
                .findFirst()
                .ifPresent(last -> position = last.fields()[last.fields().length - 1]);
        byte[] parameters = "user\0bullpen\0\0".getBytes(StandardCharsets.UTF_8);
        ByteBuffer request = ByteBuffer.allocate(parameters.length + 8)
                .putInt(parameters.length + 8)
                .putInt(PROTOCOL_VERSION)
                .put(parameters)
                .flip();
        input.clear();
        SocketChannel socket = SocketChannel.open(addresses.get(attemptCount++ % addresses.size()));
        try {
            socket.write(request);
            socket.configureBlocking(false).register(selector, SelectionKey.OP_READ, this);
        } catch (IOException failure) {
            socket.close();
            throw failure;
        }
    }

    private ByteBuffer encodeStatement() {
        String keys = symbols.stream().collect(Collectors.joining("','", "'", "'"));
        byte[] sql = "COPY (SUBSCRIBE bars WHERE symbol IN (%s) FROM '%s') TO STDOUT\0"
                .formatted(keys, position)
                .getBytes(StandardCharsets.UTF_8);
        return ByteBuffer.allocate(sql.length + 5)
                .put((byte) 'Q')
                .putInt(sql.length + 4)
                .put(sql)
                .flip();
    }

    /** Reads what has arrived, and throws after an error or the end of the connection. */
    void receiveMessages(SocketChannel socket) throws IOException {
        if (socket.read(input) < 0) {
            throw new EOFException("the coordinator has closed the connection");
        }
        long nanos = System.nanoTime();
        int end = 0;
        String error = null;
        while (end + 5 <= input.position() && end + 1 + input.getInt(end + 1) <= input.position()) {
            if (input.get(end) == 'Z' && error == null) {
                socket.write(encodeStatement());
            } else if (input.get(end) == 'H') {
                subscribed = true;
            } else if (input.get(end) == 'E') {
                error = new String(input.array(), end + 5, input.getInt(end + 1) - 4, StandardCharsets.UTF_8)
                        .replace('\0', ' ');
            }
            end += 1 + input.getInt(end + 1);
        }
        arrivals.add(new Arrival(nanos, Arrays.copyOf(input.array(), end)));
        input.flip().position(end).compact();
        if (error != null) {
            throw new IOException(error);
        }
    }

    List<Row> listRows() {
        List<Row> rows = new ArrayList<>();
        for (Arrival arrival : arrivals) {
            ByteBuffer messages = ByteBuffer.wrap(arrival.bytes());
            for (int start = 0; start < messages.limit(); start += 1 + messages.getInt(start + 1)) {
                if (messages.get(start) == 'd') {
                    String line = new String(
                            arrival.bytes(), start + 5, messages.getInt(start + 1) - 5, StandardCharsets.UTF_8);
                    rows.add(new Row(line.split("\t", -1), arrival.nanos()));
                }
            }
        }
        return rows;
    }
}
