/** The commands that run a whole workload: {@code bench} and {@code demo}. */
package io.bullpen.cli.bench;
