package io.bullpen.kafka;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.bullpen.environment.log.RegistryTransport;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TableAccessTest {
    private final TableAccess access =
            TableAccess.parseList("feed.example:9093, login.example:443,/secrets,LOGIN,example.Handler");

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            bootstrap.servers | feed.example:9093 | feed.example:9093,other.example:9093
            bootstrap.servers | ${env:LOGIN} | ${env:LOGIN},other.example:9093
            client.id | a${env:LOGIN} | a${env:OTHER}
            client.id | ${env:LOGIN} | ${env:LOGIN:OTHER}
            sasl.jaas.config | ${file:/secrets/feed:login} | ${file:/secrets2/feed:login}
            ssl.keystore.location | /secrets/key | /secrets/../key
            sasl.oauthbearer.assertion.file | /secrets/assertion | LOGIN
            sasl.oauthbearer.token.endpoint.url | https://login.example/token | https://login.example:443@other.example/
            sasl.oauthbearer.token.endpoint.url | https://login.example:443 | file:/token
            sasl.login.callback.handler.class | example.Handler | example.Other
            sasl.kerberos.kinit.cmd | ${env:LOGIN} | /secrets/program
            """)
    void allowsOnlyListedResources(String name, String allowedValue, String refusedValue) {
        assertThatCode(() -> access.checkProperties(Map.of(name, allowedValue))).doesNotThrowAnyException();
        assertThatThrownBy(() -> access.checkProperties(Map.of(name, refusedValue)))
                .hasMessageContaining("--table-access");
        assertThatCode(() -> TableAccess.UNRESTRICTED.checkProperties(Map.of(name, refusedValue)))
                .doesNotThrowAnyException();
    }

    @Test
    void sendsNoRequestToUnlistedRegistry() throws IOException {
        try (ServerSocket registry = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            var request = new RegistryTransport.Request(
                    "http://localhost:" + registry.getLocalPort(), new TreeMap<>(), "/", null);

            assertThatThrownBy(() -> new HttpRegistryTransport(Map.of(), access)
                            .sendRequest(request)
                            .join())
                    .hasMessageContaining("--table-access");
        }
    }
}
