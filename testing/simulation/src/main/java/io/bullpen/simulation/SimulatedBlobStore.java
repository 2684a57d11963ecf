package io.bullpen.simulation;

import io.bullpen.data.ByteSlice;
import io.bullpen.environment.BlobStore;
import io.bullpen.environment.Scheduler;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;

/** A blob store in memory, whose background calls run in a random order, and which can be slow, full or unreachable. */
public final class SimulatedBlobStore {
    private static final int NORMAL_DELAY_MILLIS = 20;

    private static final AtomicInteger STORE_COUNT = new AtomicInteger();

    private final int number = STORE_COUNT.getAndIncrement();
    private final Simulator simulator;
    private final NavigableMap<String, byte[]> blobs = new TreeMap<>();
    private int maxDelayMillis = NORMAL_DELAY_MILLIS;
    private long slowUntilMillis;
    private long fullUntilMillis;
    private long unreachableUntilMillis;

    private List<String> unreadableKeys = List.of();

    public SimulatedBlobStore(Simulator simulator) {
        this.simulator = simulator;
    }

    public BlobStore connect(SimulatedProcess process) {
        return new Client(process.createThread());
    }

    /** Returns the contents by key, which a test may change. */
    public NavigableMap<String, byte[]> getBlobs() {
        return blobs;
    }

    /** Delays each background call by up to {@code delayMillis}. */
    public void slowDown(int delayMillis, long durationMillis) {
        maxDelayMillis = delayMillis;
        slowUntilMillis = simulator.getElapsedMillis() + durationMillis;
    }

    /** Makes each write store a random prefix of its bytes, and fail. */
    public void fillUp(long durationMillis) {
        fullUntilMillis = simulator.getElapsedMillis() + durationMillis;
    }

    public void disconnect(long durationMillis) {
        unreachableUntilMillis = simulator.getElapsedMillis() + durationMillis;
    }

    /** Makes reads of {@code keys}, and of no others, fail. */
    public void refuseReads(List<String> keys) {
        unreadableKeys = keys;
    }

    private void checkConnection() throws IOException {
        if (simulator.getElapsedMillis() < unreachableUntilMillis) {
            throw new IOException("the simulated store is unreachable");
        }
    }

    private final class Client implements BlobStore {
        private final Scheduler thread;

        Client(Scheduler thread) {
            this.thread = thread;
        }

        @Override
        public String getUrl() {
            return "simulated:/" + number;
        }

        @Override
        public Executor getExecutor() {
            return call -> thread.schedule(
                    simulator
                            .getRandom()
                            .nextInt(
                                    simulator.getElapsedMillis() < slowUntilMillis
                                            ? maxDelayMillis
                                            : NORMAL_DELAY_MILLIS),
                    call);
        }

        @Override
        public void writeBlob(String key, ByteSlice bytes) throws IOException {
            checkConnection();
            if (simulator.getElapsedMillis() < fullUntilMillis) {
                blobs.put(
                        key,
                        Arrays.copyOf(bytes.copyBytes(), simulator.getRandom().nextInt(bytes.length() + 1)));
                throw new IOException("the simulated store is full");
            }
            blobs.put(key, bytes.copyBytes());
        }

        @Override
        public ByteSlice readBlob(String key) throws IOException {
            checkConnection();
            if (unreadableKeys.contains(key)) {
                throw new IOException("the simulated store refuses to read " + key);
            }
            byte[] bytes = blobs.get(key);
            if (bytes == null) {
                throw new NoSuchFileException(key);
            }
            return ByteSlice.of(bytes.clone());
        }

        @Override
        public List<String> listKeys(String prefix) throws IOException {
            checkConnection();
            return List.copyOf(
                    blobs.subMap(prefix, prefix + Character.MAX_VALUE).keySet());
        }

        @Override
        public void deleteBlobs(List<String> keys) throws IOException {
            checkConnection();
            keys.forEach(blobs::remove);
        }
    }
}
