package io.bullpen.simulation;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.bullpen.environment.log.RegistryTransport;
import java.io.IOException;
import java.net.ConnectException;
import java.net.URLDecoder;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A schema registry in memory. It stores the text that it is given, and checks no compatibility. */
public final class SimulatedRegistry implements RegistryTransport {
    private static final ObjectMapper MAPPER = new ObjectMapper();
    private static final Pattern ID_PATH = Pattern.compile("/schemas/ids/(\\d+)(\\?.*)?");
    private static final Pattern LIST_PATH = Pattern.compile("/schemas\\?.*offset=(\\d+)");
    private static final Pattern SUBJECT_PATH = Pattern.compile("/subjects/([^/?]+)(?:/versions(?:/(\\w+))?)?(\\?.*)?");

    private final List<ObjectNode> versions = new ArrayList<>();
    private boolean reachable = true;
    private IntPredicate hidesId = _ -> false;
    private IntPredicate listsId = _ -> true;
    private Executor responseExecutor = Runnable::run;

    /** Answers as a lagging replica does to each request for an ID for which {@code predicate} is then true. */
    public synchronized void hideIds(IntPredicate predicate) {
        hidesId = predicate;
    }

    /** Limits the list of schemas to the IDs for which {@code predicate} is true, as access rules can. */
    public synchronized void filterListing(IntPredicate predicate) {
        listsId = predicate;
    }

    /** Completes the responses on {@code executor}, which can delay them. */
    public synchronized void setResponseExecutor(Executor executor) {
        responseExecutor = executor;
    }

    public synchronized void setReachable(boolean reachable) {
        this.reachable = reachable;
    }

    /** Registers an Avro schema, and returns its ID. */
    public synchronized int registerSchema(String subject, String schema) {
        return addVersion(subject, MAPPER.createObjectNode().put("schema", schema))
                .path("id")
                .asInt();
    }

    @Override
    public synchronized CompletableFuture<Response> sendRequest(Request request) {
        try {
            if (!reachable) {
                throw new ConnectException("Connection refused");
            }
            Response response = answerRequest(request);
            return CompletableFuture.supplyAsync(() -> response, responseExecutor);
        } catch (IOException e) {
            return CompletableFuture.failedFuture(e);
        }
    }

    private Response answerRequest(Request request) throws IOException {
        Matcher byId = ID_PATH.matcher(request.path());
        if (byId.matches()) {
            boolean hidden = hidesId.test(Integer.parseInt(byId.group(1)));
            return findVersion(
                    40403, version -> !hidden && version.path("id").asText().equals(byId.group(1)));
        }
        Matcher listing = LIST_PATH.matcher(request.path());
        if (listing.matches()) {
            // A registry can have a lower page limit than the request.
            return new Response(
                    200,
                    versions.stream()
                            .filter(version -> listsId.test(version.path("id").asInt()))
                            .skip(Integer.parseInt(listing.group(1)))
                            .limit(2)
                            .toList()
                            .toString());
        }
        Matcher bySubject = SUBJECT_PATH.matcher(request.path());
        if (!bySubject.matches()) {
            return new Response(404, "Not Found");
        }
        String subject = URLDecoder.decode(bySubject.group(1), StandardCharsets.UTF_8);
        if (request.body() != null) {
            return new Response(
                    200,
                    addVersion(subject, (ObjectNode) MAPPER.readTree(request.body()))
                            .toString());
        }
        return findVersion(
                40401,
                version -> version.path("subject").asText().equals(subject)
                        && List.of("latest", version.path("version").asText())
                                .contains(String.valueOf(bySubject.group(2))));
    }

    private Response findVersion(int errorCode, Predicate<ObjectNode> condition) {
        return versions.reversed().stream()
                .filter(condition)
                .findFirst()
                .map(version -> new Response(200, version.toString()))
                .orElse(new Response(404, "{\"error_code\":%d,\"message\":\"Not found\"}".formatted(errorCode)));
    }

    private ObjectNode addVersion(String subject, ObjectNode schema) {
        List<ObjectNode> earlier = versions.stream()
                .filter(version -> version.path("subject").asText().equals(subject))
                .toList();
        for (ObjectNode version : earlier) {
            if (version.path("schema").equals(schema.path("schema"))) {
                return version;
            }
        }
        versions.add(schema);
        return schema.put("id", versions.size()).put("subject", subject).put("version", earlier.size() + 1);
    }
}
