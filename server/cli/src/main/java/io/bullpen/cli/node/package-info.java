/** The commands that run one node in the foreground. */
package io.bullpen.cli.node;
