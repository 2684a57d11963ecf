package io.bullpen.expectation;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import org.junit.jupiter.api.extension.ExtendWith;

/**
 * Marks a test that asserts the right behavior, and fails because of an open bug. The test runs. It counts as a failure
 * if it passes, or if it fails for another reason.
 */
@Target(ElementType.METHOD)
@Retention(RetentionPolicy.RUNTIME)
@ExtendWith(ExpectedFailureInterceptor.class)
public @interface ExpectedFailure {
    /** The bug's number in journal/bugs.md. */
    String bug();

    /** Text that the class name and message of the failure, or of one of its causes, must contain. */
    String message();

    /** True if the bug shows only in some runs, so that the test may pass. */
    boolean intermittent() default false;
}
