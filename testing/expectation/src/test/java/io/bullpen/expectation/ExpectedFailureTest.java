package io.bullpen.expectation;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;

class ExpectedFailureTest {
    @Test
    @ExpectedFailure(bug = "example", message = "lost row")
    void acceptsTheMessageOfACause() {
        throw new IllegalStateException("outer", new AssertionError("one lost row"));
    }

    @Test
    @ExpectedFailure(bug = "example", message = "lost row", intermittent = true)
    void acceptsAnIntermittentFailure() {
        throw new AssertionError("one lost row");
    }

    @Test
    void failsWhenTheTestPasses() {
        assertThatThrownBy(() -> runAs("acceptsTheMessageOfACause", () -> {})).hasMessageContaining("example passed");
        assertThatCode(() -> runAs("acceptsAnIntermittentFailure", () -> {})).doesNotThrowAnyException();
    }

    @Test
    void failsForAnotherReason() {
        assertThatThrownBy(() -> runAs("acceptsAnIntermittentFailure", () -> {
                    throw new IllegalStateException("port in use");
                }))
                .hasMessageContaining("without the expected message \"lost row\"")
                .hasRootCauseMessage("port in use");
    }

    private static void runAs(String methodName, Executable test) throws NoSuchMethodException {
        ExpectedFailureInterceptor.requireFailure(ExpectedFailureTest.class.getDeclaredMethod(methodName), test);
    }
}
