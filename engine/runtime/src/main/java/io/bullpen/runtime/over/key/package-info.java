/** Assigns IDs to the keys of an OVER operator, and stores their fixed-size state. */
package io.bullpen.runtime.over.key;
