package io.bullpen.storage;

import java.net.URI;
import java.net.URLDecoder;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The parts of {@code s3://BUCKET/PREFIX?region=REGION&endpoint=URL}.
 *
 * @param prefix is empty or ends with a slash
 * @param region is null for the default of the AWS SDK
 * @param endpoint the server of a store other than Amazon's, or null
 */
record S3Location(
        String bucket,
        String prefix,
        @Nullable String region,
        @Nullable URI endpoint) {
    /** A request must name a region, which most other stores ignore. */
    private static final String DEFAULT_ENDPOINT_REGION = "us-east-1";

    static S3Location parseUrl(URI url) {
        String bucket = Objects.requireNonNullElse(url.getRawAuthority(), "");
        if (!bucket.matches("[\\w.-]+")) {
            throw new IllegalArgumentException(
                    "use s3://BUCKET/PREFIX, and pass credentials in AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY");
        }
        Map<String, String> parameters = new HashMap<>();
        for (String parameter :
                url.getRawQuery() == null ? new String[0] : url.getRawQuery().split("&")) {
            String[] parts = parameter.split("=", 2);
            if (parts.length < 2
                    || parts[1].isEmpty()
                    || !Set.of("region", "endpoint").contains(parts[0])) {
                throw new IllegalArgumentException(
                        "the parameter \"%s\" is unknown or empty; use region=REGION and endpoint=URL"
                                .formatted(parts[0]));
            }
            parameters.put(parts[0], URLDecoder.decode(parts[1], StandardCharsets.UTF_8));
        }
        String endpoint = parameters.get("endpoint");
        if (endpoint != null && !endpoint.matches("https?://[^@/]+(/.*)?")) {
            throw new IllegalArgumentException("give the endpoint as https://HOST:PORT or http://HOST:PORT");
        }
        String prefix = url.getPath().replaceAll("^/+|/+$", "");
        return new S3Location(
                bucket,
                prefix.isEmpty() ? "" : prefix + "/",
                parameters.getOrDefault("region", endpoint == null ? null : DEFAULT_ENDPOINT_REGION),
                endpoint == null ? null : URI.create(endpoint));
    }
}
