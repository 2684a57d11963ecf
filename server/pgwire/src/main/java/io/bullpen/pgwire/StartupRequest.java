package io.bullpen.pgwire;

import io.bullpen.security.Credentials;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The purpose of a new connection. A standby marks a request that it forwards, and no request is forwarded twice, so
 * two standbys that each take the other for the leader cannot form a loop.
 */
sealed interface StartupRequest {
    int PROTOCOL_VERSION = 3 << 16;
    int CANCEL_CODE = 80_877_102;

    boolean forwarded();

    /** Returns the message that repeats this request to the leader that has {@code leaderToken}. */
    ByteBuf encodeForwarded(String leaderToken);

    /** A request to cancel the statement of another connection. The mark is one byte after the key. */
    record Cancel(long key, boolean forwarded) implements StartupRequest {
        @Override
        public ByteBuf encodeForwarded(String leaderToken) {
            return prependLength(
                    Unpooled.buffer().writeInt(CANCEL_CODE).writeLong(key).writeByte(1));
        }
    }

    /** A request for a session. The mark is an additional parameter, whose value is the leader's token. */
    record Connect(Map<String, String> parameters) implements StartupRequest {
        private static final String FORWARDED_PARAMETER = "bullpen.forwarded";
        private static final String CLIENT_PARAMETER = "bullpen.client";
        private static final String SIGNATURE_PARAMETER = "bullpen.client_signature";

        /** Marks a connection that began as those of node-postgres do. A standby forwards it. */
        static final String NODE_STARTUP_PARAMETER = "bullpen.node_startup";

        Connect withClientAddress(String address, Credentials credentials) {
            Map<String, String> extended = new TreeMap<>(parameters);
            extended.put(CLIENT_PARAMETER, address);
            extended.put(SIGNATURE_PARAMETER, credentials.signText(address));
            return new Connect(extended);
        }

        /** Returns the address that a standby has added. A client cannot compute its signature. */
        Optional<String> findClientAddress(Credentials credentials) {
            return Optional.ofNullable(parameters.get(CLIENT_PARAMETER))
                    .filter(address ->
                            credentials.verifySignature(address, parameters.getOrDefault(SIGNATURE_PARAMETER, "")));
        }

        /**
         * Returns the parameters that are settings of the session. node-postgres reads timestamps in a local zone that it does
         * not name. If there is a {@code firstScramMessage}, that driver's has the user name {@code *}, and libpq's has none.
         */
        Map<String, String> getSettings(@Nullable String firstScramMessage) {
            Map<String, String> settings = new TreeMap<>(parameters);
            settings.keySet()
                    .removeAll(Set.of("user", "database", FORWARDED_PARAMETER, CLIENT_PARAMETER, SIGNATURE_PARAMETER));
            if (settings.remove(NODE_STARTUP_PARAMETER) != null
                    && (firstScramMessage == null || firstScramMessage.contains(",n=*,"))) {
                settings.putIfAbsent("TimeZone", "system");
            }
            return settings;
        }

        /** Returns false if a standby has forwarded this request to another process than that with {@code leaderToken}. */
        boolean isAddressedTo(String leaderToken) {
            return parameters.getOrDefault(FORWARDED_PARAMETER, leaderToken).equals(leaderToken);
        }

        String getUser() {
            return parameters.getOrDefault("user", "");
        }

        @Override
        public boolean forwarded() {
            return parameters.containsKey(FORWARDED_PARAMETER);
        }

        @Override
        public ByteBuf encodeForwarded(String leaderToken) {
            ByteBuf body = Unpooled.buffer().writeInt(PROTOCOL_VERSION);
            Map<String, String> markedParameters = new TreeMap<>(parameters);
            markedParameters.put(FORWARDED_PARAMETER, leaderToken);
            markedParameters.forEach((name, value) -> {
                BackendMessage.writeString(body, name);
                BackendMessage.writeString(body, value);
            });
            return prependLength(body.writeByte(0));
        }
    }

    private static ByteBuf prependLength(ByteBuf body) {
        return Unpooled.wrappedBuffer(Unpooled.copyInt(Integer.BYTES + body.readableBytes()), body);
    }
}
