/**
 * Compares committed output with the reference.
 *
 * <p>The feed may be live, so a verification first fixes the ends of the outputs, then the ends of the sources, and then
 * the catalog. Every record below those output ends was computed from that input, so it must be expected. Every record
 * expected from that input must be committed eventually. One pass over the source checks both.
 */
package io.bullpen.reference.verification;
