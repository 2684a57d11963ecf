/**
 * Turns statements into catalog transactions. Nothing here blocks, starts a thread or reads the system clock, so a
 * deterministic simulation can run it.
 */
package io.bullpen.session.change;
