/** The groups of options that several commands share. */
package io.bullpen.cli.option;
