package io.bullpen.formats.confluent;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.bullpen.data.Column;
import io.bullpen.data.QueryException;
import io.bullpen.data.SqlState;
import io.bullpen.environment.Futures;
import io.bullpen.environment.Scope;
import io.bullpen.environment.log.RegistryTransport;
import io.bullpen.formats.RecordFormat;
import io.bullpen.plan.table.DataFormat;
import io.bullpen.plan.table.FormatOptions;
import io.bullpen.plan.table.SchemaHistory;
import io.bullpen.plan.table.StreamTable;
import java.io.IOException;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The schema registry of one table, for one operation, in which it requests each ID once. Its futures fail with a {@link QueryException} that names the registry and the cause. */
public final class RegistryClient {
    private static final ObjectMapper MAPPER = new ObjectMapper();
    private static final int SCHEMA_NOT_FOUND = 40403;
    private static final int MAX_REFERENCE_DEPTH = 64;
    private static final int MAX_CONCURRENT_LOOKUPS = 16;
    private static final int MIN_LISTING_ID_COUNT = 64;

    private final RegistryTransport transport;
    private final List<String> urls;
    private final SortedMap<String, String> properties;
    private final ConfluentFormat format;
    private final Map<Integer, CompletableFuture<Optional<SchemaHistory.WriterSchema>>> lookups = new HashMap<>();
    private final Deque<CompletableFuture<?>> latestLookups = new ArrayDeque<>();
    private @Nullable CompletableFuture<SortedSet<Integer>> listing;

    /** Handles schemas of {@code format}, which must use a registry. */
    public RegistryClient(RegistryTransport transport, StreamTable table, DataFormat format) {
        String url = table.options().get(FormatOptions.REGISTRY_URL);
        if (url == null) {
            throw new QueryException(
                    SqlState.INVALID_PARAMETER_VALUE,
                    "format '%s' needs a schema registry; create table \"%s\" with '%s'"
                            .formatted(format.getSqlName(), table.name(), FormatOptions.REGISTRY_URL));
        }
        this.transport = transport;
        this.format = (ConfluentFormat) RecordFormat.of(format);
        urls = List.of(url.split(" *, *", -1));
        properties = table.listProperties(FormatOptions.REGISTRY_PREFIX);
    }

    /**
     * Returns what decides the records of {@code partition} below {@code endOffset} that name one of {@code ids}. Those
     * records must already exist, because a producer registers a schema before it uses it.
     */
    public CompletableFuture<SchemaHistory> resolveSchemas(Collection<Integer> ids, int partition, long endOffset) {
        return collectLookups(ids, _ -> true, partition, endOffset);
    }

    /**
     * Is {@link #resolveSchemas(Collection, int, long)}, but decides the IDs far above the registry's list of schemas without a
     * request. Each lower one is requested, because access rules can hide a subject from that list. A list that omits a known schema
     * is not used.
     */
    public CompletableFuture<SchemaHistory> resolveSchemas(
            SchemaHistory stored, Collection<Integer> ids, int partition, long endOffset) {
        if (ids.size() < MIN_LISTING_ID_COUNT) {
            return resolveSchemas(ids, partition, endOffset);
        }
        if (listing == null) {
            listing = new SchemaListing(path -> sendRequest(0, path, null)
                            .thenApply(
                                    response -> response.status() == 200 ? parseBody(response) : MAPPER.missingNode()))
                    .listIds();
        }
        return listing.thenCompose(listed -> {
            if (listed.isEmpty() || !listed.containsAll(stored.schemas().keySet())) {
                return resolveSchemas(ids, partition, endOffset);
            }
            int idLimit = SchemaListing.computeIdLimit(listed);
            var range = new SchemaHistory.CheckedRange(partition, 0, endOffset, List.of(), idLimit);
            return collectLookups(ids, id -> id < idLimit, partition, endOffset)
                    .thenCompose(found -> listed.containsAll(found.schemas().keySet())
                            ? CompletableFuture.completedFuture(
                                    SchemaHistory.ofLookups(found.schemas(), found.missingSchemas(), List.of(range)))
                            : resolveSchemas(ids, partition, endOffset));
        });
    }

