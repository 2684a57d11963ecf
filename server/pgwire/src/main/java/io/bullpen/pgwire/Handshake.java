package io.bullpen.pgwire;

import io.bullpen.data.QueryException;
import io.bullpen.data.SqlState;
import io.bullpen.security.Authenticator;
import io.bullpen.security.ScramExchange;
import io.netty.handler.ssl.SslHandler;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;

/** The start of a connection: protocol version and authentication. */
final class Handshake {

    private static final String PROTOCOL_OPTION_PREFIX = "_pq_.";

    /** The order in which node-postgres sends its parameters. It always has the first two and the last. */
    private static final Pattern NODE_PARAMETER_NAMES =
            Pattern.compile("user,database(,application_name)?(,\\w+_timeout){0,3}(,options)?,client_encoding");

    private final MessageChannel channel;

    Handshake(MessageChannel channel) {
        this.channel = channel;
    }

    StartupRequest readRequest() throws InterruptedException {
        FrontendMessage message = channel.readMessage();
        int code = message.readInt();
        return code == StartupRequest.CANCEL_CODE
                ? new StartupRequest.Cancel(message.readLong(), message.hasRemaining())
                : readConnectRequest(code, message);
    }

    void checkEncrypted() {
        if (channel.getSocket().pipeline().get(SslHandler.class) == null) {
            throw new QueryException(
                    SqlState.INVALID_AUTHORIZATION_SPECIFICATION,
                    "this coordinator requires TLS; connect with sslmode=verify-ca");
        }
    }

    /** Returns the client's first SCRAM message, once it has proved the password of {@code user}. */
    String authenticateUser(String user, String clientAddress, Authenticator authenticator)
            throws InterruptedException {
        FrontendMessage first = requestResponse(BackendMessage.ofAuthenticationSasl(ScramExchange.MECHANISM));
        byte[] firstBody = first.readString().equals(ScramExchange.MECHANISM) ? first.readValue() : null;
        if (firstBody == null) {
            throw createSaslError();
        }
        ScramExchange exchange = authenticator.startExchange(user, FrontendMessage.decodeUtf8(firstBody));
        FrontendMessage last = requestResponse(BackendMessage.ofAuthenticationSaslContinue(exchange.formatChallenge()));
        Optional<String> signature = exchange.verifyResponse(FrontendMessage.decodeUtf8(last.getBody()));
        if (!authenticator.admitLogin(user, clientAddress, signature.isPresent())) {
            throw new QueryException(SqlState.CANNOT_CONNECT_NOW, Authenticator.THROTTLED_MESSAGE);
        }
        if (signature.isEmpty()) {
            throw new QueryException(
                    SqlState.INVALID_PASSWORD, "password authentication failed for user \"%s\"".formatted(user));
        }
        channel.write(BackendMessage.ofAuthenticationSaslFinal(signature.get()));
        return FrontendMessage.decodeUtf8(firstBody);
    }

    private FrontendMessage requestResponse(BackendMessage request) throws InterruptedException {
        channel.write(request);
        channel.flush();
        FrontendMessage response = channel.readMessage();
        if (response.getType() != 'p') {
            throw createSaslError();
        }
        return response;
    }

    private static QueryException createSaslError() {
        return new QueryException(
                SqlState.PROTOCOL_VIOLATION, "expected a SASL response for " + ScramExchange.MECHANISM);
    }

    private StartupRequest readConnectRequest(int version, FrontendMessage message) {
        if (version >>> Short.SIZE != StartupRequest.PROTOCOL_VERSION >>> Short.SIZE) {
            throw new QueryException(
                    SqlState.FEATURE_NOT_SUPPORTED,
                    "protocol version %d is not supported; use a client for version 3"
                            .formatted(version >>> Short.SIZE));
        }
        Map<String, String> parameters = new LinkedHashMap<>();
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
        // libpq can send the same parameters, but by default after a TLS request. node-postgres ends at its refusal.
        if (NODE_PARAMETER_NAMES.matcher(String.join(",", parameters.keySet())).matches()
                && "UTF8".equals(parameters.get("client_encoding"))
                && !EncryptionNegotiator.hasRefusedRequest(channel.getSocket())) {
            parameters.put(StartupRequest.Connect.NODE_STARTUP_PARAMETER, "true");
        }
        return new StartupRequest.Connect(parameters);
    }
}
