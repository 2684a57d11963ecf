package io.bullpen.benchmark;

/** A run that cannot start or finish. The message is for the user. */
public final class BenchmarkException extends RuntimeException {
    BenchmarkException(String message) {
        super(message);
    }
}
