/** Explains and compares the past results of standing queries, by running rewritten plans as replays. */
package io.bullpen.session.inspect;
