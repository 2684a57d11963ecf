package io.bullpen.data;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * The name of a record component, an enum constant or a subtype of a sealed interface in stored data and in plan node
 * IDs. It never changes once it is released, so the Java name can. See docs/testing.md.
 */
@Retention(RetentionPolicy.RUNTIME)
@Target({ElementType.TYPE, ElementType.RECORD_COMPONENT, ElementType.FIELD, ElementType.PARAMETER})
public @interface Stored {
    String value();

    /** The value of a component in data that was written before it existed, as JSON. Empty if it is required. */
    String defaultJson() default "";
}
