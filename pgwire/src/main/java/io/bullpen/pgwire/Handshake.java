package io.bullpen.pgwire;

import io.bullpen.data.QueryException;
import io.bullpen.data.SqlState;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The start of a connection: encryption, protocol version and authentication. */
final class Handshake {
    private static final int TLS_REQUEST_CODE = 80_877_103;
    private static final int GSS_REQUEST_CODE = 80_877_104;
    private static final String PROTOCOL_OPTION_PREFIX = "_pq_.";

    private final MessageChannel channel;

    Handshake(MessageChannel channel) {
        this.channel = channel;
    }

    static boolean isEncryptionRequest(int code) {
        return code == TLS_REQUEST_CODE || code == GSS_REQUEST_CODE;
    }

    StartupRequest readRequest() throws InterruptedException {
        while (true) {
            FrontendMessage message = channel.readMessage();
            int code = message.readInt();
            if (isEncryptionRequest(code)) {
                negotiateEncryption();
            } else if (code == StartupRequest.CANCEL_CODE) {
                return new StartupRequest.Cancel(message.readLong(), message.hasRemaining());
            } else {
                return readConnectRequest(code, message);
            }
        }
    }

    /** Returns the user of the session. Every user is trusted. */
    String authenticateUser(StartupRequest.Connect request) {
        channel.write(BackendMessage.AUTHENTICATION_OK);
        return request.getUser();
    }

    /** Declines, after which the client continues in plain text or disconnects. */
    private void negotiateEncryption() throws InterruptedException {
        channel.write(BackendMessage.ENCRYPTION_REFUSED);
        channel.flush();
        channel.awaitCapacity();
    }

    private StartupRequest readConnectRequest(int version, FrontendMessage message) {
        if (version >>> Short.SIZE != StartupRequest.PROTOCOL_VERSION >>> Short.SIZE) {
            throw new QueryException(
                    SqlState.FEATURE_NOT_SUPPORTED,
                    "protocol version %d is not supported; use a client for version 3"
                            .formatted(version >>> Short.SIZE));
        }
        Map<String, String> parameters = new TreeMap<>();
        List<String> unknownOptions = new ArrayList<>();
        for (String name = message.readString(); !name.isEmpty(); name = message.readString()) {
            String value = message.readString();
            if (name.startsWith(PROTOCOL_OPTION_PREFIX)) {
                unknownOptions.add(name);
            } else {
                parameters.put(name, value);
            }
        }
        if (version != StartupRequest.PROTOCOL_VERSION || !unknownOptions.isEmpty()) {
            channel.write(BackendMessage.ofNegotiateProtocolVersion(StartupRequest.PROTOCOL_VERSION, unknownOptions));
            channel.flush();
        }
        return new StartupRequest.Connect(parameters);
    }
}
