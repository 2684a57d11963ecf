/**
 * The environment interfaces on one thread and one seed. Time is virtual, every delay is drawn from the seed, and
 * processes can crash, pause and lose their links, so any failure repeats exactly.
 */
package io.bullpen.simulation;
