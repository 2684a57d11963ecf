/** The commands that work on a directory of SQL files. */
package io.bullpen.cli.project;
