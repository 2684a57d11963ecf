package io.bullpen.storage;

import io.bullpen.broker.LoopbackPorts;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;

/** A SeaweedFS process on loopback, with one bucket. The variable WEED names its program. */
record SeaweedServer(Process process, URI endpoint) implements AutoCloseable {
    static final String ACCESS_KEY = "test";
    static final String SECRET_KEY = "test-secret";

    private static final String BUCKET = "state";
    private static final Duration START_TIMEOUT = Duration.ofSeconds(60);
    private static final List<String> SERVICES = List.of("s3", "master", "volume", "filer");

    static SeaweedServer start(Path directory) throws IOException, InterruptedException {
        Path identities =
                Files.writeString(directory.resolve("identities.json"), """
                {"identities": [{"name": "test", "actions": ["Admin"], "credentials": [{"accessKey": "%s", "secretKey": "%s"}]}]}
                """.formatted(ACCESS_KEY, SECRET_KEY));
        List<String> command = new ArrayList<>(List.of(
                System.getenv().getOrDefault("WEED", "weed"),
                "server",
                "-dir=" + directory,
                "-ip=127.0.0.1",
                "-ip.bind=127.0.0.1",
                "-master.telemetry=false",
                "-master.volumeSizeLimitMB=64",
                "-volume.max=100",
                "-volume.minFreeSpace=0",
                "-s3",
                "-s3.config=" + identities,
                "-s3.port.iceberg=0",
                "-s3.localSocket=" + directory.resolve("s3.sock"),
                "-filer.localSocket=" + directory.resolve("filer.sock")));
        int firstPort = LoopbackPorts.findPrivateRange(2 * SERVICES.size());
        for (int index = 0; index < SERVICES.size(); index++) {
            command.add("-%s.port=%d".formatted(SERVICES.get(index), firstPort + 2 * index));
            command.add("-%s.port.grpc=%d".formatted(SERVICES.get(index), firstPort + 2 * index + 1));
        }
        Path log = directory.resolve("server.log");
        Process process = new ProcessBuilder(command)
                .directory(directory.toFile())
                .redirectErrorStream(true)
                .redirectOutput(log.toFile())
                .start();
        SeaweedServer server = new SeaweedServer(process, URI.create("http://127.0.0.1:" + firstPort));
        server.createBucket(log);
        return server;
    }

    URI getUrl() {
        return URI.create("s3://" + BUCKET + "/some/prefix?region=us-east-1&endpoint=" + endpoint);
    }

    @Override
    public void close() {
        process.destroyForcibly().onExit().join();
    }

    private void createBucket(Path log) throws IOException, InterruptedException {
        Instant deadline = Instant.now().plus(START_TIMEOUT);
        try (S3Client client = S3Client.builder()
                .endpointOverride(endpoint)
                .forcePathStyle(true)
                .region(Region.US_EAST_1)
                .credentialsProvider(
                        StaticCredentialsProvider.create(AwsBasicCredentials.create(ACCESS_KEY, SECRET_KEY)))
                .build()) {
            while (!tryCreateBucket(client)) {
                if (!process.isAlive() || Instant.now().isAfter(deadline)) {
                    close();
                    throw new IOException("SeaweedFS did not start:\n" + Files.readString(log));
                }
                Thread.sleep(200);
            }
        }
    }

    private static boolean tryCreateBucket(S3Client client) {
        try {
            client.createBucket(request -> request.bucket(BUCKET));
            return true;
        } catch (SdkException _) {
            return false;
        }
    }
}
