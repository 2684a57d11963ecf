/** The commands {@code backup} and {@code restore}. */
package io.bullpen.cli.backup;
