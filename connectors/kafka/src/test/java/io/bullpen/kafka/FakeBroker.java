package io.bullpen.kafka;

import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.function.Function;
import org.apache.kafka.common.message.ApiMessageType;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.requests.ApiVersionsResponse;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.requests.RequestUtils;
import org.apache.kafka.common.requests.ResponseHeader;

/** Speaks Kafka's protocol on a loopback port, with one given response per kind of request. */
final class FakeBroker implements AutoCloseable {
    private final ServerSocket server = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());
    private final Function<ApiKeys, ApiMessage> responder;

    private final Map<ApiKeys, Integer> maxVersions;

    FakeBroker(Function<ApiKeys, ApiMessage> responder) throws IOException {
        this(responder, Map.of());
    }

    /** Offers the requests in {@code maxVersions} only up to that version. */
    FakeBroker(Function<ApiKeys, ApiMessage> responder, Map<ApiKeys, Integer> maxVersions) throws IOException {
        this.maxVersions = maxVersions;
        this.responder = responder;
        Thread.startVirtualThread(this::serveNextClient);
    }

    int getPort() {
        return server.getLocalPort();
    }

    @Override
    public void close() throws IOException {
        server.close();
    }

    private void serveNextClient() {
        try (Socket socket = server.accept()) {
            Thread.startVirtualThread(this::serveNextClient);
            DataInputStream input = new DataInputStream(socket.getInputStream());
            DataOutputStream output = new DataOutputStream(socket.getOutputStream());
            while (!server.isClosed()) {
                ByteBuffer response =
                        encodeResponse(RequestHeader.parse(ByteBuffer.wrap(input.readNBytes(input.readInt()))));
                output.writeInt(response.limit());
                output.write(response.array(), 0, response.limit());
            }
        } catch (IOException _) {
            // The client or this broker has closed.
        }
    }

    private ByteBuffer encodeResponse(RequestHeader request) {
        var versions = ApiVersionsResponse.filterApis(ApiMessageType.ListenerType.BROKER, false, false);
        maxVersions.forEach((key, version) -> versions.find(key.id).setMaxVersion(version.shortValue()));
        ApiMessage body = request.apiKey() == ApiKeys.API_VERSIONS
                ? new ApiVersionsResponseData().setApiKeys(versions)
                : responder.apply(request.apiKey());
        ResponseHeader header = request.toResponseHeader();
        return RequestUtils.serialize(header.data(), header.headerVersion(), body, request.apiVersion());
    }
}
