package io.bullpen.security;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LoginThrottleTest {
    private static final long MINUTE_NANOS = Duration.ofMinutes(1).toNanos();

    private final LoginThrottle throttle = new LoginThrottle();

    @Test
    void answersOneGuessPerSecondForOneUser() {
        assertThat(countAnswersInOneMinute(_ -> "ann")).isEqualTo(10 + 60 + 3);

        assertThat(throttle.recordAttempt("ann", "first", false, MINUTE_NANOS)).isEmpty();
        assertThat(throttle.recordAttempt("ann", "second", false, MINUTE_NANOS)).contains(Duration.ZERO);
        assertThat(throttle.recordAttempt("bob", "first", false, MINUTE_NANOS)).contains(Duration.ZERO);
        assertThat(throttle.recordAttempt("ann", "first", false, MINUTE_NANOS + 4_000_000_000L))
                .contains(Duration.ZERO);
    }

    @Test
    void answersTenGuessesPerSecondForManyUsers() {
        assertThat(countAnswersInOneMinute(index -> "user" + index)).isEqualTo(100 + 600 + 30);
    }

    @Test
    void doesNotLimitSuccessfulLogins() {
        for (int attempt = 0; attempt < 1_000; attempt++) {
            assertThat(throttle.recordAttempt("ann", "first", false, 0)).contains(Duration.ZERO);
        }
    }

    private long countAnswersInOneMinute(IntFunction<String> users) {
        return IntStream.rangeClosed(0, 60_000)
                .filter(millis -> throttle.recordAttempt(users.apply(millis), "first", true, millis * 1_000_000L)
                        .isPresent())
                .count();
    }
}
