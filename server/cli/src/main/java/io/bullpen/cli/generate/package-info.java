/** The {@code generate} command. */
package io.bullpen.cli.generate;
