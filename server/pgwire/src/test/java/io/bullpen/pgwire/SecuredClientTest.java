package io.bullpen.pgwire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.bullpen.catalog.UserEntry;
import io.bullpen.security.Authenticator;
import io.bullpen.security.Credentials;
import io.bullpen.security.CredentialsGenerator;
import io.bullpen.security.ScramVerifier;
import java.io.IOException;
import java.lang.reflect.Field;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;
import org.postgresql.core.BaseConnection;
import org.postgresql.core.PGStream;
import org.postgresql.core.QueryExecutorBase;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class SecuredClientTest {
    private final Credentials credentials;

    @AutoClose
    private final TestCoordinator leader;

    @AutoClose
    private final Connection administrator;

    SecuredClientTest(@TempDir Path directory) throws IOException, SQLException {
        credentials = CredentialsGenerator.createDirectory(directory, List.of());
        Files.writeString(directory.resolve("admin.pgpass"), "*:*:*:bullpen:first\n");
        leader = new TestCoordinator(credentials);
        administrator = connect(leader, "bullpen", "first");
        execute(administrator, "CREATE USER ann PASSWORD 'sésame'");
    }

    @ParameterizedTest
    @CsvSource({"ann, wrong", "bullpen, sésame", "nobody, first"})
    void refusesWrongPasswordAndUnknownUserAlike(String user, String password) {
        assertRefused("28P01", () -> connect(leader, user, password));
    }

    @Test
    void refusesPlainText() {
        assertRefused("28000", () -> leader.connect("sslmode=disable"));
    }

    @Test
    void forwardsFromStandbyWithTls() throws Exception {
        try (TestCoordinator standby = new TestCoordinator(credentials)) {
            standby.followLeader(leader);
            assertRefused("28P01", () -> connect(standby, "ann", "wrong"));
            try (Connection connection = connect(standby, "ann", "sésame");
                    var statement = connection.createStatement()) {
                execute(connection, "SHOW TABLES -- " + "x".repeat(100_000));
                statement.setQueryTimeout(1);
                assertRefused("57014", () -> statement.execute(TestCoordinator.SELECT_BLOCKED));
            }
        }
    }

    @Test
    void authenticatesPsqlWithThePasswordFile() throws Exception {
        String url = "postgresql://bullpen@localhost:%d/bullpen?%s&sslmode=verify-full"
                .formatted(leader.getPort(), credentials.formatUrlParameters());
        Process psql = new ProcessBuilder("psql", "-XAtw", "-c", "SHOW USERS", url)
                .redirectErrorStream(true)
                .start();

        assertThat(psql.getInputStream()).hasContent("bullpen|administrator\nann|analyst\n");
    }

    @Test
    void reservesTablesAndUsersForAdministrators() throws SQLException {
        execute(administrator, "CREATE TABLE limits (id INT PRIMARY KEY, amount INT)");
        try (Connection analyst = connect(leader, "ann", "sésame")) {
            for (String sql : List.of(
                    "CREATE TABLE other (id INT PRIMARY KEY)",
                    "DROP TABLE limits",
                    "INSERT INTO limits VALUES (1, 2)",
                    "UPDATE limits SET amount = 3",
                    "DELETE FROM limits",
                    "TRUNCATE limits",
                    "COPY limits FROM STDIN",
                    "ALTER TABLE trades ADVANCE WATERMARK TO TIMESTAMP '2026-01-01 00:00:00'",
                    "DROP QUERY earlier PURGE",
                    "CREATE USER bob PASSWORD 'second'",
                    "ALTER USER bob PASSWORD 'second'",
                    "ALTER USER ann SUPERUSER",
                    "DROP USER ann")) {
                assertRefused("42501", () -> execute(analyst, sql));
            }
        }
    }

    @Test
    void letsOnlyOwnersChangeViewsAndFunctions() throws SQLException {
        execute(administrator, "CREATE FUNCTION one() RETURN 1");
        try (Connection analyst = connect(leader, "ann", "sésame")) {
            execute(analyst, "CREATE VIEW v AS SELECT one()");
            assertRefused("42501", () -> execute(analyst, "CREATE OR REPLACE FUNCTION one() RETURN 2"));
            assertRefused("42501", () -> execute(analyst, "DROP FUNCTION one"));
            execute(administrator, "CREATE OR REPLACE VIEW v AS SELECT 2");
            assertRefused("2BP01", () -> execute(administrator, "DROP USER ann"));
            execute(analyst, "DROP VIEW v");
        }
    }

    @Test
    void appliesUserChangesToOpenSessions() throws SQLException {
        try (Connection analyst = connect(leader, "ann", "sésame")) {
            execute(analyst, "ALTER USER ann PASSWORD 'changed'");
            assertRefused("28P01", () -> connect(leader, "ann", "sésame"));
            connect(leader, "ann", "changed").close();

            execute(administrator, "ALTER USER ann SUPERUSER");
            execute(analyst, "CREATE USER bob PASSWORD 'second'");
            assertRefused("22023", () -> execute(analyst, "DROP USER bullpen"));

            execute(administrator, "DROP USER ann");
            assertRefused("28000", () -> execute(analyst, "SHOW TABLES"));
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "DROP USER ann",
                "DROP USER ann; CREATE USER ann PASSWORD 'sésame'",
                "ALTER USER ann PASSWORD 'other'"
            })
    void endsWaitingStatementsOfRevokedUser(String revocation) throws Exception {
        try (var executor = Executors.newVirtualThreadPerTaskExecutor();
                TestCoordinator standby = new TestCoordinator(credentials)) {
            standby.followLeader(leader);
            List<Future<Boolean>> validities = Stream.of(leader, standby)
                    .map(coordinator -> executor.submit(() -> {
                        try (Connection connection = connect(coordinator, "ann", "sésame")) {
                            assertRefused("28000", () -> execute(connection, TestCoordinator.SELECT_BLOCKED));
                            return connection.isValid(0);
                        }
                    }))
                    .toList();
            leader.blockedCursors.acquire(2);
            execute(administrator, revocation);
            for (Future<Boolean> validity : validities) {
                assertThat(validity.get()).isFalse();
            }
        }
    }

    @Test
    void closesSuspendedPortalOfDroppedUser() throws Exception {
        try (Connection analyst = connect(leader, "ann", "sésame")) {
            analyst.setAutoCommit(false);
            var statement = analyst.createStatement();
            statement.setFetchSize(1);
            assertThat(statement.executeQuery(TestCoordinator.SELECT_UNBOUNDED).next())
                    .isTrue();
            execute(administrator, "DROP USER ann");
            leader.closedCursors.acquire();
            assertThat(analyst.isValid(0)).isFalse();
        }
    }

    @Test
    void closesCursorsOfDroppedUserWhoseClientDoesNotRead() throws Exception {
        try (Connection analyst = connect(leader, "ann", "sésame")) {
            analyst.setAutoCommit(false);
            var statement = analyst.createStatement();
            statement.setFetchSize(1);
            assertThat(statement.executeQuery(TestCoordinator.SELECT_UNBOUNDED).next())
                    .isTrue();
            Field streamField = QueryExecutorBase.class.getDeclaredField("pgStream");
            streamField.setAccessible(true);
            PGStream stream = (PGStream)
                    streamField.get(analyst.unwrap(BaseConnection.class).getQueryExecutor());
            // The error repeats the name, and so exceeds the buffers of the socket.
            byte[] body = ("S" + "x".repeat(24 << 20) + "\0").getBytes(StandardCharsets.UTF_8);
            stream.sendChar('D');
            stream.sendInteger4(Integer.BYTES + body.length);
            stream.send(body);
            stream.flush();
            assertThat(stream.receiveChar()).isEqualTo('E');

            execute(administrator, "DROP USER ann");

            assertThat(leader.closedCursors.tryAcquire(20, TimeUnit.SECONDS)).isTrue();
        }
    }

    @Test
    void storesVerifierThatTheClientHasComputed() throws SQLException {
        String verifier = ScramVerifier.fromPassword("hashed").formatText();
        execute(administrator, "ALTER USER ann PASSWORD '%s'".formatted(verifier));

        assertRefused("28P01", () -> connect(leader, "ann", URLEncoder.encode(verifier, StandardCharsets.UTF_8)));
        try (Connection analyst = connect(leader, "ann", "hashed")) {
            execute(administrator, "DROP USER ann; CREATE USER ann PASSWORD '%s'".formatted(verifier));
            assertRefused("28000", () -> execute(analyst, "SHOW TABLES"));
        }
    }

    @Test
    void refusesUnusablePasswordHashes() {
        String verifier = ScramVerifier.fromPassword("hashed").formatText();
        for (String hash : List.of(
                "md5" + "0a".repeat(16),
                verifier.replace("$4096:", "$2000000000:"),
                verifier.replace("$4096:", "$1:"),
                verifier.substring(0, verifier.length() - 4))) {
            assertRefused("22023", () -> execute(administrator, "ALTER USER ann PASSWORD '%s'".formatted(hash)));
        }
    }

    @Test
    void delaysLoginsAfterRepeatedFailures() throws SQLException {
        long startNanos = System.nanoTime();
        for (int attempt = 0; attempt < 13; attempt++) {
            assertRefused("28P01", () -> connect(leader, "ann", "wrong"));
        }
        connect(leader, "ann", "sésame").close();

        assertThat(Duration.ofNanos(System.nanoTime() - startNanos)).isGreaterThanOrEqualTo(Duration.ofSeconds(3));
    }

    @Test
    void acceptsForwardedClientAddressOnlyFromNodes(@TempDir Path directory) throws IOException {
        var request = new StartupRequest.Connect(Map.of("user", "ann"));
        Credentials otherCredentials = CredentialsGenerator.createDirectory(directory, List.of());

        assertThat(request.withClientAddress("client", credentials).findClientAddress(credentials))
                .contains("client");
        assertThat(request.withClientAddress("client", otherCredentials).findClientAddress(credentials))
                .isEmpty();
    }

    @Test
    void refusesCopyDataAfterLossOfRole() throws SQLException {
        execute(administrator, "CREATE TABLE limits (id INT PRIMARY KEY); ALTER USER ann SUPERUSER");
        try (Connection analyst = connect(leader, "ann", "sésame")) {
            var copy = analyst.unwrap(PGConnection.class).getCopyAPI().copyIn("COPY limits FROM STDIN");
            execute(administrator, "ALTER USER ann NOSUPERUSER");
            copy.writeToCopy(new byte[] {'1'}, 0, 1);
            assertRefused("42501", copy::endCopy);
        }
    }

    @Test
    void checksPlainPasswordsForHttp() throws IOException {
        var authenticator = new Authenticator(
                credentials, user -> leader.getCatalog().findUser(user).map(UserEntry::verifier));

        assertThat(authenticator.checkPassword("ann", "sésame")).isTrue();
        assertThat(authenticator.checkPassword("bullpen", "first")).isTrue();
        assertThat(List.of("", "first", "\0", "\u00ad"))
                .noneMatch(password -> authenticator.checkPassword("ann", password));
        assertThat(authenticator.checkPassword("nobody", "first")).isFalse();
    }

    private Connection connect(TestCoordinator coordinator, String user, String password) throws SQLException {
        return coordinator.connect("%s&sslmode=verify-full&user=%s&password=%s"
                .formatted(credentials.formatUrlParameters(), user, password));
    }

    private static void execute(Connection connection, String sql) throws SQLException {
        try (var statement = connection.createStatement()) {
            statement.execute(sql);
        }
    }

    private static void assertRefused(String expectedState, ThrowingCallable action) {
        assertThatThrownBy(action)
                .isInstanceOfSatisfying(
                        SQLException.class,
                        error -> assertThat(error.getSQLState())
                                .as(error.toString())
                                .isEqualTo(expectedState));
    }
}
