package io.bullpen.pgwire;

import io.bullpen.data.QueryException;
import io.bullpen.session.SqlService;
import io.bullpen.session.SqlSession;
import io.netty.channel.Channel;
import java.util.Optional;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;

/** The life cycle of one connection, on its own virtual thread. */
final class ClientConnection implements Runnable {
    private static final long HANDSHAKE_TIMEOUT_SECONDS = 60;

    private final MessageChannel channel;
    private final Handshake handshake;
    private final SqlService service;
    private final CancelRegistry cancelRegistry;
    private boolean forwarded;

    ClientConnection(MessageChannel channel, SqlService service, CancelRegistry cancelRegistry) {
        this.channel = channel;
        this.handshake = new Handshake(channel);
        this.service = service;
        this.cancelRegistry = cancelRegistry;
    }

    @Override
    public void run() {
        try {
            serveRequest(readRequest());
        } catch (QueryException e) {
            channel.write(BackendMessage.ofFatalError(e));
        } catch (ConnectionClosedException | InterruptedException _) {
            // No client remains to receive an error.
        } finally {
            if (!forwarded) {
                channel.flushAndClose();
            }
        }
    }

    private StartupRequest readRequest() throws InterruptedException {
        Channel socket = channel.getSocket();
        Future<?> timeout = socket.eventLoop()
                .schedule(
                        () -> {
                            var _ = socket.close();
                        },
                        HANDSHAKE_TIMEOUT_SECONDS,
                        TimeUnit.SECONDS);
        try {
            return handshake.readRequest();
        } finally {
            timeout.cancel(false);
        }
    }

    private void serveRequest(StartupRequest request) throws InterruptedException {
        if (request instanceof StartupRequest.Cancel cancel && cancelRegistry.tryCancel(cancel.key())) {
            return;
        }
        Optional<String> leaderAddress = service.findForwardingAddress();
        if (leaderAddress.isPresent()) {
            LeaderProxy.forwardConnection(channel.getSocket(), request, leaderAddress.get());
            forwarded = true;
        } else if (request instanceof StartupRequest.Connect connect) {
            serveSession(handshake.authenticateUser(connect));
        }
    }

    private void serveSession(String user) throws InterruptedException {
        SqlSession session = service.openSession(user, notice -> {
            channel.write(BackendMessage.ofNotice(notice));
            channel.flush();
        });
        long cancelKey = cancelRegistry.register(channel.getCancellation());
        try (QueryProtocol protocol = new QueryProtocol(channel, session)) {
            channel.write(BackendMessage.ofBackendKeyData(cancelKey));
            protocol.serveMessages();
        } finally {
            cancelRegistry.unregister(cancelKey);
        }
    }
}
