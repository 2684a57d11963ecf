/** The options of a feed. Constructors throw {@link java.lang.IllegalArgumentException} with a message for the user. */
package io.bullpen.generator.options;