    /** Counts the {@code ids} that are not {@code requested} as missing. */
    private synchronized CompletableFuture<SchemaHistory> collectLookups(
            Collection<Integer> ids, Predicate<Integer> requested, int partition, long endOffset) {
        return Futures.collectAll(ids.stream()
                        .filter(requested)
                        .map(id -> lookups.computeIfAbsent(id, this::enqueueLookup)
                                .thenApply(schema -> schema.map(found -> Map.entry(id, found))))
                        .toList())
                .thenApply(answers -> {
                    SortedMap<Integer, SchemaHistory.WriterSchema> schemas = new TreeMap<>();
                    answers.forEach(answer -> answer.ifPresent(entry -> schemas.put(entry.getKey(), entry.getValue())));
                    return SchemaHistory.ofLookups(
                            schemas,
                            ids.stream()
                                    .filter(id -> !schemas.containsKey(id))
                                    .map(id -> new SchemaHistory.MissingSchema(id, partition, endOffset))
                                    .toList(),
                            List.of());
                });
    }

    /** Returns the ID of the newest schema of the values of {@code topic}. */
    public CompletableFuture<Integer> findLatestId(String topic) {
        return requestId(formatVersionsPath(topic + "-value") + "/latest", null);
    }

    /** Registers the schema of a query's results for the values of {@code topic}, and returns its ID. */
    public CompletableFuture<Integer> registerResultSchema(String topic, String queryName, List<Column> columns) {
        return requestId(
                formatVersionsPath(topic + "-value"),
                MAPPER.createObjectNode()
                        .put("schemaType", format.getName().getRegistryType())
                        .put("schema", format.formatResultSchema(queryName, columns))
                        .toString());
    }

    /** Returns a transport that only checks the compatibility of a schema, in place of registering it. */
    public static RegistryTransport withoutRegistration(RegistryTransport transport) {
        return request -> request.body() == null
                ? transport.sendRequest(request)
                : transport
                        .sendRequest(new RegistryTransport.Request(
                                request.url(), request.properties(), "/compatibility" + request.path(), request.body()))
                        .thenApply(RegistryClient::predictRegistration);
    }

    private static RegistryTransport.Response predictRegistration(RegistryTransport.Response check) {
        if (!parseBody(check).path("is_compatible").asBoolean(true)) {
            return new RegistryTransport.Response(
                    409, "{\"message\":\"the schema is incompatible with an earlier one\"}");
        }
        return check.status() == 401 || check.status() == 403
                ? check
                : new RegistryTransport.Response(200, "{\"id\":0}");
    }

    /** A lookup fails without a request if the one that it waits for has failed. */
    private CompletableFuture<Optional<SchemaHistory.WriterSchema>> enqueueLookup(int id) {
        CompletableFuture<?> predecessor =
                latestLookups.size() < MAX_CONCURRENT_LOOKUPS ? CompletableFuture.allOf() : latestLookups.removeFirst();
        CompletableFuture<Optional<SchemaHistory.WriterSchema>> lookup = predecessor.thenCompose(_ -> findSchema(id));
        latestLookups.addLast(lookup);
        return lookup;
    }

