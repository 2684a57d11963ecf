/** The commands of {@code bullpen}, and the options that they share. */
package io.bullpen.cli;
