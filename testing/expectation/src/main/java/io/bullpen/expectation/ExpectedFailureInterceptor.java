package io.bullpen.expectation;

import java.lang.reflect.Method;
import java.util.Objects;
import java.util.stream.Stream;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.InvocationInterceptor;
import org.junit.jupiter.api.extension.ReflectiveInvocationContext;
import org.junit.jupiter.api.function.Executable;

/** Inverts the outcome of a test that has {@link ExpectedFailure}. */
final class ExpectedFailureInterceptor implements InvocationInterceptor {
    @Override
    public void interceptTestMethod(
            Invocation<Void> invocation, ReflectiveInvocationContext<Method> call, ExtensionContext context) {
        requireFailure(call.getExecutable(), invocation::proceed);
    }

    @Override
    public void interceptTestTemplateMethod(
            Invocation<Void> invocation, ReflectiveInvocationContext<Method> call, ExtensionContext context) {
        requireFailure(call.getExecutable(), invocation::proceed);
    }

    static void requireFailure(Method method, Executable test) {
        ExpectedFailure expected = Objects.requireNonNull(method.getAnnotation(ExpectedFailure.class));
        try {
            test.execute();
        } catch (Throwable failure) {
            if (Stream.iterate(failure, Objects::nonNull, Throwable::getCause)
                    .anyMatch(cause -> cause.toString().contains(expected.message()))) {
                return;
            }
            throw new AssertionError(
                    "The test of bug %s failed without the expected message \"%s\""
                            .formatted(expected.bug(), expected.message()),
                    failure);
        }
        if (!expected.intermittent()) {
            throw new AssertionError("The test of bug %s passed; remove @ExpectedFailure and the README's known issue"
                    .formatted(expected.bug()));
        }
    }
}
