package io.bullpen.pgwire;

import io.bullpen.data.QueryException;
import io.bullpen.security.Authenticator;
import io.bullpen.security.Credentials;
import io.bullpen.session.SqlService;
import io.bullpen.session.SqlSession;
import io.netty.channel.Channel;
import java.net.InetSocketAddress;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The life cycle of one connection, on its own virtual thread. */
final class ClientConnection implements Runnable {
    private static final long HANDSHAKE_TIMEOUT_SECONDS = 60;
    private static final long FATAL_ERROR_TIMEOUT_SECONDS = 1;
    private static final long LEADER_CHECK_INTERVAL_MILLIS = 250;
    private static final long AUTHORIZATION_INTERVAL_MILLIS = 500;

    private final MessageChannel channel;
    private final Handshake handshake;
    private final SqlService service;
    private final CancelRegistry cancelRegistry;
    private final @Nullable Authenticator authenticator;
    private final FrameDecoder decoder;
    private boolean forwarded;

    /** Installs the handlers of the socket, on its event loop. */
    ClientConnection(
            MessageChannel channel,
            SqlService service,
            CancelRegistry cancelRegistry,
            @Nullable Authenticator authenticator) {
        this.channel = channel;
        this.decoder = new FrameDecoder(channel.getMemory());
        this.handshake = new Handshake(channel);
        this.service = service;
        this.cancelRegistry = cancelRegistry;
        this.authenticator = authenticator;
        if (authenticator == null) {
            decoder.allowLargeMessages();
        }
        channel.getSocket().pipeline().addLast(new EncryptionNegotiator(getCredentials()), decoder, channel);
    }

    @Override
    public void run() {
        Future<?> handshakeTimeout = scheduleClose(HANDSHAKE_TIMEOUT_SECONDS);
        try {
            serveRequest(handshake.readRequest(), handshakeTimeout);
        } catch (QueryException e) {
            channel.write(BackendMessage.ofFatalError(e));
            channel.flush();
            // A client that does not read would otherwise keep the connection.
            var _ = scheduleClose(FATAL_ERROR_TIMEOUT_SECONDS);
        } catch (ConnectionClosedException | InterruptedException _) {
            // No client remains to receive an error.
        } finally {
            handshakeTimeout.cancel(false);
            channel.getMemory().close();
            if (!forwarded) {
                channel.flushAndClose();
            }
        }
    }

    private @Nullable Credentials getCredentials() {
        return authenticator == null ? null : authenticator.getCredentials();
    }

    private Future<?> scheduleClose(long delaySeconds) {
        Channel socket = channel.getSocket();
        return socket.eventLoop()
                .schedule(
                        () -> {
                            var _ = socket.close();
                        },
                        delaySeconds,
                        TimeUnit.SECONDS);
    }

    private void serveRequest(StartupRequest request, Future<?> handshakeTimeout) throws InterruptedException {
        if (request instanceof StartupRequest.Cancel cancel && cancelRegistry.tryCancel(cancel.key())) {
            return;
        }
        // Most drivers send a cancel request without TLS.
        if (authenticator != null && request instanceof StartupRequest.Connect) {
            handshake.checkEncrypted();
        }
        if (request instanceof StartupRequest.Connect connect && service.servesLocally(connect.getSettings(null))) {
            serveSession(connect, handshakeTimeout);
            return;
        }
        // If the leader changes between these two calls, the new one refuses the token.
        String leaderToken = service.getLeaderToken();
        Optional<String> leaderAddress = service.findForwardingAddress();
        if (leaderAddress.isPresent()) {
            LeaderProxy.forwardConnection(
                    channel.getSocket(), addClientAddress(request), leaderAddress.get(), leaderToken, getCredentials());
            forwarded = true;
            closeOnLeaderChange(leaderToken);
        } else if (request instanceof StartupRequest.Connect connect) {
            if (!connect.isAddressedTo(leaderToken)) {
                throw LeaderProxy.createLeaderChangeError();
            }
            serveSession(connect, handshakeTimeout);
        }
    }

    /** Without it, the leader would throttle all clients of a standby for the failed logins of one. */
    private StartupRequest addClientAddress(StartupRequest request) {
        return authenticator != null && request instanceof StartupRequest.Connect connect
                ? connect.withClientAddress(getPeerAddress(), authenticator.getCredentials())
                : request;
    }

    private String getPeerAddress() {
        if (channel.getSocket().remoteAddress() instanceof InetSocketAddress peer) {
            return peer.getAddress().getHostAddress();
        }
        throw new ConnectionClosedException();
    }

    /** A paused or unreachable leader closes no connection. No error is sent, because a message may be half copied. */
    private void closeOnLeaderChange(String leaderToken) {
        Channel socket = channel.getSocket();
        Future<?> leaderCheck = socket.eventLoop()
                .scheduleWithFixedDelay(
                        () -> {
                            if (!service.getLeaderToken().equals(leaderToken)) {
                                var _ = socket.close();
                            }
                        },
                        LEADER_CHECK_INTERVAL_MILLIS,
                        LEADER_CHECK_INTERVAL_MILLIS,
                        TimeUnit.MILLISECONDS);
        var _ = socket.closeFuture().addListener(_ -> leaderCheck.cancel(false));
    }

    private void serveSession(StartupRequest.Connect request, Future<?> handshakeTimeout) throws InterruptedException {
        // The session is opened first, so that a password change during the authentication ends it too.
        SqlSession session = service.openSession(request.getUser(), notice -> {
            channel.write(BackendMessage.ofNotice(notice));
            channel.flush();
        });
        try (QueryProtocol protocol = new QueryProtocol(channel, session)) {
            String firstScramMessage = null;
            if (authenticator != null) {
                String clientAddress = request.findClientAddress(authenticator.getCredentials())
                        .orElseGet(this::getPeerAddress);
                firstScramMessage = handshake.authenticateUser(request.getUser(), clientAddress, authenticator);
                decoder.allowLargeMessages();
            }
            handshakeTimeout.cancel(false);
            channel.write(BackendMessage.AUTHENTICATION_OK);
            session.applyStartupParameters(request.getSettings(firstScramMessage));
            serveStatements(session, protocol);
        }
    }

    private void serveStatements(SqlSession session, QueryProtocol protocol) throws InterruptedException {
        // Without credentials no session loses its authorization.
        Future<?> authorizationCheck = authenticator == null
                ? CompletableFuture.allOf()
                : channel.getSocket()
                        .eventLoop()
                        .scheduleWithFixedDelay(
                                () -> endIfUnauthorized(session),
                                0,
                                AUTHORIZATION_INTERVAL_MILLIS,
                                TimeUnit.MILLISECONDS);
        long cancelKey = cancelRegistry.register(channel.getCancellation());
        try {
            channel.write(BackendMessage.ofBackendKeyData(cancelKey));
            protocol.serveMessages();
        } finally {
            cancelRegistry.unregister(cancelKey);
            authorizationCheck.cancel(false);
        }
    }

    private void endIfUnauthorized(SqlSession session) {
        try {
            session.checkAuthorization();
        } catch (QueryException failure) {
            channel.failSession(failure);
        }
    }
}
