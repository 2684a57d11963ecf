package io.bullpen.console;

import io.bullpen.catalog.Catalog;
import io.bullpen.lifecycle.access.ReadAccess;
import io.bullpen.lifecycle.transaction.SessionUser;
import io.bullpen.security.Authenticator;
import io.bullpen.security.Credentials;
import io.javalin.http.Context;
import io.javalin.http.ForbiddenResponse;
import io.javalin.http.Header;
import io.javalin.http.ServiceUnavailableResponse;
import io.javalin.http.TooManyRequestsResponse;
import io.javalin.http.UnauthorizedResponse;
import io.javalin.security.BasicAuthCredentials;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Refuses requests from other origins and from unknown users. It runs before every handler. */
final class RequestGuard {
    private static final String USER_ATTRIBUTE = "bullpen.user";
    private static final String PASSWORD_WATCH_ATTRIBUTE = "bullpen.passwordWatch";
    private static final String DEFAULT_USER = "bullpen";
    private static final Set<String> LOOPBACK_NAMES = Set.of("localhost", "127.0.0.1", "[::1]");
    private static final Set<String> PUBLIC_PATHS = Set.of(HealthReport.PATH, ConsoleServer.READY_PATH);
    private static final Map<String, String> RESPONSE_HEADERS = Map.of(
            // The chart library's SVG elements have style attributes.
            "Content-Security-Policy",
            "default-src 'self'; style-src-attr 'unsafe-inline'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'; object-src 'none'",
            "Cross-Origin-Resource-Policy",
            "same-origin",
            "Referrer-Policy",
            "same-origin",
            "X-Content-Type-Options",
            "nosniff",
            "Cache-Control",
            "no-store");

    private final String host;
    private final @Nullable Authenticator authenticator;
    private final BooleanSupplier hasLoadedCatalog;

    RequestGuard(String host, @Nullable Authenticator authenticator, BooleanSupplier hasLoadedCatalog) {
        this.hasLoadedCatalog = hasLoadedCatalog;
        this.host = host;
        this.authenticator = authenticator;
    }

    static String getUser(Context context) {
        return Objects.requireNonNullElse(context.attribute(USER_ATTRIBUTE), DEFAULT_USER);
    }

    /** Returns what the user of the request may read. Without credentials, that is everything. */
    static ReadAccess createAccess(Context context, Catalog catalog) {
        String user = context.attribute(USER_ATTRIBUTE);
        return user == null
                ? ReadAccess.ofAdministrator(catalog)
                : new ReadAccess(catalog, SessionUser.ofAuthenticated(user, catalog));
    }

    void checkRequest(Context context) throws InterruptedException {
        RESPONSE_HEADERS.forEach(context::header);
        checkOrigin(context);
        if (authenticator == null) {
            checkHost(context.req().getServerName());
        } else if (!PUBLIC_PATHS.contains(context.path())) {
            authenticateUser(context, authenticator);
        }
    }

    private static void checkOrigin(Context context) {
        String origin = context.header(Header.ORIGIN);
        if (origin != null && !origin.equalsIgnoreCase(context.scheme() + "://" + context.header(Header.HOST))) {
            throw new ForbiddenResponse(
                    "requests from origin %s are refused; open the console directly".formatted(origin));
        }
    }

    /** A page whose own name resolves to this address passes the origin check. With TLS, the certificate excludes it. */
    private void checkHost(String name) {
        if (!name.equalsIgnoreCase(host) && !LOOPBACK_NAMES.contains(name)) {
            throw new ForbiddenResponse("host %s is not this server; use %s".formatted(name, host));
        }
    }

    private void authenticateUser(Context context, Authenticator authenticator) throws InterruptedException {
        BasicAuthCredentials credentials = parseCredentials(context);
        if (credentials == null) {
            throw createLoginError(context);
        }
        String user = credentials.getUsername();
        if (!user.equals(Credentials.ADMINISTRATOR) && !hasLoadedCatalog.getAsBoolean()) {
            throw new ServiceUnavailableResponse(
                    "this coordinator has not loaded the catalog yet; try again in a few seconds");
        }
        BooleanSupplier isPasswordUnchanged = authenticator.watchPassword(user);
        boolean proved = authenticator.checkPassword(user, credentials.getPassword());
        if (!authenticator.admitLogin(user, context.req().getRemoteAddr(), proved)) {
            throw new TooManyRequestsResponse(Authenticator.THROTTLED_MESSAGE);
        }
        if (!proved) {
            throw createLoginError(context);
        }
        context.attribute(USER_ATTRIBUTE, user);
        context.attribute(PASSWORD_WATCH_ATTRIBUTE, isPasswordUnchanged);
        checkPasswordUnchanged(context);
    }

    /** Throws if the user was dropped or has a new password since the check of the request's password began. */
    static void checkPasswordUnchanged(Context context) {
        BooleanSupplier isPasswordUnchanged = context.attribute(PASSWORD_WATCH_ATTRIBUTE);
        if (isPasswordUnchanged != null && !isPasswordUnchanged.getAsBoolean()) {
            throw createLoginError(context);
        }
    }

    private static UnauthorizedResponse createLoginError(Context context) {
        context.header(Header.WWW_AUTHENTICATE, "Basic realm=\"Bullpen\", charset=\"UTF-8\"");
        return new UnauthorizedResponse("the user name or password is missing or wrong; use those of a SQL user");
    }

    private static @Nullable BasicAuthCredentials parseCredentials(Context context) {
        try {
            return context.basicAuthCredentials();
        } catch (IllegalArgumentException | IndexOutOfBoundsException _) {
            return null;
        }
    }
}
