package io.bullpen.pgwire;

import io.bullpen.data.QueryException;
import io.bullpen.data.SqlState;
import io.bullpen.session.Command;
import io.bullpen.session.Execution;
import io.bullpen.session.PreparedLookup;
import io.bullpen.session.Result;
import io.bullpen.session.SqlSession;
import io.bullpen.session.StatementMemory;
import io.bullpen.session.value.WireType;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The simple and extended query protocols of one authenticated connection. */
final class QueryProtocol implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(QueryProtocol.class);
    private static final int MAX_NAMED_OBJECTS = 10_000;

    /** A message of this size has no reservation. */
    private static final int MAX_IMMEDIATE_BYTES = 4 << 10;

    private static final String STATEMENT = "prepared statement";
    private static final String PORTAL = "portal";

    /** Identifies the memory of the tokens that the current message needs. */
    private static final Object TOKENS_KEY = new Object();

    /** Closing after a loss of leadership makes a connection pool reconnect, which reaches the new leader. */
    private static final Set<SqlState> FATAL_STATES = Set.of(
            SqlState.PROTOCOL_VIOLATION, SqlState.CANNOT_CONNECT_NOW, SqlState.INVALID_AUTHORIZATION_SPECIFICATION);

    private final MessageChannel channel;
    private final SqlSession session;
    private final StatementMemory memory;
    private final Map<String, PreparedCommand> statements = new HashMap<>();
    private final Map<String, Portal> portals = new HashMap<>();
    private Map<String, String> reportedSettings = Map.of();
    private boolean skippingUntilSync;

    QueryProtocol(MessageChannel channel, SqlSession session) {
        this.channel = channel;
        this.session = session;
        this.memory = channel.getMemory();
    }

    /** Returns when the client sends Terminate, and throws the errors that end a connection. */
    void serveMessages() throws InterruptedException {
        reportReady();
        for (FrontendMessage message = channel.readMessage(this::tryHandleImmediately);
                message.getType() != 'X';
                message = channel.readMessage(this::tryHandleImmediately)) {
            boolean endsRequest = message.getType() == 'S' || (message.getType() == 'Q' && !skippingUntilSync);
            if (!skippingUntilSync) {
                handleMessage(message);
            }
            List.of(message.getReservationKey(), TOKENS_KEY, CopyProtocol.RESERVATION_KEY)
                    .forEach(memory::releaseBytes);
            if (endsRequest) {
                reportReady();
            }
            channel.awaitCapacity();
        }
    }

    @Override
    public void close() {
        closePortals();
        session.close();
    }

    private void handleMessage(FrontendMessage message) {
        try {
            session.checkAuthorization();
            if (message.getType() != 'd') {
                message.checkAccepted();
            }
            dispatchMessage(message);
        } catch (ConnectionClosedException e) {
            throw e;
        } catch (QueryException e) {
            if (FATAL_STATES.contains(e.getState())) {
                throw e;
            }
            reportError(e);
        } catch (RuntimeException | AssertionError e) {
            LOGGER.error("A SQL statement failed unexpectedly", e);
            reportError(new QueryException(SqlState.INTERNAL_ERROR, "internal error: " + e));
        }
    }

    /** Answers a message of a point lookup on the event loop. Any other, and any that fails, is left to the connection's thread. */
    private boolean tryHandleImmediately(FrontendMessage message) {
        if (skippingUntilSync || message.getBody().length > MAX_IMMEDIATE_BYTES) {
            return false;
        }
        try {
            message.checkAccepted();
            if (tryDispatchLookup(message)) {
                if (message.getType() == 'P') {
                    memory.releaseBytes(TOKENS_KEY);
                }
                return true;
            }
        } catch (RuntimeException _) {
            // The thread repeats the message, and reports the error.
        }
        message.rewind();
        return false;
    }

    private boolean tryDispatchLookup(FrontendMessage message) {
        Portal portal = portals.get("");
        // Closing a portal with a cursor may block.
        if (portals.size() > (portal == null ? 0 : 1) || (portal != null && !portal.isIdle())) {
            return false;
        }
        return switch (message.getType()) {
            case 'Q' -> tryExecuteSimpleLookup(message.readString());
            case 'P' -> prepareStatement(message, /* requiresLookup= */ true);
            case 'B' -> tryBindLookup(message);
            case 'D' -> {
                boolean namesPortal =
                        message.readByte() == 'P' && message.readString().isEmpty();
                if (namesPortal) {
                    message.rewind();
                    describeObject(message);
                }
                yield namesPortal;
            }
            case 'E' ->
                portal != null && message.readString().isEmpty() && portal.tryExecute(channel, message.readInt());
            case 'S' -> {
                reportReady();
                yield true;
            }
            default -> false;
        };
    }

    private boolean tryExecuteSimpleLookup(String sql) {
        PreparedLookup lookup = session.prepareLookup(sql);
        Execution execution = lookup == null ? null : lookup.bindLiterals(List.of());
        List<List<@Nullable Object>> rows =
                execution == null ? null : execution.action().tryReadRows();
        if (execution == null || rows == null) {
            return false;
        }
        RowFormat format = new RowFormat(execution.columns(), FormatCodes.TEXT, session.hasLocalTimeZone());
        channel.write(BackendMessage.ofRowDescription(format));
        rows.forEach(row -> channel.write(BackendMessage.ofDataRow(format, row)));
        channel.write(BackendMessage.ofCommandComplete("SELECT " + rows.size()));
        reportReady();
        return true;
    }

    /** The unnamed portal of a lookup retains only its keys, so it needs no reservation. */
    private boolean tryBindLookup(FrontendMessage message) {
        PreparedCommand statement = message.getBody().length <= MAX_IMMEDIATE_BYTES
                        && message.readString().isEmpty()
                ? statements.get(message.readString())
                : null;
        Portal portal = statement == null ? null : statement.tryBindLookup(message);
        if (portal != null) {
            closePortal("");
            portals.put("", portal);
            channel.write(BackendMessage.BIND_COMPLETE);
        }
        return portal != null;
    }

    private void dispatchMessage(FrontendMessage message) {
        switch (message.getType()) {
            case 'Q' -> executeSimpleQuery(message.readString());
            case 'P' -> prepareStatement(message, /* requiresLookup= */ false);
            case 'B' -> {
                if (!tryBindLookup(message)) {
                    message.rewind();
                    bindPortal(message);
                }
            }
            case 'D' -> describeObject(message);
            case 'E' ->
                findObject(portals, PORTAL, message.readString())
                        .execute(channel, message.readInt(), session.getStatementTimeout(), this::releaseStatements);
            case 'C' -> closeObject(message);
            case 'H' -> channel.flush();
            case 'S', 'd', 'c', 'f' -> {
                // The caller answers Sync. COPY messages continue to arrive after their statement has failed.
            }
            default ->
                throw new QueryException(
                        SqlState.PROTOCOL_VIOLATION, "unsupported message type '%c'".formatted(message.getType()));
        }
    }

    private void executeSimpleQuery(String sql) {
        memory.reserveIfLarge(TOKENS_KEY, StatementMemory.estimateTokenBytes(sql));
        List<Command> commands = session.parseCommands(sql);
        if (commands.isEmpty()) {
            channel.write(BackendMessage.EMPTY_QUERY_RESPONSE);
        }
        for (Command command : commands) {
            Execution execution = command.prepareExecution();
            RowFormat format = new RowFormat(execution.columns(), FormatCodes.TEXT, session.hasLocalTimeZone());
            if (!format.columns().isEmpty()) {
                channel.write(BackendMessage.ofRowDescription(format));
            }
            try (Portal portal = new Portal(execution.action(), format, UnaryOperator.identity())) {
                portal.execute(channel, Portal.NO_ROW_LIMIT, session.getStatementTimeout(), this::releaseStatements);
            }
        }
    }

    /** Returns false, without an effect, if {@code requiresLookup} and the statement is none. */
    private boolean prepareStatement(FrontendMessage message, boolean requiresLookup) {
        String name = message.readString();
        String sql = message.readString();
        PreparedLookup lookup = session.prepareLookup(sql);
        if (requiresLookup && lookup == null) {
            return false;
        }
        List<WireType> types = message.readList(_ -> WireType.ofParameter(message.readInt()));
        checkCapacity(statements, STATEMENT, name);
        long tokenBytes = StatementMemory.estimateTokenBytes(sql);
        memory.reserveIfLarge(TOKENS_KEY, tokenBytes);
        PreparedCommand statement = new PreparedCommand(session, sql, lookup, types, tokenBytes);
        memory.reserveBytes(
                List.of(STATEMENT, name), statement.estimateRetainedBytes() + (long) Character.BYTES * name.length());
        statements.put(name, statement);
        channel.write(BackendMessage.PARSE_COMPLETE);
        return true;
    }

    private void bindPortal(FrontendMessage message) {
        String name = message.readString();
        PreparedCommand statement = findObject(statements, STATEMENT, message.readString());
        checkCapacity(portals, PORTAL, name);
        closePortal(name);
        try {
            portals.put(
                    name,
                    statement.bindPortal(
                            message,
                            byteCount -> memory.reserveBytes(
                                    List.of(PORTAL, name), byteCount + (long) Character.BYTES * name.length())));
        } catch (RuntimeException failure) {
            closePortal(name);
            // pg8000 sends the Bind of a failed Describe with its next statement, which an error here would discard.
            if (name.isEmpty()
                    && statement.hasFailedDescription()
                    && failure instanceof QueryException error
                    && !FATAL_STATES.contains(error.getState())) {
                portals.put(name, Portal.ofFailure(error));
            } else {
                throw failure;
            }
        }
        channel.write(BackendMessage.BIND_COMPLETE);
    }

    private void describeObject(FrontendMessage message) {
        RowFormat format;
        if (message.readByte() == 'S') {
            PreparedCommand statement = findObject(statements, STATEMENT, message.readString());
            memory.reserveIfLarge(TOKENS_KEY, statement.getTokenBytes());
            format = new RowFormat(statement.describeColumns(), FormatCodes.TEXT, session.hasLocalTimeZone());
            channel.write(BackendMessage.ofParameterDescription(statement.getParameterTypes()));
        } else {
            // In PostgreSQL a declared cursor is a portal, and psycopg describes it as one.
            String name = message.readString();
            format = session.findCursorColumns(name)
                    .map(columns -> new RowFormat(columns, FormatCodes.TEXT, session.hasLocalTimeZone()))
                    .orElseGet(() -> findObject(portals, PORTAL, name).getFormat());
        }
        channel.write(format.columns().isEmpty() ? BackendMessage.NO_DATA : BackendMessage.ofRowDescription(format));
    }

    private void closeObject(FrontendMessage message) {
        if (message.readByte() == 'S') {
            closeStatement(message.readString());
        } else {
            closePortal(message.readString());
        }
        channel.write(BackendMessage.CLOSE_COMPLETE);
    }

    private void releaseStatements(Result.Deallocation request) {
        List<String> names = request.name() == null ? List.copyOf(statements.keySet()) : List.of(request.name());
        names.forEach(this::closeStatement);
    }

    private void closeStatement(String name) {
        statements.remove(name);
        memory.releaseBytes(List.of(STATEMENT, name));
    }

    private void reportError(QueryException error) {
        session.failTransactionBlock(error.getState());
        channel.write(BackendMessage.ofError(error));
        channel.flush();
        skippingUntilSync = true;
    }

    private void reportReady() {
        skippingUntilSync = false;
        if (!session.isInTransactionBlock()) {
            closePortals();
        }
        Map<String, String> settings = session.getReportedSettings();
        if (!settings.equals(reportedSettings)) {
            settings.forEach((name, value) -> {
                if (!value.equals(reportedSettings.get(name))) {
                    channel.write(BackendMessage.ofParameterStatus(name, value));
                }
            });
            reportedSettings = settings;
        }
        channel.write(
                BackendMessage.ofReadyForQuery(session.isInTransactionBlock(), session.hasFailedTransactionBlock()));
        channel.flush();
    }

    private void closePortal(String name) {
        memory.releaseBytes(List.of(PORTAL, name));
        Portal portal = portals.remove(name);
        if (portal != null) {
            portal.close();
        }
    }

    private void closePortals() {
        for (String name : portals.keySet().toArray(String[]::new)) {
            closePortal(name);
        }
    }

    private static void checkCapacity(Map<String, ?> objects, String kind, String name) {
        if (!name.isEmpty() && objects.containsKey(name)) {
            throw new QueryException(
                    kind.equals(STATEMENT) ? SqlState.DUPLICATE_PREPARED_STATEMENT : SqlState.DUPLICATE_CURSOR,
                    "%s \"%s\" already exists; close it first".formatted(kind, name));
        }
        if (objects.size() >= MAX_NAMED_OBJECTS && !objects.containsKey(name)) {
            throw new QueryException(
                    SqlState.PROGRAM_LIMIT_EXCEEDED,
                    "the connection has %d %ss; close some before creating another".formatted(objects.size(), kind));
        }
    }

    private static <T> T findObject(Map<String, T> objects, String kind, String name) {
        T object = objects.get(name);
        if (object == null) {
            // The JDBC driver prepares a statement again when it receives 26000.
            SqlState state =
                    kind.equals(STATEMENT) ? SqlState.INVALID_SQL_STATEMENT_NAME : SqlState.INVALID_CURSOR_NAME;
            throw new QueryException(state, "%s \"%s\" does not exist".formatted(kind, name));
        }
        return object;
    }
}
