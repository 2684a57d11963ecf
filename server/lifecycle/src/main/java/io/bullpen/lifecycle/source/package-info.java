/** Bounded, non-blocking reads of the newest records of a source topic. */
package io.bullpen.lifecycle.source;
