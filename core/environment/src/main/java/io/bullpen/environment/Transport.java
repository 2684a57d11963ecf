package io.bullpen.environment;

import io.bullpen.data.ByteSlice;
import java.util.List;

/**
 * Messages between nodes, which are addressed as {@code host:port}. Messages to one address arrive in order and at
 * most once. Whenever one may have been lost, the sender's listener learns of it within a few seconds. Any thread may
 * send, and no call blocks.
 */
public interface Transport extends AutoCloseable {
    /** Returns the address at which other nodes reach this one. */
    String getAddress();

    /** Starts delivery to {@code listener}, on threads of the transport. */
    void start(Listener listener);

    /** Sends the concatenation of {@code parts}, which the caller no longer changes, and connects if necessary. */
    void send(String address, List<ByteSlice> parts);

    @Override
    void close();

    /** Receives the events of a transport. Its methods must not block. */
    interface Listener {
        /** Takes ownership of {@code message}. */
        void onMessage(ByteSlice message);

        /** Reports that the connection to {@code address} failed, closed or stopped answering. */
        void onLinkFailure(String address);
    }
}