    /** Only the registry's own error code means that there is no schema. A proxy or a wrong path also answers 404. */
    private CompletableFuture<Optional<SchemaHistory.WriterSchema>> findSchema(int id) {
        String path = "/schemas/ids/" + id + format.getSchemaQuery();
        return sendRequest(0, path, null).thenCompose(response -> {
            if (response.status() == 404
                    && parseBody(response).path("error_code").asInt() == SCHEMA_NOT_FOUND) {
                return CompletableFuture.completedFuture(Optional.empty());
            }
            JsonNode schema = requireField(path, response, "schema");
            String type = schema.path("schemaType").asText("AVRO");
            if (!type.equals(format.getName().getRegistryType())) {
                return CompletableFuture.completedFuture(Optional.of(new SchemaHistory.WriterSchema(type, "")));
            }
            SequencedMap<String, String> texts = new LinkedHashMap<>();
            return collectTexts("", schema, texts, 0)
                    .thenApply(_ -> Optional.of(new SchemaHistory.WriterSchema(type, format.linkSchema(texts))));
        });
    }

    /** Adds the text of {@code schema} to {@code texts}, after those to which it refers. */
    private CompletableFuture<Void> collectTexts(
            String name, JsonNode schema, SequencedMap<String, String> texts, int depth) {
        if (depth > MAX_REFERENCE_DEPTH) {
            throw createError("has a schema with more than " + MAX_REFERENCE_DEPTH + " levels of references");
        }
        CompletableFuture<Void> done = CompletableFuture.allOf();
        for (JsonNode reference : schema.path("references")) {
            String referenceName = reference.path("name").asText();
            String path = formatVersionsPath(reference.path("subject").asText()) + "/"
                    + reference.path("version").asInt() + format.getSchemaQuery();
            done = done.thenCompose(_ -> texts.containsKey(referenceName)
                    ? CompletableFuture.allOf()
                    : sendRequest(0, path, null)
                            .thenCompose(response -> collectTexts(
                                    referenceName, requireField(path, response, "schema"), texts, depth + 1)));
        }
        return done.thenRun(() -> texts.put(name, schema.path("schema").asText()));
    }

    private CompletableFuture<Integer> requestId(String path, @Nullable String body) {
        return sendRequest(0, path, body)
                .thenApply(response ->
                        requireField(path, response, "id").path("id").asInt());
    }

    /** Tries the URLs from {@code urlIndex} on, until one gives an answer that does not report its own failure. */
    private CompletableFuture<RegistryTransport.Response> sendRequest(
            int urlIndex, String path, @Nullable String body) {
        CompletableFuture<RegistryTransport.Response> attempt =
                transport.sendRequest(new RegistryTransport.Request(urls.get(urlIndex), properties, path, body));
        if (urlIndex + 1 == urls.size()) {
            return attempt.exceptionallyCompose(failure ->
                    CompletableFuture.failedFuture(createError("cannot be reached: " + Scope.unwrapFailure(failure))));
        }
        return attempt.handle((response, failure) -> failure != null || isServerFailure(response.status()))
                .thenCompose(failed -> failed ? sendRequest(urlIndex + 1, path, body) : attempt);
    }

    private static boolean isServerFailure(int status) {
        return status >= 500 || status == 408 || status == 429;
    }

    /** Returns the body of a successful response that has the field {@code name}. */
    private JsonNode requireField(String path, RegistryTransport.Response response, String name) {
        JsonNode body = parseBody(response);
        if (response.status() != 200 || !body.has(name)) {
            String reason = response.status() == 401 || response.status() == 403
                    ? "check the credentials in the table's '%s*' options".formatted(FormatOptions.REGISTRY_PREFIX)
                    : body.path("message").asText("check '" + FormatOptions.REGISTRY_URL + "'");
            throw createError("answered %s with status %d: %s".formatted(path, response.status(), reason));
        }
        return body;
    }

    private QueryException createError(String problem) {
        return new QueryException(
                SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                "the schema registry %s %s".formatted(String.join(",", urls), problem));
    }

    private static JsonNode parseBody(RegistryTransport.Response response) {
        try {
            return MAPPER.readTree(response.body());
        } catch (IOException _) {
            return MAPPER.missingNode();
        }
    }

    private static String formatVersionsPath(String subject) {
        return "/subjects/" + URLEncoder.encode(subject, StandardCharsets.UTF_8).replace("+", "%20") + "/versions";
    }
}
