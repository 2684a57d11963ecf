/**
 * Everything that is not deterministic: time, threads, the network and the log. The engine reaches them only through
 * these interfaces, so the simulation can run the same code on a seeded scheduler.
 */
package io.bullpen.environment;
